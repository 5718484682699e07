# A relayed call stayed at a follower that had lost the leader

Found by a model-labelled review of the client.

## How it showed

Against mock nodes, such a call waited until its deadline although the other follower could forward it.

## Cause

The client's connection to the follower worked, and no other evidence was collected.

## Fix

A stalled relayed attempt sends forwarded probes through its follower. It leaves once those go unserved while another relay, or the leader itself,
serves one.

## Test

`TestCallLeavesARelayThatHasLostTheLeader` in client.

## Cost

One forwarded probe at a time for each relay with a slow call.
