# A repair on a disk below its margin deleted its copy, and waited without a reason

**Found by** a model-run test of file damage.

**Symptom.** With less than 512 MiB free, a full repair deleted the superseded store and then made no progress. The log did not say why.

**Cause.** The node refuses its own repair's downloads below that margin, and the transfer retries a failed download without logging it.

**Fix.** After a failed download, the repair asks the storage whether it has space, and logs the refusal once per attempt, as "the repair is
waiting". `TestRepairLogsItsWaitForDiskSpace` failed before the fix.

At first the deletion stayed, so that a large store that has filled its disk could be repaired without an operator. Now the superseded store
is [never deleted early](bug-full-repair-deletes-first.md) (`TestRepairOnAFullDiskKeepsTheOldStore`).
