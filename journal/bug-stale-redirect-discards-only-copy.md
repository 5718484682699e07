# A restored source's old redirect made a destination delete the only copy

Found by a model-run test of the store.

**Symptom.** A group was backed up after a partition had left it. The name was dropped, created there again, and its move was ready. After the group's restore, which
lacked the partition, the destination deleted its complete copy, for 8 of 12 partitions.

**Cause.** The control group tells a source of a revoked move's abort only if that source has the partition, because the destination then discards its copy. It took a redirect
above the directory's epoch for a commit, although epochs start again with each creation. The read and the proposal were also two steps, with the restore's fence between them.

**Fix.** The source's catalog decides: with `requires_partition`, it refuses the abort if it has neither the move nor the partition. That also covers a read which sees an
earlier partition of the name, or precedes a restore. The copy then stays until the partition is dropped.

**Test.** `control.TestRedirectOfADroppedPartitionDoesNotDiscardTheOnlyCopyOfItsSuccessor`.

**Cost.** One field in `AbortMove`. Earlier entries lack it, and replay unchanged.
