# One failure just after a removal left no quorum

**Found by** a model-run test of the consensus layer.

**Symptom.** A removal committed, the removed node learned of it and stopped voting, and the leader failed or lost power. The other voters had the
entry but not its commit index, so they still needed the removed node's vote. No leader was ever elected.

**Cause.** raft uses a membership once it is applied, and learns the commit index only from a leader.

**Fix.** A status carries the newest membership with the index and term of a committed entry. A replica without a leader whose log has an entry of that
term at or before that index commits it (`replica/member_commit.go`). The removed node keeps answering until a leader has stored the commit index and refused it.

Letting the removed node vote on was rejected: if its log is the longest, it refuses every candidate and cannot stand itself.

**Test.** `TestCommittedRemovalIsLearnedWithoutALeader`. **Cost.** In this case the replicas reopen after six election timeouts.
