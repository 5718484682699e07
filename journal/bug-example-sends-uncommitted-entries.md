# Uncommitted entries reached a store of the embedded example

Found by a model-run test of the library.

## How it showed

After kills alone, a replica served a value that was never committed.

## Cause

hashicorp/raft keeps a deposed leader's entries below a snapshot that it installs, and later sends them to a follower as committed.

## Fix

Before each restore, at a start too, the example deletes the entries that do not lead up to the snapshot's last entry. `raft.MonotonicLogStore` was
rejected after reading its use: it deletes the whole log, so a delayed snapshot would delete acknowledged entries.

## Test

`TestSnapshotDiscardsOnlyTheEntriesThatItDoesNotConfirm` in examples/embedded/kv.

## Cost

A restore reads the entries below the snapshot once.
