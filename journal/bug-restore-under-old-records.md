# Two faults of a restore under old control records

Found by a model-run test of the recovery procedures, after the fix in [bug-old-control-records.md](bug-old-control-records.md), which caused the first.

**A rebooted group never served again.** Its restore was accepted, and its first answer then showed that the records were old. The control group sends no fence from old records, and
the group serves nothing without one. A group that is itself newer than the records now gets a fence that deletes nothing. Any other group still waits, because the newer one may own its
partitions; the error says so, and `node export` reads it. `TestRestoreCompletesForGroupThatIsNewerThanTheRecords` shows it.

**A returning node fenced the two that served.** Two restores from one backup both got count 1, so the abandoned history's acknowledged states counted against the new one. The count is now at
least the Unix time, as that of the control group is. `TestRestoreCountDoesNotDependOnTheRecordsAlone` shows it.

**Cost.** `restore_count` orders restores, but no longer counts them. If the newer group's disks are old too, nothing tells it which partitions it has lost since.
