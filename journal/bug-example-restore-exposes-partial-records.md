# `plainkv` could use its database during or after a failed restore

Found by a model-run review of the example. It was not reproduced on real processes.

## How it showed

In a unit test, a snapshot that had begun before a restore was written from the restored records. If those are older, the node loses the writes in between.

## Cause

A restore deletes all records and then loads the snapshot. Reads and Raft's own snapshots ran concurrently with that. After a failed restore, Raft also
continues with whatever remains.

## Fix

A read or a snapshot excludes a restore, and fails if one has run since it began. A failed restore ends the process.

## Test

`TestSnapshotThatOverlapsARestoreFails` and `TestFailedRestoreEndsTheProcess` in examples/embedded/kv.

## Cost

A restore waits for a snapshot that is being written.
