# `status` reported a merged range as lost

**Found by** a model-run tester. With the control group restored to before a merge, `status` said that the group lacked a partition, and pointed to the procedure for lost data. The group served every key.

**Cause.** The check compares the group's number of ranges with the directory's. Old records have the ranges from before the merge. So do current ones, between the group's merge and its record.

**Fix.** The check skips the upper range of an unfinished merge, and makes no claim from records that are known to be old. `status` already says that they are, and how to replace them.

**Tests.** `TestRecordsFromBeforeAMergeReportNoMissingPartition`, `TestGroupThatHasAppliedAnUnfinishedMergeLacksNoPartition`.

**Cost.** While the records are old, a real loss is reported only by the control group's rebuild.
