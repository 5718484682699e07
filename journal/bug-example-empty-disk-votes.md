# A node of the embedded example voted with an empty disk

Found by a model-run test of the library.

## How it showed

After one disk was replaced, a lagging follower was elected, and 50 acknowledged writes were lost although an intact node was running.

## Cause

Every empty directory was bootstrapped, so the node voted at once under its old ID. Entries of the Bolt log had no checksum either.

## Fix

No member starts Raft until every member has a log, so a peer's term above 1 proves that an empty node has lost its disk. A bootstrap flag
was rejected: existing commands would stop working, and a flag left in a service file brings the bug back.

The first fix made such a node exit, and the operator had to stop the leader and copy its directory. The node now rejoins as one with
[an old disk](bug-example-old-disk-votes.md) does: it takes the highest term and log position of all other members as its vote floor. It accepts only members
that have a log and are proven, because an unproven one can be an old copy. A node with records and no log, or with a damaged entry, still exits.

## Test

`TestNodeWithAnEmptyDiskCatchesUpAndLosesNoWrite`, which runs `movetest.TestEmptyDisk`, and `TestErasedNodeDoesNotRejoinThroughAnUnprovenPeer`;
`TestNodeWithRecordsAndNoLogRefusesToStart` and `TestDamagedLogEntryEndsTheProcess` in examples/embedded/kv.

The reproduction on real nodes passes unchanged: it erases a leader eight times, and loses no write.

## Cost

A new group, and a node with a replaced disk, need all members. Each entry is 4 bytes longer.
