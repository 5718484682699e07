# Client writes to a shared disk stopped the control group

Found by a model-run test of the store.

**Symptom.** Control and data nodes shared file systems, and clients wrote until they were refused. `status`, lookups and
`partition drop` then failed, so nothing could free the space. After a reboot, the data group waited for the control group and
served no read.

**Cause.** The control group's records had the same limit of 128 MiB as client writes, and a new leader writes one before it
serves.

**Fix.** Control nodes take writes down to 2 MiB of free space, and append down to 1 MiB. No limit at all would let a failed write
to the log end the process.

**Test.** `TestPartitionIsDroppedFromAFullDiskThatControlNodesShare`.

**Cost.** None.

**Later fix.** Under 2 MiB, one refused command or one election stopped lookups and the start of rebooted groups, because each load of the records began with a write. That
write only orders the load after a write of the same term whose outcome is unknown. Without such a write, its refusal is now ignored
(`TestControlGroupThatRefusesWritesStillAnswers`, `control.TestFullDisksPreventALoadOnlyWhileAWriteMayStillApply`).
A model-run test then showed that a move which ended restarted the session four times per second, and `status` failed. A session now lasts 5 s after such a refusal
(`control.TestMoveThatEndsOnFullDisksLeavesTheStatusAvailable`). Keeping it for good was rejected: several workers end at a failed write, and rely on the next load.

A model-run test found that lookups and `status` still failed while a queued move could start: `loadRecords` returned the refusal of the transaction that
admits it. The load now ignores that refusal (`control.TestAdmissibleMoveOnFullDisksPreventsNoLoad`).

**Open.** Under 2 MiB nothing is recorded, so no partition can be dropped (`TestKnownIssueControlGroupWithoutFreeSpaceDropsNothing`). The progress of the groups is
not stored either, as during an outage. By reading, no group's report can be recorded after the control group's own power loss. A drop that skips its record could be undone by a restore, or give
a name two owners. A reserved file that a node deletes when its disk is full was considered and not built: whatever has filled the disk can take that space too, and the
records of progress use it up otherwise.
