# A failed flush left the embedded example with a database that did not open

Found by a model-run review of Badger, after [a failed commit](bug-example-failed-sync-corrupts-digest.md) had corrupted a digest.

## How it showed

The sync of the manifest failed during a flush. The next start failed with "file does not exist for table 1". Members flush at about the same time, so one
outage of shared storage could leave no member with a database.

## Cause

Badger writes the manifest's record before it syncs it. After that error it deletes the table, which the manifest now lists, and tries again with another.
After a failed write, the retry follows whatever part of the record was written.

## Fix

A failed sync of the manifest ends the process before the deletion, and any other failed flush ends it before the retry. The memtable's file still has the records.
The first needs `go:linkname`, because Badger logs nothing in between.

Dropping a missing table from the manifest at the next start was rejected, because that would also hide a table that is really lost.

## Test

`TestFailedSyncOfTheManifestLeavesTheStoreIntact` and `TestFailedWriteOfTheManifestLeavesTheStoreIntact` in examples/embedded/moves. Before the fix, the first
found that error, and the second kept retrying.

## Cost

A node needs a restart after a failed flush, and the example depends on one more unexported name of Badger.
