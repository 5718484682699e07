# A finalized group of the example let the third release lead

**Found by** a model-run tester.

**Symptom.** A follower of a finalized `movingkv` group was restarted with the third release. Its peers refused its library calls, but not its Raft messages. Once it led, a partition that had
arrived without it failed every request.

**Cause.** That release skips a command that it does not know, `SetClusterVersion` included. Only a later snapshot stopped it. The node avoids that with the format byte of its entries.

**Fix.** The example does the same: an entry whose command needs version 6, as the finalization now does, has another tag, at which both earlier releases exit. A file in the member's
directory would have missed a member that starts with an empty one. The encoding is the host's, so docs/embedding.md lists this among its duties.

**Test.** The example's `TestOnlyEntriesOfClusterVersion6StopAnEarlierRelease`.

**Limit.** A group that the fourth release has finalized at version 5 gets this protection with its next finalization.
