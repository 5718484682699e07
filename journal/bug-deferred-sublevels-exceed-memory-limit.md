# Scans of moving partitions with large values exceed the memory limit

Found by a model-run test of the store.

**Symptom.** Two partitions with held moves got batches of one small key and a value of 16 MiB, while clients scanned them. A
source node reached 1,054 and 1,116 MiB with a limit of 1 GiB, and 871 MiB without the moves.

**Cause.** A transfer defers compactions until level 0 has about 14 sublevels. A scan or compaction holds a block of each, and the
budget assumes about six values.

**Fix.** A write of a value above 6 MiB suspends its store's deferral for two minutes. Sixteen sublevels of smaller values fit the budget. Change
batches do not count, so a destination defers as before.

With separate processes, a limit of 1 GiB and 16 scanning clients, the highest peak of a source node was 1,258 and 1,387 MiB before, and 880 and
827 MiB after, in alternating runs.

**Test.** `TestTransferDefersNoCompactionOfLargeValues` was expected to fail before. Its compactions of 16 MiB values then timed out under the race
detector, so it now deletes its large value in the same write. It also checks that a value at the limit leaves the deferral in force.

**Cost.** A source that takes such writes compacts during its move as it does without one. The effect on the move's rate and on latency was not measured.
