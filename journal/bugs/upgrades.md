# Bug notes: upgrades

Each note describes the code of its time. Comments refer to a note by its heading.

## earlier-release-opens-upgraded-data

**An earlier release opened upgraded directories, and deleted a partition.**

**Found by** a model-run test of the operator's tools.

**Symptom.** After a rollback of the binary, every node ran, and a partition that had been moved back was gone from all replicas.

**Cause.** Only the catalog's version had risen, and it reaches the disk with the next truncation. The earlier binary replayed log entries without the fields that it did not know.

**Fix.** A node raises `node.json` to version 2 before it opens anything else. Both earlier releases refuse that version.

**Test.** `TestOpenedDirectoryLeavesFormatVersion1`. **Cost.** A way back needs a copy from before the first start.

## restore-deletes-upgraded-partition

**Accepting current disks deleted a partition after an upgrade.**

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

## second-upgrade-is-fenced

**A second upgrade, after a return to the earlier release, fenced every node.**

Found by a model-run test of the store.

**Symptom.** A cluster was upgraded, went back to the copies of its directories, and was upgraded again without a reboot. Every
node reported an old disk until `group accept-restore`.

**Cause.** The earlier release does not update the sync markers that the first upgrade left.

**Fix.** None in code: a node cannot tell this from a restore of those copies under the new release, which must be fenced. The
changelog's way back now has the reboot.

**Test.** None; `scenario.TestRestoredGroupIsFencedUntilAccepted` covers the fence.
