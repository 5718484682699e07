# A call to a merged range stayed at a stalled leader for 17 s

**Found by** a model-run tester. A client had not called a range since its merge. After the group's leader was paused, its next call waited for gRPC's keepalive, although another node led after 0.3 s.

**Cause.** An attempt leaves a stalled leader once another node has served a probe. The probe named the merged range, and the new leader's refusal did not count. The directory's denial of the range did not reach the attempt either.

**Fix.** A member that answers a probe with `REASON_MOVED` and no route counts as the leader, because a follower would redirect. That needs no control group. An attempt also ends once a lookup has
denied its range, which covers a silent former group and a dropped partition.

**Test.** `client.TestCallToAMergedRangeLeavesAStalledLeader`
