# Two owners after restores of the control group and a data group

Found by a model-run test of the store.

**Symptom.** Back up the control group, create a partition, back up group 1, and move `p` to group 2. With group 2 down, restore
and accept groups 0 and 1. Once group 2 was back, both groups acknowledged writes to `p`, and reads returned the value from before
the move.

**Cause.** Only group 2 knew of the move. The restore completed without its answer, and its later answer revoked nothing. A move
that was queued in the backup had the same effect with every group up, because its ID was already known.

**Fix.** No restore completes before every group has reported ([bug-old-control-records.md](bug-old-control-records.md)), and a
partition that a queued move has delivered proves that the records are old. Old records cannot name an owner, so
control/owner_check.go then compares the groups' own lists. Of two copies, one that has served beats one that is being restored,
which beats one in a group that was declared lost; otherwise the later operation wins. `QuarantinePartition` makes the loser
redirect, and keeps its store for `node export`. Each list is read twice, because a move between two single reads would also show
two owners. `accept-restore` is no longer refused under old records: two groups would have waited for each other.

**Rejected.** Holding the fence alone is not enough, since a group that is newer than the records got a fence that deleted
nothing. Withholding it while another group has an unknown operation blocks two rebooted groups permanently. The highest operation
IDs do not say which partition an operation concerned.

**Tests.** `control.TestRestoredGroupNeverServesAPartitionThatAnotherGroupOwns`,
`TestRestoredSourceWaitsForTheOwnerThatTheControlGroupHasForgotten`, `TestRestoredSourceServesOnceTheOwnerIsDeclaredLost`,
`TestOwnerThatReturnsEndsAnUndetectedRollback`.

**Cost.** One catalog command, and two more polls per group and second while the records are old. A group that was declared lost
and returns, or that was [rolled back unnoticed](bug-rollback-of-every-disk.md), serves its copy until the next comparison,
normally for a second.

**Two faults in the first fix**, found by a model-run test of it:

- The control group and a source were rolled back, across a reboot, into a move that the destination had activated. No ID was unknown, so no comparison ran. After an
  unproven start, each control leader now compares the serving groups until all have answered once (`TestRollbackIntoAnActivatedMoveLeavesOneOwner`).
- An owner with current disks that needed `accept-restore` lost to a source that was rolled back unnoticed and already served. A restore now ranks lower only if its
  group had confirmed the records before; otherwise the later operation wins (`TestRestoredLaterOwnerWinsUnlessItHasConfirmedTheRecords`).
