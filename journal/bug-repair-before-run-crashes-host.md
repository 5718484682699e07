# A repair before Run crashed a library host

Found by a model-run test of the example. No release had this bug.

## How it showed

`movingkv` panicked in 20 of 20 starts with a store that needed a repair.

## Cause

The check of a peer's history called `Group.GetLeadership`. A repair begins in `Restore`, which hashicorp/raft calls before its constructor returns.

## Fix

The check asks for the leader only during `Run`. Before that, it waits for the catalog.

## Test

`TestRepairCallBeforeRunDoesNotAskForTheLeader` in move.

## Cost

None measured.
