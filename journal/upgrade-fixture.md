# Testing the data of a release

The test must run from a source archive, so it cannot build an old commit. It uses a 4 MB archive of data directories that the
release's binary wrote, driven only through its command line.

Nodes store each other's addresses in checksummed logs and stores. Rewriting them would test data that the release did not write,
and a network namespace needs privileges. So the fixture keeps its ports, 6141 to 6168, below the range from which other tests draw.
Concurrent runs wait for each other on a reservation of port 6140. The test fails, and names the port, if another program has one.

A replicated system can hide an unreadable format by copying from its peers. The test therefore also fails if a node discards its log
or reports a storage error, and it checks on a copy that the fixture really holds an unfinished repair.

From d82e904a on, a node recognizes copied files, and an extracted archive is a copy. The test therefore rewrites the record of each log's origin, as a block-level image would keep it.
That fixture also has a split partition, and two backups of it.
