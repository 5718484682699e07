# One damaged file made new backups unrestorable, and prune deleted the last good one

**Found by** a model-run tester, who flipped one bit in a backup's file. `backup create` then exited 0 with a backup that no restore
accepted, and `backup prune --keep 3` kept three backups that shared the file.

**Cause.** `create` checked only the sizes of the files that it reused, and `prune` counted manifests.

**Fix.** `create` reads the earlier files of each range that it continues, and copies the range in full if one differs from its
checksum. `Run.Finish` repeats the check from a cache, so no caller can omit it. `prune` deletes a backup only after it has found
`--keep` newer ones intact. It keeps the damaged ones between them, so that two pruners that disagree about a backup cannot delete it.

| Option | Why not |
| --- | --- |
| Compare the ETag or the modification time | Neither changes when a disk damages a file. |
| Check a sample of the files | The result would again be reported without being known. |
| Check in `Run.Begin` | Nothing renews the checkpoint there, and a range that has moved would be read for nothing. |

The first fix ended the command at any read error. A model-run tester made one file answer EIO, or 403 as an archived object does, and every later `create` failed.
An object is now unreadable once four reads have failed while listings succeed. `create` then does without that file or manifest, and `prune` does not count
its backup. That is not damage: it permits no deletion, and a restore keeps its partial copy. A location that fails as a whole still ends the command, so an outage causes no full copy.

**Cost.** An incremental backup reads its whole base, and a `prune` that has something to delete reads each kept file once. On S3 that
is billed. [The audit](audit-backup-absence.md#cost) has the measurements.

**Tests.** `TestBackupReusesNoDamagedFile`, `TestPruneCountsOnlyIntactBackups`, `TestReportedBackupsSurviveFaultyLocation`,
`TestBackupDoesNotNeedUnreadableObject`, `TestFailedLocationMakesNoFileUnusable`, `TestPruneDoesNotCountBackupWithUnreadableFile`.
