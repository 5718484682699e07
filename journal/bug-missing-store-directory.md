# A store whose directory disappeared was never repaired

**Found by** a model-run test of file damage.

**Symptom.** After `stores/ID` was renamed or removed under a running node, every flush failed with `ENOENT`, and `status` showed the replica as
`current`. It answered correctly from its open files, but the group had one durable copy fewer than it reported.

**Cause.** Flushes, the scrub and the restore of a key range all create files in that directory, and each retried its error without end.

**Fix.** When one of them gets `ENOENT`, the store lists its parent directory, and counts as damaged if its own is not there. A full repair follows.
If the parent is missing too, the store keeps retrying: its files may return, and a repair could create no replacement.

**Failed attempt.** A check after Pebble's background errors alone passed the original case, but not a run on separate processes in which no flush was due.

**Tests.** `TestStoreIsDamagedIfOnlyItsOwnDirectoryIsMissing` and `TestMissingDirectoryIsFoundWithoutAFlush` failed before the fix. The original
case, and a stricter one that deletes the leader's directory, each passed in 3 of 3 runs. `TestFollowerThatCannotFlushBoundsItsLogAndIsRepaired` and
`TestLeaderInWriteStallHandsOverAndExitsOnOneSignal` used this bug to make flushes fail. They now leave a dangling link in the directory's place, which
gives the same error and starts no repair.

**Cost and limit.** A directory that is renamed and then renamed back can cause a full copy. An idle store notices only at its next scrub.
