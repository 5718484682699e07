# Moves and repairs copied from a fenced node

**Found by** model-run tests of the control group and of the consensus layer.

**Symptom.** A move completed with the abandoned history of a fenced source node, and the good copies were deleted. A repair and a range restore
copied that history too.

**Cause.** A fenced node answered calls about its stores, and the highest applied index counted as the newest. The cutover took the digest of the
final batch's exporter for the source's.

**Fix.** The peer service answers only while `Replica.Run` runs. A diverged node runs for a moment before it is fenced, so the caller also checks each
report and export against its own catalog. A cutover commits only the digest of the leader's own frozen copy.

**Tests.** `TestOnlyARunningReplicaAnswersPeers`, `TestPeerStoreFromAnotherHistoryIsRejected`,
`mover.TestCutoverCommitsOnlyTheDigestOfTheLeadersOwnCopy`.

**Cost.** A repair cannot pass its own node's log, or use a node that is not admitted. A cutover makes one more local call, beside its final batch,
and needs a usable copy on the source's leader.
