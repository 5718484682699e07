# A node was elected twice in one term

**Found by** a model-run test of the consensus layer.

**Symptom.** A node with a stalled log sync was elected, replicated entries to one follower, crashed, and was elected in the same term
again. The follower took the new entries for those that it had. It then lacked acknowledged writes, or a move's commit, while it was `current`.

**Cause.** With asynchronous storage writes, raft emits `MsgVote` before the candidate's term is durable. Only its vote for itself waits for
the sync, and two remote votes of three are a quorum without it.

**Fix.** `handleReady` passes vote requests through the append worker, which sends them after the sync. A candidate's election timer starts
only then; otherwise two syncs in a row would have to fit in one timeout.

The same rule ends a second bug. A new leader counted its unsynced entries as acknowledged by itself, and after a restart took its intact disk
for an old one. A candidate's whole log is now durable before anyone can vote for it.

**Tests.** `TestVoteRequestIsSentOnlyWithDurableTerm`, `TestElectionTimeoutExcludesSyncOfOwnVote`.

**Cost.** An election takes one log sync longer.
