# Accepting current disks deleted a partition after an upgrade

Found by a model-run test of upgrades.

**Symptom.** On the second release, a partition was dropped and created again, and its group was restored from an earlier backup,
whose store it then served. After the upgrade, `group accept-restore` on current disks deleted that partition from every replica.

**Cause.** A restore deletes a store that is older than its directory entry, as that of a dropped partition. Earlier releases did
not keep that invariant, and the upgrade did not establish it.

**Fix.** The first poll of a group after the upgrade records the ID of each such store in its entry (control/upgraded_entries.go).
Until then a restore deletes no store of a partition that the directory assigns to the group, because the upgrade itself can need
`accept-restore`.

**Test.** `TestRestoreKeepsAStoreThatAnEarlierReleaseServedUnderALaterID`.

**Cost.** Two fields in the control records. A restore before that first poll keeps the store of a dropped and recreated
partition, as the earlier release did.

**A sibling**, found by a test of that fix. After a restore of the control group on the second release, an entry could name a former owner, or be missing, and
the restore deleted the real owner's copy. The same poll now assigns an entry to a group that owns a later epoch. Adding a missing entry
was tried first, and revived a partition whose drop had gone to its former owner, so such a copy is quarantined. No restore deletes a quarantined copy any more
(`TestRestoreKeepsPartitionsThatTheDirectoryOfAnEarlierReleaseHasMissed`).
