# A node of the embedded example voted with an empty disk

Found by a model-run test of the library.

## How it showed

After one disk was replaced, a lagging follower was elected, and 50 acknowledged writes were lost although an intact node was running.

## Cause

Every empty directory was bootstrapped, so the node voted at once under its old ID. Entries of the Bolt log had no checksum either.

## Fix

No member starts Raft until every member has a log, so a peer's term above 1 proves that an empty node has lost its disk. It then exits and prints the
steps to take, as does a node with records and no log, or with a damaged entry. A bootstrap flag was rejected: existing commands would stop working,
and a flag left in a service file brings the bug back.

## Test

`TestNodeWithAnEmptyDiskRefusesToRunUntilItHasTheLeadersCopy`, which runs `movetest.TestEmptyDisk`; `TestNodeWithRecordsAndNoLogRefusesToStart` and
`TestDamagedLogEntryEndsTheProcess` in examples/embedded/kv.

The reproduction on real nodes now follows the printed steps between its eight rounds, and loses no write.

## Cost

A new group needs all of its members, and a replaced disk needs an operator. Each entry is 4 bytes longer.
