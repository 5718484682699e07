# Bug notes: disk space

Each note describes the code of its time. Comments refer to a note by its heading.

## burst-leaves-log-without-spare-space

**After a burst of writes, a full disk ended the node.**

Found by a model-run test of the store.

**Symptom.** On a busy machine, a follower that was restarted on a full disk exited with `write the Raft log: no space left on
device`. `scenario.TestFollowerWithFullDiskRestartsAndStaysUp` failed once in that way.

**Cause.** A burst that outran the zero fill got an empty segment of 8 MiB. That counted as spare space, but had no blocks, so the
next vote or metadata record needed free space.

**Fix.** Such a segment is allocated when it is created.

**Test.** `raftlog.TestSegmentThatABurstAddsIsAllocatedInFull`.

**Cost.** One `fallocate` and one 4 KiB write for each such segment; not measured.

## compactions-amplify-small-move

**Compactions rewrote a small partition during its move.**

Found by a model-run test of the store.

**Symptom.** A destination wrote 2.9 times the size of a 16 MB partition, of which a tenth was overwritten during the copy.

**Cause.** Below 256 MiB a store has no level between level 0 and the bottom one. Each compaction of the change batches therefore
rewrote every chunk so far.

**Fix.** While a store lacks a key range, its base level is limited to half of its size. Pebble then adds a level, which takes the
changes.

**Test.** `TestCompactionsDoNotAmplifyAMoveUnderWrites` measured 2.90 before. It now measures 1.24 at the end of the copy, and
1.33 once the deferred compactions have run. Its limit is 1.5.

