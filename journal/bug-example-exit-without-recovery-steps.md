# The embedded example exited without its recovery steps

Found by a model-run test of the example.

## How it showed

A missing, truncated or overwritten table, or a missing or damaged snapshot, ended the node without the steps that the documentation promised.

## Cause

Only the example's own checks added the steps. Errors and panics of Badger and Raft did not get them.

## Fix

Errors and panics from opening the database and from starting Raft now include the steps. Badger opens tables in goroutines of its own, whose panics
cannot be recovered. Neither can those of Bolt in Raft's goroutines, or a fault in a mapped file. So each node starts a child process that receives
its crash report through `debug.SetCrashOutput`, and then prints the steps. Verifying the tables before Badger does would have covered only the start.

## Test

`TestMissingTableIsReportedWithRecoverySteps` and `TestMissingSnapshotIsReportedWithRecoverySteps` in examples/embedded/kv.
`TestPanicsOfBadgerAndBoltAreFollowedByRecoverySteps` in examples/embedded.

## Cost

One idle process for each node. A container that ends with its first process can kill the child before it prints.
