# One partition's overload delays the others

Found by a model-run review of this journal. Both cases are open, and no code changed.

**Reads.** A partition that overloads its source overloads its destination from the cutover on; [the runs](bug-move-exceeds-latency-limit.md) had p99 ratios of
3.4 to 6.7. A node queues all reads in one order of arrival, and refuses them alike. `readlimit.TestKnownIssueReadsOfAnOverloadedPartitionDelayTheOtherPartitions`
shows it without a clock or a disk: beside reads that need 120% of the slots, a partition that needs 10% has about 5% of its reads refused. A fix needs a share of the slots
for each partition, as writes have, on the path of every read.

**Writes.** A group replicates its log in order, so a small write waits for the batch before it. One batch of 32 MiB caused gaps of
2.2 s [on 340 Mbit/s](overload.md). `writelimit.TestKnownIssueLargeBatchOnASlowLinkDelaysOtherWrites` shows it. A fix must split an atomic batch over
several log entries, which changes the log's format.
