# A fenced source node activated the destination

**Found by** a model-run test of the control group.

**Symptom.** After the source was restored to a state before a move's commit, its third node returned. Both groups then acknowledged writes.

**Cause.** The destination takes any source replica's decision as final, and that node answered from its abandoned log.

**Fix.** A replica that does not confirm its leadership reports a move only while it runs, and only once its catalog has been current. A node that was
merely paused across the restore still answers, so `group accept-restore` also revokes the move at its destination. Asking only the leader was
rejected: it would add an election to a cutover whose leader fails.

**Tests.** `TestOnlyARunningReplicaAnswersPeers`.

**Cost.** A restarted source node reports no decision until its group has a leader.
