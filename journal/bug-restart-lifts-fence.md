# A restart lifted a replica's fence

**Found by** a model-run test of the consensus layer.

**Symptom.** A node that was fenced as diverged became a current voter after a restart. It served the abandoned history, and a snapshot
replaced the log that held the last copy of some acknowledged writes.

**Cause.** The fence was only in memory, and the leader had truncated the entries that had shown the divergence. The fence of an old disk
had the same weakness if its witness was down at the restart.

**Fix.** `saveFence` stores either kind in the replica's metadata before it is reported, and admission checks it first. Only a new log or
an accepted restore removes it.

**Test.** `TestFenceSurvivesRestartUntilRestoreIsAccepted`. **Cost.** One more field in the metadata, whose version is unchanged.

The original case relied on an old disk that went undetected, which is now fenced. A copy that adds `group accept-restore` to its set-up, with the
same assertions, passed in 2 of 2 runs.
