# After a power loss, one damaged node of the embedded example stopped the other two

Found by a model-run test of [the fix for old disks](bug-example-old-disk-votes.md).

## How it showed

All three nodes lost power. The former leader had one uncommitted entry and a damaged snapshot. The two intact nodes elected no leader.

## Cause

A rebooted node needs the end of every member's log, and supports only a leader that has it. The damaged node reported its end and exited. With a damaged
database, it exited before it had answered.

## Fix

The first attempt made the node verify its snapshot before it answers. Its peers then waited for an operator.

A rebooted node now answers from its log alone, before it opens its database or its snapshot, and continues only once its peers are proven too. Each
peer meanwhile copies the entries that follow its own last one. Lowering the floor instead is unsafe: a peer cannot tell an uncommitted entry from one
that it has acknowledged and lost.

The copy could extend a follower's log past what its leader expects. hashicorp/raft commits up to the follower's last entry, and not the request's, so
the transport now limits each request's commit index.

## Test

`TestTwoNodesServeAfterAPowerLossHasDamagedTheThird` in examples/embedded, which timed out before; `TestSuffixFollowsOnlyAMatchingConfirmedEntry` and
`TestAppendCommitsNoEntryAfterItsOwn` in its package `kv`. The original reproduction passes unchanged.

## Cost

After a reboot, a start waits up to 30 s for a peer that is still comparing logs.

## Still open

If the third node has lost its term or the end of its log, the other two cannot be told from an old copy and a lagging follower, so they wait for an
operator (`TestKnownIssuePowerLossThatDestroysOneLogNeedsAnOperator`).

They also wait if the third is restored from a backup, and its marker shows an uncommitted entry that no log has
(`TestKnownIssueRestoredFormerLeaderStopsARebootedGroup`). Ignoring that marker is unsafe: it looks the same if the entry was committed, and one of the two is restored too.

Both tests then follow the documented steps, and read the last acknowledged write. On real nodes, a destroyed leader with an uncommitted entry needed both steps: the
copy of a directory, and then the deletion of the markers. [Conflicting logs](bug-example-conflicting-logs-wait.md) no longer need an operator.
