# A move stalled after the restore of its destination

Found by a model-run test of the store.

**Symptom.** After `group accept-restore` of its destination, a move stayed at `waiting for a current majority` until it was
cancelled. If the source had committed, no group served the partition until then.

**Cause.** The mover kept the destination's highest catalog index and checkpoint, which the restored log does not reach. After a
commit, the restored destination rejected the activation forever.

**Fix.** A store's report has its catalog's restore count. When that rises, the mover forgets both, and begins as a new leader's
mover does. The control group revokes a committed move that a restored destination has not prepared, so the source serves again
(control/restored_destination.go).

**Tests.** `TestMoveContinuesAfterTheRestoreOfItsDestination`, `TestCommitThatARestoredDestinationCannotActivateIsReverted`.

**Cost.** One field in the report. The move copies again what the restore has lost.

**A sibling**, found by a model-run review. A revoked copy counted as one that can be activated, so control records from before the
revocation could not cancel a committed move (`TestRecordsFromBeforeARevocationCancelTheCommittedMove`).
