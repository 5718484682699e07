# An erased node of the embedded example took its group identity from any one peer

Found by a model-run review.

## How it showed

With peers of two groups, a node without a log counted both, stored the identity of whichever answered first, and started Raft. A node that had formed a
group, but seen no election, also replaced its identity by that of a returning peer. It then voted with an empty log and no vote floor.

## Cause

Until its first election, a node overwrote its identity with each answer, and checked none.

## Fix

A node without entries keeps an identity only once every peer reports it, and a stored identity never changes. That is part of
[one agreement for all members](bug-example-earlier-groups-share-identity.md). The same answers decide whether the group is new.

## Test

`TestErasedNodeAdoptsOnlyTheIdentityOfAllPeers` and `TestNewMemberKeepsItsIdentityBeforeTheFirstElection` in examples/embedded/kv. Both joined before the fix.

## Cost

A new group needs two or three more polls of 0.1 s to form.
