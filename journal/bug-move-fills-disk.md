# A move filled a disk with sent changes or obsolete records

**Found by** a model-run test at scale, without any fault.

**How it showed.**

1. A move that was caught up grew its source's change index to 1 GB, which filled the disk. Writes were refused, also after a cancellation.
2. A destination with little more than the required space paused for good, with 703 MB of tables for 601 MB of records.

**Cause.** The index had a fixed limit of 4 GiB during a move, and only a write trimmed it. A sweep needed a flush and a deep level 0.

**Fix.**

1. The index takes at most half of the space that it could, less 256 MiB, and at least 32 MiB. The mover already adapts to the reported
   limit. On a full disk the node trims without waiting for a write. The writes after a cutover keep the full limit until the read-back,
   because a restore can need them. Trimming at the destination's checkpoint was rejected: a kept copy and peers' repairs need older changes.
2. Once the margin and the reservations take all free space, a store sweeps if a twelfth of it is obsolete, in ranges that fit the disk.

**Tests.** `TestRetainedChangeIndexYieldsToFullDisk` and `TestIdleStoreFreesObsoleteRecordsOnLowDisk` failed before.

**Cost.** With under about 8 GiB free, a move whose destination cannot receive changes aborts sooner, and a reverse move needs a full copy sooner.

**Still open.** While the disk has room, a destination under overwrites uses more than `required_disk_bytes`: 995 MB against 338 MB in
one run. I did not add the write rate to that figure, because a load that has just ended would then get its move refused.

Earlier sweeps did not fix it either (`TestKnownIssueOverwritesExceedRequiredDiskBytes`). One run each, on a busy machine, of a 300 MB partition that
waits 60 s for its cutover under 14 to 16 MB/s of overwrites. The move required 338 MB.

| A destination sweeps | Peak use | Written by the node |
| --- | --- | --- |
| As before: at three eighths obsolete, 256 MiB and a deep level 0 | 1,018 MB | 2.7 GB |
| At three eighths, without those minimums or larger memtables | 847 MB | 3.4 GB |
| The same at a twelfth, and unpaced | 867 MB | 4.6 GB |

Neither was kept: they spend the bandwidth that protects foreground traffic, and still take 2.5 times the figure. Applied change batches also stay
staged for 20 s, so that a slower replica can fetch them. At this rate that is about 300 MB, where the figure allows 30 MB.

A second attempt removed that retention where it serves nobody: a copy asks its peers each second, and deletes the files that all of them have applied
(`TestAppliedFileIsKeptOnlyUntilEveryPeerHasAppliedIt`). The same holds for the files of a repair. A complete store that receives changes also sweeps from
64 MiB of obsolete records on, instead of 256 MiB (`TestSmallStoreSweepsWhileItReceivesChanges`). The machine reached only 12 MB/s of overwrites:

| Change | Peak use | Written by the node |
| --- | --- | --- |
| The shorter retention alone, one run | 828 MB | 1.1 GB |
| Both, two runs | 665 and 573 MB | 1.7 and 1.4 GB |

Both were kept. The peak is still up to twice the figure, and more while a replica is down. Staying within its tenth would mean rewriting the store
for each tenth that is overwritten, which contradicts the promise that bulk data is not amplified.
