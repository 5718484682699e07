# Running clients never learned that the control nodes were replaced

Found by a model-run test of replication.

## How it showed

After all three control nodes were replaced, a running client, and a new one with a data follower as its endpoint, found no new partition.

## Cause

A client learned the control membership only from control calls. Of the data nodes, only the polled leaders learned it.

## Fix

When control calls fail or stall, the client asks up to 8 random data nodes that it knows, once per second, and adopts the route that leads to a
serving control leader. A search for a partition also records the data groups that it meets.

A client that knows no data group first asks its endpoints for theirs. A node that redirects a control call also refreshes its own list through
its forwarding client, at most every 2 s.

## Test

`TestClientFindsReplacedControlGroupThroughDataNodes` in client, and `TestUnpolledNodeLearnsTheControlMembershipForItsRedirects` in
internal/server/node.

## Cost

Up to 8 small calls per second and client while its control calls fail.
