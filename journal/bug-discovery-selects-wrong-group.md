# Without the control group, a new client picked a random group

Found by a model-run test of the client.

## How it showed

With 12 groups and the control group down, 8 to 12 of 48 reads failed.

## Cause

The search took the first refusal with a route. A follower names its group whether or not that owns the partition, and sooner than the owner's leader
answers.

## Fix

`discoverLeader` treats every route as a hint, probes the nodes that it names, and returns only a node that has served the read.

## Test

`TestDiscoveryIgnoresFollowersOfOtherGroups` in client. On a real cluster, 0 of 48 reads now fail.

## Cost

A search finds nothing while the owner has no leader, and is repeated.
