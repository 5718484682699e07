# Concurrent verifications exhaust the memory of every replica

Found by a model-run test of the store.

**Symptom.** `VerifyPartition` for 40 partitions at once, each with three values of 16 MiB, got all three replicas killed in
cgroups of 1 GiB.

**Cause.** Each scan holds its blocks outside the cache, also while it waits for its pacer, and nothing limited their number.

**Fix.** A replica scans for four verifications at a time. The others keep their snapshots and wait.

**Test.** `TestVerificationWaitsForOneOfALimitedNumberOfSlots`.

**Cost.** A fifth verification waits for one of the first four, however small its partition is.
