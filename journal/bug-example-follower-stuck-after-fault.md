# A follower of the embedded example stopped accepting entries

Found by a model-run test of the example.

## How it showed

After either of two faults a follower kept running without catching up, so the loss of one more node stopped the group:

1. The response to its first append after a snapshot was lost. It then received that snapshot again and again.
2. Its disk was full for a moment, just after it had deleted a conflicting entry.

## Cause

1. hashicorp/raft compares an append's previous entry with the snapshot only while no entry follows that. Otherwise it looks in the log.
2. It keeps its cached last index if the append after a deletion fails.

## Fix

1. The transport omits that comparison if the previous entry is the restored snapshot's. A placeholder entry was rejected, because Raft could replicate it.
2. Such a failure ends the process, and the next start reads the last index again. Any other failed append still only returns its error.

## Test

`TestFirstAppendAfterASnapshotCanBeRepeated` and `TestFailedAppendAfterATruncationEndsTheProcess` in examples/embedded/kv. Both failed before.

## Cost

In the second case the node needs a restart.
