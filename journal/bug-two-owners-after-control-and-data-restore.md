# Two owners after restores of the control group and a data group (open)

**Found by** a model-run test of moves, in 2 of 2 runs.

**Symptom.** Back up the control group, create a partition, back up group 1, and move `p` to group 2. With group 2 down, restore and accept
groups 0 and 1. Once group 2 is back, both groups acknowledge writes to `p`, and reads return the value from before the move.
`status` reports old records, but not the two owners.

**Cause.** Only group 2 knows of the move. `newStaleEpochFence` completes the restore without an answer from it, and its later answer
revokes nothing. By reading, the same holds if both backups are from one moment: the records then assign `p` to group 1.

**Not fixed.** These designs were checked against the code, but none was implemented or run:

- Hold the fence until every other group has answered. This is not enough: a group that is newer than the records gets a fence that
  deletes nothing, whatever the others report.
- Also withhold the fence if another group has an unknown operation. Two rebooted groups with current disks, each with a later
  creation, would then block each other permanently, and the documented export into a new cluster would fail.
- Compare the groups' highest operation IDs. They do not say which partition an operation concerned.

**Next attempt.** Add each owned partition's epoch and the ID of its creation or incoming move to `GroupInventory`. After a control restore,
hold the fence until every group has reported, and make it stop serving, without deleting, each partition that another group
acquired by a later operation. A group that is lost permanently needs an explicit override.

**Test.** `TestKnownIssueRestoresWhileTheOwnerIsDownLeaveTwoOwners`, expected to fail.
