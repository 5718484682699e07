# A group described its old copies before its restore was complete

Found by a model-run test of the store.

**Symptom.** While `accept-restore` ran, `GetPartition` returned epoch 4 for a partition whose epoch had been 8.

**Cause.** Reads and writes wait for the restore's fence, which raises the epochs and removes stale copies. `DescribePartitions` did not.

**Fix.** It is refused, retryably, until then.

**Test.** `TestRestoredGroupDescribesNoPartitionBeforeItsFence`.

**Cost.** `partition show` waits for the restore, as reads do.
