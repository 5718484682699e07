# A commit that applied after its destination's restore left the partition unserved

Found by a model-run review.

**Symptom.** A source had frozen a partition, and its commit was in its log but not applied. The destination was restored from before that attempt. The commit
then applied. No group served the partition until an operator cancelled the move, and the destination's record got an index of its abandoned history,
which could fence it at its next start. It was reproduced with the control group's fake data groups, not on real processes.

**Cause.** `updateHistories` saw an undecided move and a destination without a prepared attempt, and recorded the destination's new history.
`revokeIfCopyIsLost` reverts a commit only if that history has changed since, so it did nothing.

**Fix.** The histories are updated only while a current read shows the source unfrozen. Any later commit needs a new freeze, which only the
present history can prepare.

**Test.** `control.TestCommitThatAppliesAfterTheRestoreOfItsDestinationIsReverted`.

**Cost.** One more poll of the source after a restore or an upgrade. A move that is in its cutover then, and commits, does not become a witness again.
