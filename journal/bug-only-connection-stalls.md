# One stalled connection stopped a node's forwarding for 20 s

Found by a model-run test of the client.

## How it showed

With a node's connection to the leader black-holed, the calls that it forwarded failed for 20 s, although new connections worked.

## Cause

A call left a connection only for another open one. The forwarding client has one, and any client can lose all of its own at once.

## Fix

Each node has a spare connection, which is dialed while all others have stalled or failed, and closes when idle. A second permanent connection would
double those of a cluster, and not help when both stall.

## Test

`TestCallLeavesTheOnlyConnectionOnceItStalls` in client. On a real cluster the gap was 287 ms in one run.

## Cost

Calls on the spare are unary, until the keepalive has replaced the stalled connection.
