# The embedded example exited without its recovery steps

Found by a model-run test of the example.

## How it showed

A missing, truncated or overwritten table, or a missing or damaged snapshot, ended the node without the steps that the documentation promised.

## Cause

Only the example's own checks added the steps. Errors and panics of Badger and Raft did not get them.

## Fix

Errors and panics from opening the database and from starting Raft now include the steps. Badger opens tables in goroutines of its own, whose panics
cannot be recovered. Those, and panics of Bolt, still end the node with only a stack trace, and the documentation says so.

## Test

`TestMissingTableIsReportedWithRecoverySteps` and `TestMissingSnapshotIsReportedWithRecoverySteps` in examples/embedded/kv.
`TestKnownIssueTruncatedTableEndsTheNodeWithoutRecoverySteps` shows what remains.

## Cost

None.
