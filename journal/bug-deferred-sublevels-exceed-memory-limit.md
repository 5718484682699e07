# Scans of moving partitions with large values exceed the memory limit (open)

Found by a model-run test of the store.

**Symptom.** Two partitions with held moves got batches of one small key and a value of 16 MiB, while clients scanned them. A
source node reached 1,054 and 1,116 MiB with a limit of 1 GiB, and 871 MiB without the moves.

**Cause.** A transfer defers compactions until level 0 has about 14 sublevels. A scan or compaction holds a block of each, and the
budget assumes about six values.

**Options.** The deferral could end once the sublevels times the largest recent value exceed a share of the limit. That changes
when the moves of all large values compact, which needs new measurements of foreground latency. No fix was tried.

**Test.** `TestKnownIssueTransferDefersTheCompactionOfLargeValues`.
