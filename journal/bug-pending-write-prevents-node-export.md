# One write to a damaged block made `node export` print nothing

Found by a model-run test of the store.

**Symptom.** With one block damaged in every replica, and one later write to a key of it, every node exported 0 of 2,000 records.

**Cause.** The export replays the log first, and ended at the write that could not apply.

**Fix.** After damage stops the replay, the export prints the state before that write, marks its output as incomplete, and fails
with the write's index.

**Test.** `TestExportContinuesPastAWriteToABlockDamagedInEveryReplica`.

**Cost.** None.
