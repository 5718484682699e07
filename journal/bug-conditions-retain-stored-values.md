# Small conditional writes exhaust the memory of every replica

Found by a model-run test of the store.

**Symptom.** 80 concurrent `PutIfAbsent` calls of one byte, on keys with values of 16 MiB, got all three replicas killed in
cgroups of 1 GiB. Two were killed again at each restart, while they replayed the log.

**Cause.** A batch kept a copy of the stored value of each key with a condition, and no limit counted those.

**Fix.** The stored value is compared with the expected values while it is read, and is not kept.

**Test.** `TestConditionsRetainNoStoredValue`.

**Cost.** None.
