# Prune deleted the files of kept backups, and restore took an older one

**Found by** a model-run tester, with four triggers: one 404 from a proxy during `prune`, the same during `restore`, a `prune` whose `stat`
calls were slow beside other commands, and a location whose clock was 31 days behind.

**Cause.** A manifest that was not found counted as deleted, and a file that no manifest listed counted as garbage. A directory's
listing dropped each entry that had vanished before its `stat`, and so could show neither a manifest nor its successor. Ages were the
local time minus the location's timestamps.

**Fix.** [The audit](audit-backup-absence.md) has each decision. In short, an object is absent only if two reads and a listing agree, a file
is deleted at once only if a manifest that was read shows it to be obsolete, and any other is recorded and deleted 7 days later.

| Option | Why not |
| --- | --- |
| A minimum age by modification time | `rsync -a` preserves it, and copies `files/` before `manifests/`. |
| Expire a checkpoint by the location's clock alone | One step of that clock expires that of a running backup. The first fix only delayed the deletion of the run's own files, and so still lost those of its base. Both clocks must agree now. |
| Refuse a location whose clock differs | It does not cover a step either, and stops backups for no reason. |

The first fix read the location's clock by a write before it deleted anything, so a model-run tester could not prune a full disk. The clock is now read only for what
the local one shows as expired. If that fails, the newest manifest's modification time stands in for it, and no list of unreferenced files expires. `prune` exits with 1 if that has kept something.

A restore also reads by name the manifest of each later run that has a file, which finds one that every listing omits. If the listings omit those files too, only an object
with a fixed name could show the backup. Earlier releases write none, and concurrent runs could not update it without conditional writes, so that case is open.

**Cost.** A restore lists the partition's files once more. The files of an expired checkpoint, or of a killed `prune`, stay 7 days longer. Each command lists the manifests twice.

**Tests.** `TestPruneFreesFullLocation`, `TestRestoreFindsManifestThatNoListingHas`, `TestRestoreFindsBackupWithoutListedObject` (expected to fail),
`TestReportedBackupsSurviveFaultyLocation`, the tests in `prune_absence_test.go`, `TestListingHasSuccessorOfVanishedEntry`,
`TestListingDoesNotOmitEntryAfterFalseNotExist`. `TestPruneDeletesOnlyWhatHasExpired` now expects the delay, and both of its sides.
