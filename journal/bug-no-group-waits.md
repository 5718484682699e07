# `accept-restore --all` succeeded beside an empty control group

**Found by** a model-run tester. The command printed "No group waits." while every data group was fenced.

**Cause.** It took the groups of `GetStatus` as complete, and that call answers from empty records too.

**Fix.** The status has `incomplete_reason` while the records can lack a group. The command waits as it does for an absent leader, and then fails with that reason.

**Tests.** `TestAcceptAllFailsBesideAnEmptyControlGroup` and `TestEmptyRecordsEndNoRestoreAndMarkTheirStatusIncomplete`.