**Cost.** A read of such a store can visit one more level. Overwrites of a large part of a partition still cause
[sweeps](disk-space.md#move-fills-disk), which rewrite it.

**Low disks.** The extra level first applied to them too, which showed when a reproduction no longer met the compaction that it
expects there. It keeps overwritten records, as a deferral does. So with under 4 GiB available a store gets none, and still rewrites its chunks.
`partition.TestKnownIssueCompactionsAmplifyAMoveOnALowDisk` shows that, with ratios of 3.8 to 6.4.

## full-follower-keeps-dropped-partition

**A full follower never learned of the drop that would free its disk.**

**Found by** a model-run test of repairs.

**Symptom.** Ordinary writes filled one follower's disk. After the partition was dropped or moved away, that follower kept it, and lagged for good.

**Cause.** A full follower appends no writes, and the entry that removes the store came after them.

**Fix.** Such a follower asks its leader which of its stores are gone, and deletes those at once. The leader answers from a linearizable read, and only if the follower's catalog is an
earlier state of its own. A snapshot would also have carried the news, but needs space itself and makes every other store lag.

**A second bug.** The first version replaced the deleted copy with an ordinary one, whose repair created an empty store at once, and the next answer deleted that again, every second.
The test passed only when a poll fell between the two. Now the replacement is lagging and opens nothing. It cannot be left out, because readers expect a copy of each store in the catalog.
Nor can it wait forever, because a forced recovery can discard the removal. So it resumes when the catalog has a new term or a snapshot. The test now checks that the store stays deleted.

**A third bug.** The early removal required a proven log. After a reboot, the proof needs the leader's entries, and so the space that only the removal frees. Dropping the condition was rejected:
during the log's replay the catalog is behind its stores, so the leader could confirm the catalog while a store holds later writes that the leader's history lacks. An unproven follower now
needs two prefixes, each confirmed by index and term: the store's data is within its catalog, and its catalog is within the leader's, which has committed the removal. That kept a store
that is damaged, has a superseded copy or records no term. So the follower first offers the end of its whole log: if the leader has applied that, any store may go, as it would on a proven
follower. All stores stay under a leader of the third release.

**Tests.** `TestFullFollowerDeletesADroppedPartition`, `TestRebootedFullFollowerDeletesADroppedPartition` and those in `move/discard_test.go`. **Cost.** One call a second while a follower is full.

## full-shared-disk-stops-control-group

**Client writes to a shared disk stopped the control group.**

Found by a model-run test of the store.

**Symptom.** Control and data nodes shared file systems, and clients wrote until they were refused. `status`, lookups and
`partition drop` then failed, so nothing could free the space. After a reboot, the data group waited for the control group and
served no read.

**Cause.** The control group's records had the same limit of 128 MiB as client writes, and a new leader writes one before it
serves.

**Fix.** Control nodes take writes down to 2 MiB of free space, and append down to 1 MiB. No limit at all would let a failed write
to the log end the process.

**Test.** `TestPartitionIsDroppedFromAFullDiskThatControlNodesShare`.

**Cost.** None.

**Later fix.** Under 2 MiB, one refused command or one election stopped lookups and the start of rebooted groups, because each load of the records began with a write. That
write only orders the load after a write of the same term whose outcome is unknown. Without such a write, its refusal is now ignored
(`TestControlGroupThatRefusesWritesStillAnswers`, `control.TestFullDisksPreventALoadOnlyWhileAWriteMayStillApply`).
A model-run test then showed that a move which ended restarted the session four times per second, and `status` failed. A session now lasts 5 s after such a refusal
(`control.TestMoveThatEndsOnFullDisksLeavesTheStatusAvailable`). Keeping it for good was rejected: several workers end at a failed write, and rely on the next load.

A model-run test found that lookups and `status` still failed while a queued move could start: `loadRecords` returned the refusal of the transaction that
admits it. The load now ignores that refusal (`control.TestAdmissibleMoveOnFullDisksPreventsNoLoad`).

**Open.** Under 2 MiB nothing is recorded, so no partition can be dropped (`TestKnownIssueControlGroupWithoutFreeSpaceDropsNothing`). The progress of the groups is
not stored either, as during an outage. By reading, no group's report can be recorded after the control group's own power loss. A drop that skips its record could be undone by a restore, or give
a name two owners. A reserved file that a node deletes when its disk is full was considered and not built: whatever has filled the disk can take that space too, and the
records of progress use it up otherwise.

## full-tmpfs-stops-node

**A full tmpfs keeps a node from starting.**

Found by a model-run test of the store.

**Symptom.** With no space in its runtime directory, a node exited at its start.

**Cause.** Creating the empty sync marker needs no space. Its first write does, and that failure counts as one of the log.

**Fix.** The marker is written when it is opened. If that fails, the node runs without one, as it does without a tmpfs.

**Test.** `TestOpenFailsIfTheMarkerCannotBeWritten`.

**Cost.** None.

## interrupted-compaction-keeps-disk-full

**An interrupted compaction keeps a disk full.**

Found by a model-run test of the store.

**Symptom.** A follower that was killed while a compaction had left under 32 MiB free applied nothing after its restart.

**Cause.** Tables that the manifest does not list were kept until the catalog was current, in case the manifest had lost records.
The catalog could not become current without their space. Under 1 MiB the store was not even opened.

**Fix.** They are removed at the open if every manifest is intact and as long as its copy, and no listed table is missing. Under 1
MiB, a read-only open finds them. A manifest or copy that a power loss has torn still makes them wait for the catalog.

A first version passed its test but not the reproduction: the creation of a marker file deleted the previous manifest's copy.

**Test.** `TestOpenRemovesTheOutputOfAnInterruptedCompaction`. `TestOpenWithDamagedManifestDeletesNoTable` covers the other side.

**Cost.** An open reads each manifest once more.

## large-append-ends-full-follower

**The largest batch ended a follower with little free space.**

Found by a model-run test of the store.

**Symptom.** A follower with 32.1 MiB free received a batch of 33 MiB as encoded, and exited with `no space left on device`.

**Cause.** It compared its latest measurement with 32 MiB, which is less than the largest message, and ignored what it had
accepted since.

**Fix.** The limit is 40 MiB, and accepted entries count against it until the next measurement.

**Test.** `replica.TestFollowerAcceptsNoMoreAppendsThanItsFreeSpace`.

**Cost.** A follower stops receiving data 8 MiB earlier.

## long-key-prefix-exceeds-disk-estimate

**Keys with a very long common prefix exceed the disk estimate (open).**

Found by a model-run test of the store.

**Symptom.** 4,000 keys with a common prefix of 16,000 random bytes took 195 MB at a move's destination, which had required 73 MB.
Reads took 60 ms. In another test, 40,000 such keys did not load in 70 s. Prefixes of 4,000 bytes passed.

**Cause.** An index entry holds the whole prefix, and is larger than an index block. Each data block then has its own index block
and an entry in the top-level index, which a read loads after a cache miss.

**Bounds.** It is no hang and no unbounded buffer. One store loaded 40,000 keys with a compressible prefix of that length at a
steady rate, in 15 s, and in 22 s with a cache of 32 MiB. Pebble counts the index towards a table's size, so the largest top-level
index had 8.3 MB.

**Options.** The estimate knows only the stored size, the logical size and the key count. With those it cannot tell index blocks
from overwritten records, or long keys from large values. Allowing for the worst case would triple it for ordinary values of 16
KiB, and refuse moves that fit. A fix needs the size of the indexes in every report of a partition, and is not built.

**Test.** `TestKnownIssueLongKeyPrefixExceedsRequiredDiskBytes`.

## move-fills-disk

**A move filled a disk with sent changes or obsolete records.**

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

## repair-waits-silently-for-space

**A repair on a disk below its margin deleted its copy, and waited without a reason.**

**Found by** a model-run test of file damage.

**Symptom.** With less than 512 MiB free, a full repair deleted the superseded store and then made no progress. The log did not say why.

**Cause.** The node refuses its own repair's downloads below that margin, and the transfer retries a failed download without logging it.

**Fix.** After a failed download, the repair asks the storage whether it has space, and logs the refusal once per attempt, as "the repair is
waiting". `TestRepairLogsItsWaitForDiskSpace` failed before the fix.

At first the deletion stayed, so that a large store that has filled its disk could be repaired without an operator. Now the superseded store
is [never deleted early](repair.md#full-repair-deletes-first) (`TestRepairOnAFullDiskKeepsTheOldStore`).

## staging-check-races-with-appends

**The check of free space for a transfer raced with appends.**

Found by the race detector, in the scenarios of CI.

**Symptom.** A node that was built with `-race` reported a data race, and exited.

**Cause.** To use a smaller margin for repairs, `CheckSpaceForStaging` copied the whole disk measurement, including the counter that appends update atomically.

**Fix.** It copies only the margin.

**Test.** The scenarios that `.ci/run` repeats with `-race`. **Cost.** None.

## sweep-never-ends

**The sweep of a small partition never ended.**

**Found by** a model-run test of the store, without any fault.

**How it showed.** After a burst of overwrites, an idle node used one core, and wrote 50 to 100 MB/s under a load of 50 small puts per
second. The store could not be closed or dropped.

**Cause.** A sweep ended only once its obsolete bytes were below a sixteenth of the live bytes. Write results and the overhead of tables
counted as obsolete, and no compaction removes them. The loop also relied on `Compact` to notice a cancelled context, which it does not
when it has no work.

**Fix.** A sweep also ends after a round that leaves little above the bottom level: a sixteenth of the live bytes, or 16 MiB. That
measures what another round could merge, whatever the estimate of live bytes misses. Each step checks the context.

**Test.** `TestSweepEndsAfterEveryRecordIsDeleted` hung before the fix.

**Cost.** None known.

## uncommitted-write-blocks-drop

**A write in flight blocked the drop that would free full disks.**

**Found by** a model-run test of disk faults.

**Symptom.** All three disks of a group filled within half a second, under writes. Nothing committed afterwards, not even `partition drop`.

**Cause.** The leader had accepted a write before it learned that its followers were full. They append no data, and every later entry waited behind that one. All three reported a
full disk, so none counted as a better leader.

**Fix.** A follower that has dropped an append for lack of space rejects its leader once that applies nothing for 1 s. If a majority does, it elects another, whose first entry replaces
the uncommitted writes. Letting followers append a few more bytes was rejected: it fails for large batches, and a failed write to the log ends the process.

This needs a majority without the leader. If one node is down as well, the operator must free 40 MiB on the follower.

**Test.** `scenario.TestUncommittedWriteBlocksNoDropOnFullDisks`. **Cost.** One election.

**Open.** `replica.TestKnownIssueUncommittedWriteBlocksADropOnFullDisksWhileANodeIsDown` shows the remaining case at the follower.
