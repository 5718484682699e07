# A compaction on a full disk destroyed the records of all replicas of the embedded example

Found by a model-run test of the example.

## How it showed

Three nodes ran out of inodes while a read-back compacted their databases. Each exited. After the restart, each had 18 of a partition's 48 MB.

## Cause

Badger commits a compaction without the tables that it has failed to create. [The example's check](bug-example-compacts-damaged-table.md) came after that
commit and relied on a repair, but equal disks with equal data fail together.

## Fix

The node copies the manifest before each compaction's commit, and deletes the copy once the check has passed. The input tables are kept until then.
A start that finds the copy lists the inputs in the manifest again, and removes the outputs. A compaction whose commit fails now ends the process too.

Rejected from Badger's source: a check before the commit, because Badger calls nothing between its last output and the commit; and restoring the
copy as a whole, which would drop a memtable that was flushed meanwhile. Version 4.9.6 is the latest.

## Test

`TestCompactionThatCannotCreateATableIsUndone` in examples/embedded/kv kept 67 of 100 records before. The reproduction passes.

## Cost

Three more syncs for each compaction. A damaged input table now stays, so its node needs the steps for a damaged database and not only a restart.
