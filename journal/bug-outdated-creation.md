# Control disks that were copied during a load denied the loaded partition

**Found by** a model-run tester. After the restore of those copies, and while the partition's group had no leader, `get` said that it did not exist yet, and `backup create --all` omitted it.

**Cause.** The end of a load or a creation allocates no ID, so the groups' reports confirm records that lack it. An unfinished entry counted as absent.

**Fix.** An unfinished creation that is loaded after an unproven start counts as unavailable until its group answers (`canCreationHaveFinished`). The same mistake was in three more places:

- The list omitted an ordinary creation in that state.
- A restore whose first command was rejected deleted its entry if no replica reported the store in time. It now repeats a linearizable read. That has no test of its own.
- `UpdateRestore` said "has ended" from empty, old or unconfirmed records. That refusal is now retryable.

**Tests.** `TestRestoredRecordsDenyNoCreationThatCanHaveFinished` and `TestEmptyRecordsEndNoRestoreAndMarkTheirStatusIncomplete`.

**Cost.** Once the control group has had an unproven start, a new leader lists a running load as unavailable until its group has answered.
