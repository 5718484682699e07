# One partition's overload delays the others

Found by a model-run review of this journal.

**Reads.** A node queued all reads in one order of arrival, and refused them alike: beside reads that needed 120% of the slots, a partition that needed 10% had about 5%
of its reads refused. Partitions now have [fair shares](fair-shares.md), and `readlimit.TestReadsOfAnOverloadedPartitionDoNotDelayTheOtherPartitions` is the regression test.

**Writes,** still open. A group replicates its log in order, so a small write waits for the batch before it. One batch of 32 MiB caused gaps of
2.2 s [on 340 Mbit/s](overload.md). `writelimit.TestKnownIssueLargeBatchOnASlowLinkDelaysOtherWrites` shows it. A fix must split an atomic batch over
several log entries, which changes the log's format.
