# Snapshot reads

## The problem

Each page of a scan was its own read. A batch that set the first and the last key of a partition of 30 MB, while a full pipe blocked
`export`, left the old value of one and the new value of the other in the output, and the exit code was 0. A graph's traversal has the same
fault across several prefix scans. `TestExportAndScanDoNotSplitBatch` still shows the split with `--no-snapshot`.

## What holds the version

Only the chosen option was built. The others were rejected without measurements.

| Option | Verdict |
| --- | --- |
| Fail if the version changes between pages | Rejected. No export of a partition that is being written would end. |
| Versions in the keys, on every replica | Rejected. It survives a node's failure, but changes the stored format and the move's files, and every read pays for it. |
| One server stream for each scan | Rejected. Parallel scans cannot share it, and it ends with its connection. |
| An open iterator, which is what a `View` is | Rejected. It pins memtables and every table that a compaction replaces, and delays the store's close. |
| A Pebble snapshot, with a new iterator for each page | Chosen. It pins no memory, and on the disk only the values that are overwritten or deleted. |

The store owns its snapshots and closes them when it closes, so none can block a drop, a repair or a shutdown. Pebble's excise removes keys from open
snapshots too, so a range repair ends them. Nothing is stored or logged, so the feature needs no cluster version. It needs new methods: a
node of e38d108 would discard a token in `ScanRequest`, and answer with the current version.

## When it ends

`OpenSnapshot` is an ordinary linearizable read, and fixes the version. Later pages need neither the leadership nor the ownership, nor a ReadIndex round. They need
only that the copy was right, so `move.ReadPeriod` ends the snapshot on whatever makes a copy withhold its answers. A dispute ends it even if this
copy is later confirmed; that costs an export in a rare case, and saves a third state.

A move does not keep the source's copy for a snapshot. That would let a client hold terabytes on a group that is being drained.

## Routing

The token has the node's ID, a random value for that start of the node, and a random ID. It has no address, because a forwarding node would then dial whatever a
client names. A forwarder finds the address in its own group, in a response that it has forwarded, or at the control group.

The Go client's ordinary calls could not be reused. They abandon an attempt once another node leads, which after a leader change would abandon every page that takes
over about 150 ms. A snapshot's calls go to its node, leave only a silent connection, and fall back to a node that forwards them.

## The limit on disk space

Pebble has no measure of what one snapshot pins. Its `PinnedSize` counts a kept value again in each compaction, so alone it would end a long export for space that is
not in use. The store's growth alone would end it for an import of new keys, and misses deletions. The estimate is the lower of `PinnedSize` and the growth plus
the deleted bytes. Snapshots may pin as much as is still available, which is half of what would be available without them. A fixed limit would be too low for
2 TB or too high for a small disk. The estimate was checked only on a small store.

## Cost

`export` to /dev/null from one group on tmpfs, with the cluster and the command on four cores of a busy machine. Nine runs of each in turn, median and range:

| Partition | e38d108 | Snapshot | `--no-snapshot` |
| --- | --- | --- | --- |
| 300,000 values of 1,000 B | 1.09 s (1.02 to 1.47) | 0.94 s (0.86 to 1.11) | 0.98 s (0.92 to 1.30) |
| 2,000,000 values of 24 B | 1.69 s (1.48 to 2.47) | 1.67 s (1.33 to 2.75) | 1.65 s (1.34 to 2.39) |

The differences are within the noise. An export whose pipe was blocked for 40 s, with a lease of 30 s, completed.

## Defaults

`scan` takes a snapshot only with `--snapshot`, and `Client.ScanAll` never: both are documented to survive a node's failure, and programs rely on that. `export` still
fails if its partition is dropped after its last page was read. Removing that check was tried first, but it is documented too.
