# An aborted move deleted the kept copy after a restore of an earlier copy

Found by a model-run test of the store.

**Symptom.** A group was backed up, and a partition left it and returned with `--keep-source`. The group was restored, and served the old copy. `move reverse` then
aborted, and the source deleted its kept copy, which alone had the later writes. Without another move the opposite happened: `move finalize` never released the copy,
and its group could not be removed.

**Cause.** The source took any higher operation ID at the destination, without a record of its own move, for a drop or a completed later move. An aborted move
raises that ID too. The other release, after the read-back, needs a record that the restored group lacks.

**Fix.** A destination that owns a copy from before the move has not superseded it. The control group detects that state, reports it in `status`, refuses the reversal, and
releases the copy on `move finalize`. The end of `--keep-source` does not release it, because it is the only copy of acknowledged writes.

**Test.** `TestKeptCopyOutlastsTheRestoreOfAnEarlierCopyUntilItIsFinalized`.

**Cost.** After a restore, one more poll of the group per second for each copy that is kept from a move into it.
