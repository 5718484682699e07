# Backups from before a disk replacement blocked a restore

Found by a model-run test of the store.

**Symptom.** Two nodes were backed up, got empty disks, and were later restored beside the current third. `group accept-restore`
never completed.

**Cause.** The current log lists the two nodes under their later replica IDs, so it fenced the backups again. A new ID needs a
leader, which one node cannot be.

**Fix.** During an accepted restore, a node takes the replica ID under which the chosen log lists it as a voter. Its log is then
an accepted old disk of that replica, and the vote floor makes it elect the most recent log.

**Test.** `TestBackupsFromBeforeADiskReplacementCompleteARestore`.

**Cost.** One more reopening of such a replica.
