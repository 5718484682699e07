# The repair of an idle partition blocked the truncation of the log

**Found by** a model-run test at scale.

**Symptom.** With one follower under repair and the other down, writes to another partition grew the log to 2.3 GB, and were then refused.

**Cause.** Truncation needed a live majority that held every store, also a store without a command in the log.

**Fix.** A lagging member counts as holding a store whose commands its log no longer has. That alone did not fix the case, because the end of the
import was still in the log. The node therefore also remembers the index through which a majority has held every store, and exempts an owned store
without a later command.

The rest stays open. For a partition that is written while one replica holds it, the log is the only second copy of those writes. A bounded log must
then either drop that copy or refuse writes, and it refuses. An incoming move is still aborted near the cap.

Exempting a written partition too was tried. In `TestWriteSurvivesTheLossOfItsPartitionsOnlyCurrentCopy`, the holder's disk is then destroyed and the absent node returns. With the exemption
the group had no leader 30 s later, and without it the write is read back. Keeping only that partition's commands in a side file would let the other partitions go on. It was not built,
because the returning node would need a third way to catch up, and the partition's own writes would still reach a bound.

**Tests.** `TestRepairBlocksTruncationOnlyWhileTheLogHasItsCommands`, `replica.TestIdleStoreThatAMajorityHeldBlocksNoTruncation`,
`TestKnownIssueWrittenPartitionWithOneCopyBlocksTruncation`. `TestGroupTakesWritesDuringAnOutageBesideALaggingReplica` asserted that an idle partition
keeps the log. It now writes to that partition during the outage, with the same assertions.

**Cost.** One field in the members' status.
