# `backup create --full` shared files with a running backup

**Found by** a model-run tester, who started a full backup beside a slow one. One damaged file then made both unrestorable.

**Cause.** A full backup resumes the newest checkpoint, and took that of a running backup for an interrupted one.

**Fix.** Before its manifest, a full backup copies the resumed files into its own directory, unless no other run has written a checkpoint or
a manifest for two minutes. A live run writes one every minute. One that has written none for two minutes can have been taken for dead, so it fails if a later run has begun.

**Open.** A run that is suspended between that check and the end of its manifest's write, for the whole of a full backup of over two minutes, still shares its files.

| Option | Why not |
| --- | --- |
| Never resume | A full backup of terabytes would start from zero after each interruption. |
| Always rewrite the resumed files | The same: an interrupted rewrite starts again. |
| Check again after the manifest, and delete it | A `prune` can already have counted it, and deleted the backup before it. |
| Resume only an old checkpoint | The same, for a command that is repeated at once. |

**Cost.** A resumed full backup that lasts under two minutes, or runs beside another, writes the resumed part again, from the location.

**Tests.** `TestFullBackupSharesNoFileWithRunningBackup`, `TestSuspendedRunFinishesOnlyWithoutLaterBackup`. `TestFullBackupSharesNoFileWithRunSuspendedInManifestWrite` is expected to fail.
