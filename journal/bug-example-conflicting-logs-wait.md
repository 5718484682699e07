# Two nodes of the embedded example waited when their logs conflicted with a damaged third

Found by a model-run review of [the recovery from a power loss](bug-example-power-loss-with-damaged-node.md).

## How it showed

After a power loss, the node with the latest log had a damaged snapshot. Each of the other two ended in uncommitted entries of an earlier term. They
elected no leader.

## Cause

A rebooted node supports only a leader whose log reaches the end of every member's. It copied a peer's entries only if they followed its own last one.

## Fix

If the peer's log ends in a later term, the node steps back to the last common entry and replaces the rest, as a follower of that term's leader would.
That leader had every entry that can be committed. A mutex keeps a node from serving a mix of replaced and new entries.

## Test

`TestTwoNodesServeAlthoughTheirLogsConflictWithTheDamagedThird` in examples/embedded, which timed out before.

## Cost

One request for each conflicting entry.
