# A repair on a disk below its margin deleted its copy, and waited without a reason

**Found by** a model-run test of file damage.

**Symptom.** With less than 512 MiB free, a full repair deleted the superseded store and then made no progress. The log did not say why.

**Cause.** The node refuses its own repair's downloads below that margin, and the transfer retries a failed download without logging it.

**Fix.** After a failed download, the repair asks the storage whether it has space, and logs the refusal once per attempt, as "the repair is
waiting". `TestRepairLogsItsWaitForDiskSpace` failed before the fix.

**Still open.** The superseded store is deleted even if that does not lift the disk above the margin
(`TestKnownIssueRepairDeletesOldStoreAlthoughDiskStaysBelowMargin`). That happens only while two peers have copies without known damage.
The repair cannot tell whether the deletion helps: a host reports 0 available bytes at any depth below its margin, and no size for a superseded
store. Never deleting below the margin was rejected, because a large store that has filled its disk would then never be repaired. A fix needs both
numbers in the host's interface.
