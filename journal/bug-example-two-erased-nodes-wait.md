# Two erased nodes of the embedded example waited for each other in a group of five

Found by a model-run review of [the fix for empty disks](bug-example-empty-disk-votes.md).

## How it showed

Two of five disks were replaced at once. The other three served, but neither new node ever joined, so one more fault stopped the group.

## Cause

A node without a log took its vote floor from every other member, and accepted only members with a log.

## Fix

It also accepts members without a log, as long as they and it are at most half of the group. Every majority then includes a member with a log.

One pass over the members is unsafe. A leader can commit an entry with this node's lost acknowledgement after a follower has answered, and be erased
before it is asked itself. So the node collects all states again whenever it has found another erased member.

## Test

`TestErasedNodeRejoinsOnlyWhileAMajorityHasItsLogs` in examples/embedded/kv, which timed out before. On five real nodes under writes, the leader and one follower
were erased together four times, and none of 1,351 acknowledged writes was lost.

## Cost

None in a group of three.
