# Bug notes: moves

Each note describes the code of its time. Comments refer to a note by its heading.

## abort-goes-to-replaced-nodes

**A source sends an abort only to replaced nodes.**

Found by a model-run test of the store.

**Symptom.** A move was cancelled while its source was down, and every node of the destination was replaced. `group remove` of the
source was then refused permanently, because it had not delivered the abort.

**Cause.** Only a running move received the new addresses of its destination.

**Fix.** The control group sends them with a pending abort, and when a removal finds an undelivered one.

**Test.** `TestSourceOfAnAbortedMoveLearnsTheDestinationsNewNodes`.

**Cost.** None.

## announced-node-prevents-source-handover

**An announced node prevented the handover of a source leader.**

Found by a model-run test of the store.

**Symptom.** One destination node was down, and its replacement was announced but had not started. A source leader without links to the
destination then kept its leadership, and the move waited for a majority that its followers could reach.

**Cause.** The probe counted every address of the destination, so two of three voters were two of four.

**Fix.** The leader and its followers count the voters that the newest answer lists, with one function. The probe returns the verdict instead of a count.

**Test.** `mover.TestOnlyVotersCountTowardsAReachableMajority`.

**Cost.** None.

## blocked-kept-copy

**A cancelled reverse move left the kept copy blocked.**

**Found by** a model-run test of moves.

**Symptom.** All three replicas lagged for as long as the copy was kept, and the group could not replace a disk.

**Cause.** Each waited for a committed file that none had. Only the mover ends that state, and it had stopped.

**Fix.** The leader releases a kept copy that has waited a minute for one file, once the destination has read the partition back.

**Tests.** `TestKeptCopyThatLacksAFileIsReleased`.

**Cost.** A later move back copies the whole partition.

## blocked-leader-port-stalls-move

**A move waits for a destination leader whose library port is blocked.**

Found by a model-run test of the store. It is open, and no fix was attempted.

**Symptom.** In `examples/embedded`, a move made no progress for 45 s while the library's port of the destination's leader was blocked and its Raft port worked.
It completed once the port was open again.

**Cause.** The mover asks a follower to take over from a leader that it cannot reach. Only the leader can hand over, so the follower forwards that request, to the same blocked port.
Raft sees a healthy leader, and elects no other. A `bulkmover` node has one port for both.

**A possible fix.** The leader's resolver calls the source every 5 s. The answer could say that the mover cannot reach that leader, which would then hand over. That changes the peer protocol.

**Test.** `simulation.TestKnownIssueMoveWaitsForADestinationLeaderThatReceivesNoCall`.

## compressible-records-exclude-receiver

**Compressible records made a move leave a healthy replica behind.**

Found by a model-run test of the store.

**Symptom.** With records that compress 10:1, a replica with two thirds of its peers' speed got a third of the files from the
move, and fetched the rest.

**Cause.** Its lag in logical bytes was compared with two windows of file bytes, which was 3 or 4 such chunks of a window of 16.

**Fix.** The limit is the logical size of the latest 32 committed chunks, each counted as at least 32 MiB.

**Test.** `mover.TestReceiverLagCountsChunksAtAnyCompression`.

**Cost.** Such a move runs at the speed of that replica, as one of incompressible records does.

## copy-from-fenced-node

**Moves and repairs copied from a fenced node.**

**Found by** model-run tests of the control group and of the consensus layer.

**Symptom.** A move completed with the abandoned history of a fenced source node, and the good copies were deleted. A repair and a range restore
copied that history too.

**Cause.** A fenced node answered calls about its stores, and the highest applied index counted as the newest. The cutover took the digest of the
final batch's exporter for the source's.

**Fix.** The peer service answers only while `Replica.Run` runs. A diverged node runs for a moment before it is fenced, so the caller also checks each
report and export against its own catalog. A cutover commits only the digest of the leader's own frozen copy.

**Tests.** `TestOnlyARunningReplicaAnswersPeers`, `TestPeerStoreFromAnotherHistoryIsRejected`,
`mover.TestCutoverCommitsOnlyTheDigestOfTheLeadersOwnCopy`.

**Cost.** A repair cannot pass its own node's log, or use a node that is not admitted. A cutover makes one more local call, beside its final batch,
and needs a usable copy on the source's leader.

## creation-replaces-incoming-move

**A creation could replace the store of a committed move.**

**Found by** a model's review of the library; it was not run with separate processes.

**Symptom.** By the code, a `CreatePartition` at the destination between the commit and the activation deleted that copy, and the source then released
its own.

**Cause.** The catalog takes a newer ID as proof that the move has ended. Only the node's directory ensures that.

**Fix.** `CreatePartition.preserves_incoming` rejects the command instead. It is a field so that existing logs replay unchanged.

**Tests.** `catalog.TestCreationDoesNotReplaceAMoveThatMayHaveCommitted`.

**Cost.** A host must set the field.

## cut-source-leader-blocks-move

**A source leader without links to the destination blocked its moves.**

Found by a model-run test of the store.

**Symptom.** The move reported "waiting for a majority" of a healthy group until an operator transferred the source's leadership.

**Cause.** The mover runs on the source's leader and must reach a majority of the destination itself. It could replace only the
destination's leader.

**Fix.** While it reaches no majority, the mover asks its followers every 5 s how many destination nodes answer them, and hands
the leadership to one that reaches a majority twice in a row. A handover after a timeout alone was rejected: each new mover
forgets the backoff, so the leadership would rotate for as long as the destination is down.

**Test.** `simulation.TestSourceLeaderThatReachesNoMajorityOfTheDestinationIsReplaced` and
`TestSourceLeaderStaysWhileTheDestinationIsDown`.

**Cost.** One handover, after about 10 s. If no source node reaches the destinations of both of its moves, they take turns at that
interval.

## fenced-source-activates-destination

**A fenced source node activated the destination.**

**Found by** a model-run test of the control group.

**Symptom.** After the source was restored to a state before a move's commit, its third node returned. Both groups then acknowledged writes.

**Cause.** The destination takes any source replica's decision as final, and that node answered from its abandoned log.

**Fix.** A replica that does not confirm its leadership reports a move only while it runs, and only once its catalog has been current. A node that was
merely paused across the restore still answers, so `group accept-restore` also revokes the move at its destination. Asking only the leader was
rejected: it would add an election to a cutover whose leader fails.

**Tests.** `TestOnlyARunningReplicaAnswersPeers`.

**Cost.** A restarted source node reports no decision until its group has a leader.

## kept-copy-deleted-early

**A reverse move deleted the kept copy before its read-back.**

A simulation seed flagged this, and the oracle was loosened. A model-run review then reproduced it: with one destination node down, a reverse move fell back to a full copy
and was cancelled, and the source had no copy left.

**Cause.** The full copy replaced the kept store. A group near its log limit also released a kept store that a reverse move had changed.

**Fix.** The full copy gets a second store. The log limit releases a kept store only after the mover has recorded the read-back in the catalog. The oracle is strict again.
Using the kept store only after the read-back would also be safe, but every reversal in the first 13 hours of 2 TB would copy in full.

Two faults of an extended `keep_source_ms` were fixed with it. A `ReleaseSource` that was already in flight still applied; it now names the revision that it saw. And a model-run test
of repairs found that the destination's change index kept the old deadline; the mover now repeats `Activate` with the new one.

**Tests.** `TestFullCopyOfAReverseMoveLeavesTheKeptCopy`, `TestOnlyStoresOfAnotherOwnerCanBeAbandoned`, `TestReleaseIsRejectedAfterAnExtension`, `TestExtendedRetentionReachesTheDestination`.

**Cost.** A full reverse copy needs space for both copies. If no majority can apply the kept store's commands, the source group's log can reach its limit and refuse writes until the read-back ends.

## lagging-leader-discards-copy

**A lagging destination leader discarded the only complete copy.**

Found by a model-run test of the core. After the source was rebuilt, a destination node that was still fetching chunks became the leader, and its group deleted two complete copies.

**Cause.** The resolver deletes an incomplete copy whose source has no record of the move. It judged that by its own store, which had commands left to apply.

**Fix.** A copy counts as incomplete only if the catalog is current and the store has applied its last command.

**Test.** `TestLaggingCopyDoesNotCountAsIncomplete`. **Cost.** An incomplete copy that no leader can finish applying stays until the partition is dropped.

## leader-change-repeats-sixteen-chunks

**A leader change exported 16 chunks again.**

Found by a model-run review of the changes to tests.

**Symptom.** The first release promised at most 8 repeated chunks for each leader change. The window then grew to 16, and the documents and tests followed it.

**Cause.** One limit counted two kinds of chunk. A committed one stays in the window until its slowest receiver has it, and no mover exports it again. Only the
uncommitted ones are lost with their mover.

**Fix.** At most 8 chunks are uncommitted, within the window of 16.

**An earlier attempt** lowered the whole window to 8. A move then kept 0.58 of its rate beside a slow follower, because that follower's committed chunks filled the window.
With the two limits, the same nine simulated cases keep 0.79 or more, as they did with one limit of 16.

**Tests.** `simulation.TestLeaderChangeExportsAtMostEightChunksAgain` counted 16 before. The simulation's audit, its bound on staging and
`TestLeaderChangeWithFullWindow` are back at 8. `TestLeaderKillResendsAtMostOneWindow` now also requires a replica that received at most 8 chunks more; ten runs had at most 2.0.
Its limit for the other replicas stays 16, because a new mover also ends a lagging replica's downloads of committed chunks.

**Cost.** About 13% of the rate of a move without traffic. These moves of 900 MB on `reference` alternated in pairs, with nine nodes on four cores and a load average of 64 to 149:

| Uncommitted chunks | MB/s | Median |
| --- | --- | --- |
| 16 | 144, 125, 133, 128, 101, 97 | 126 |
| 8 | 121, 110, 107, 113, 93, 110 | 110 |

The simulation fell from 255 to 245 MB/s. The machine was too busy for a comparison under traffic, where pacing sets the rate.
[On separate machines](../bulk-transport.md), a window of 8 had 177 MB/s, and one of 16 copied at about 205.

## limited-move-holds-export-memory

**A move with a low rate limit stalled another move of its group.**

Found by a model-run test of the store.

**Symptom.** On nodes with 1 GiB, a move of 20 MB took 126 s beside one that had `--max-rate 200KB/s` and a backlog.

**Cause.** The limited move kept four batches of 8 MiB in its exporters' memory until their downloads ended, and the other move's
batch waited for that memory.

**Fix.** Under a rate limit a batch has the bytes of one second, at least 1 MiB, and none starts while the held ones need 4 s or
more. An export that still waits, as behind one large value, moves to another exporter after 6 s.

**Test.** `simulation.TestLimitedMoveHoldsLittleExportMemory`.

**Cost.** More and smaller batches below 8 MiB/s. The cutover's batch is not limited.

## member-does-not-forward

**With package member, one cut link blocked a move.**

Found by a model-run test of the library.

### How it showed

While the source's leader could not reach the destination's, a move of one key stayed in its copy for 60 s.

### Cause

The mover asks a follower to forward its request for another leader. Package member neither sent nor honored that.

### Fix

A member sends a call's `UnreachableLeaderID`, and a follower of that node forwards the call once.

### Test

`TestFollowerForwardsACallOnlyToTheLeaderThatItsSenderCannotReach` in move/member.

### Cost

None.

## move-exceeds-latency-limit

**A default move raises p99 more than twofold (partly fixed).**

Found by a model-run test of the store.

**Symptom.** With nine nodes on one quiet machine of 32 cores, a default `reference` move of 3 GB raised the destination's p99 about threefold.

**Causes and fixes.** Execution traces, and a log of the slow requests in each half second, showed these:

| Cause | Fix | Test |
| --- | --- | --- |
| The controller compared typical windows, and rare stalls set the p99. | A second limit holds the share of slow requests at 0.6%. | `pacing.TestRateYieldsToRareStalls` |
| A move began at 128 MiB/s, before any comparison. | Under traffic it begins at 24 MiB/s. | `pacing.TestShortMoveKeepsTheLatencyLimit` |
| After the last chunk, every replica applied the backlog with 16 workers. Up to 43% of the requests of that half second were slow. | One worker with pauses, doubled only while it does not keep up | `partition.TestChangeBatchesUseTheFewestWorkersThatKeepUp` |
| Warming paid only for its bytes, and so ran in bursts on four processors. | A move's step pays for 128 KiB, and half of the processors stay free. | `warming.TestStepPacerChargesAFullStepForEachScatteredBlock` |
| Calls that create a descriptor held their processors for 21 to 34 ms. I inferred that the kernel was growing its table. | A node grows the table at its start. | `resources.TestDescriptorTableIsPreallocated` |
| On a slow disk, a sync waited behind a write of 256 KiB (in the model only). | A write holds 3 ms of the limit. | `pacing.TestSlowDiskKeepsTheLatencyLimit` |

**Attempt: a lower target and a lower starting rate.** Runs of `bench --profile reference --size 3GB --other-size 300MB --warmup 8s
--baseline 10s`, in turn, on commit e159aaf:

| Target, starting rate | MB/s | Destination ratio | Source ratio |
| --- | --- | --- | --- |
| 1.55, 128 MiB/s (the default) | 159, 165 | 4.34, 3.63 | 5.19, 1.16 |
| 1.35, 64 MiB/s | 84, 79 | 1.74, 4.43 | 1.08, 5.15 |
| 1.22, 64 MiB/s | 82, 73 | 1.99, 1.45 | 1.11, 1.09 |

The two runs with a source ratio over 5 had seconds in which writes alone stalled, probably on the shared disk.

It was not kept. With 1.35 the rate was still rising when the move ended, so the gain belongs to short moves only. In the model, a
target of 1.2 uses 10 to 23% of a disk of 1 to 2 GB/s at a ratio of 1.01, and the real runs with 1.22 were still at the limit.

**Steps.** `reference` moves of 3 GB on a machine that ran nothing else, with baselines of 6 s. Ratios are the destination's reads / writes. Each step
includes the kept ones before it. Tracing adds a stall of 10 ms in every second or two. From the fourth row on, the scan after the move was skipped.

| Variant | MB/s | Ratios | Kept |
| --- | --- | --- | --- |
| No change, traced | 171 | 3.40 / 2.60 | |
| A fixed limit of 90 MB/s | 62 | 1.98 / 1.66 | No |
| Eight processors instead of the profile's four, traced and not | 159, 173 | 1.60 / 1.99, 1.55 / 1.78 | No: it changes the machine |
| All fixes but the change workers, with slow at 1.7 times the p99 | 117, 104 | 1.79 / 3.91, 2.07 / 2.15 | Yes |
| One warming worker and fewer workers before the last chunk; the second traced | 128, 103 | 1.91 / 1.80, 2.42 / 2.36 | No |
| A patched runtime whose writes and syncs release their processor; the second with the row above | 123, 107 | 1.62 / 1.75, 1.79 / 2.66 | No |
| The fewest change workers, without pauses; the second with one warming worker | 127, 119 | 1.48 / 1.49, 1.48 / 1.52 | Yes |
| Slow at 1.5 times; the third with one warming worker | 125, 113, 47 | 1.50 / 1.38, 1.22 / 1.22, 1.42 / 4.16 | 1.6 |
| The same with a jump of traffic; with 1 GB; with 1 GB on `slow` | 110, 33, 37 | 1.57 / 1.49, 1.13 / 1.04, 2.27 / 1.43 | `slow` led to the pauses |

The result had these destination ratios, with MB/s in parentheses. One series of five with all checks exceeded the 12 minutes that I had allowed, and left no report.

| Case | Runs |
| --- | --- |
| 3 GB | 1.54 (123), 4.85 (116), 4.27 (92), 1.68 (93), 1.60 (116) |
| A jump of traffic | 1.17 (97), 1.69 (52), 1.75 (82) |
| 1 GB with 6% steal time; twice on `slow` | 2.58 (24); 0.89 (44), 1.74 (26) |
| A ring of four; an overloaded source | 1.00 (36); 2.27 (25) |

**Cost.** A move of 3 GB runs at 92 to 123 MB/s instead of about 165, mostly because it needs 8 s to reach its rate. Stalls with another cause now slow a move until
the pauses have shown them too, at worst to 16 MiB/s. Repairs, and the warming before a handover, start slowly as well. Four small catch-ups and
repairs took 8 to 12 s instead of 4 to 8, and one of them, under hot keys, received 141 MB instead of 92.

**The stalls of the disk.** With the device's counters logged, ten more moves of 3 GB had write ratios of 1.46 (114), **3.65** (48), 1.64 (113),
1.32 (118), 1.50 (115), 1.70 (125), 1.48 (119), **3.57** (110), **3.31** (110) and **4.17** (92). In each miss, the device's mean write took 3 ms instead of
0.2 for one or two seconds, which began 19 to 21 s into the move. It did not in 280 s of the same traffic without a move. So the move causes the stall;
I infer that the machine's host begins to write back its cache. The group's limit reacts only after a second.

**A backoff after slow log syncs.** Each node pauses its bulk writes after two consecutive syncs of over three times the median and 2 ms,
for ten times their duration. After a burst of 2 s, such pauses take a bounded share of the time. The series did not alternate with those above.

| Share | Conditions | Write ratios (MB/s) |
| --- | --- | --- |
| 1/16 | Three moves after each load, with up to 7% steal time | 1.93 (43), **4.04** (43), 1.34 (39), 1.57 (58), 1.55 (34), 1.71 (64), 1.44 (93), 1.67 (43), **2.45** (78) |
| 1/16 | 1 GB | 0.88 (66), 1.31 (69), 1.28 (68) |
| 1/32 | As the ten above | 1.54 (114), 1.39 (67), 1.29 (125), 1.62 (114), 1.63 (114) |

In the last row, three runs had slow writes at second 19, but only 7 to 11% of that second's instead of about 80%. In the two misses of the first row, syncs
stayed slow through the pause. With 1/16, `TestLatencyFromAnotherCauseCostsAtMostATenthOfTheRate` fails. A modelled disk that has a tenth of its throughput
for 1.2 s gave 4.3 without the backoff, and 1.25 to 2.69 with it, mostly 1.5; that varies too much for a test.
The share of 1/32 was kept. Its tests are `pacing.TestTwoSlowSyncsPauseBulkWritesOnlyUnderTraffic` and `TestSlowSyncsPauseBulkWritesForABoundedShareOfTheTime`.
Slow syncs with another cause cost a move or a repair up to 2 s, and 3% of its time.

Without the backoff, a jump of traffic had 1.26 (86), 1.27 (100) and 1.42 (105), and `slow` had 1.93 (38), 1.65 (28) and **2.06** (33).

**An overloaded source.** Five moves had ratios of 8.18 (22), 3.85 (24; the only one with a backoff), 5.27 (22), 6.73 (22) and 3.35 (20). In the whole seconds
before the cutover, the last three had 1.15, 1.00 and 1.28. In the two seconds after each move, 69 to 99% of the destination's reads were slow.
The partition's traffic, 120% of what a group can serve, overloads the destination as it did the
source. No pacing of the move can prevent that. It needs a fair share of reads for each partition, which [came later](../fair-shares.md).

**The benchmark's longer runs.** `partition verify` took 71 s of a run of 184 s. It is paced, and now reads each replica twice: its records, and then its files.

**Against the second release.** These runs alternated with commit bfa0e97 on a machine that ran nothing else, and included the scans. The figures are the worse
destination ratio, with MB/s in parentheses.

| Case | bfa0e97 | Fixed | Its commit |
| --- | --- | --- | --- |
| 3 GB | 3.34 (161), 3.48 (168), 3.20 (165), 3.32 (167), 2.71 (163) | 1.56 (128), 1.59 (120), 1.29 (98), 1.42 (113), 1.25 (115) | 381b4d9 |
| A jump of traffic | 3.39 (153), 4.48 (148), 2.51 (151) | 1.20 (96), 1.39 (98), 1.41 (80) | 531bfaf |
| `slow` | 7.76 (68), 9.46 (63), 27.75 (53) | 1.84 (37), 1.65 (34), 1.75 (35) | a430dd1 |
| Eight moves, the worst | 4.24 (28), 17.60 (16), 5.78 (29) | **2.26** (18), **2.22** (18), 1.68 (10) | a430dd1 |

All fixes together thus cost the move of 3 GB 30% of its median rate. A destination replica wrote 1.03 to 1.07 bytes per stored byte, against 1.02 to 1.09.
The eight moves missed only for writes, also with under 1% steal time; the cause was not examined.

Runs that did not alternate, on d9392d6 with the backoff: a jump had 1.26 (88), 1.32 (106) and 1.30 (101), `slow` had 1.89 (33), 1.84 (28) and 1.77 (22), and
eight moves had 1.91 (22) and **5.14** (4). Without the backoff, eight moves had 1.68 (22), 1.23 (16) and 1.55 (15).

**Still open.** [docs/performance.md](../../docs/performance.md#a-move-on-one-machine) has the latest runs.

- Syncs that stay slow for a second whatever the move does then. `pacing.TestKnownIssueSuddenDiskStallExceedsLatencyLimit` shows it.
- The overloaded source, whose test is in `readlimit`.
- One of nine moves on `slow` (2.06 for reads), and three of eight runs of eight moves. They need a quiet machine, and have no test.
- Separate machines were not measured again.

## nil-result-storage

**A write position crashed the destination of a move.**

**Found by** a model-run test of the library.

**Symptom.** Every destination node panicked at each start.

**Cause.** `MergeResults` used the nil `ResultStorage` of a host that keeps no write results. A write with an ID would have done the same.

**Fix.** Without a storage, nothing is evicted and a write's ID is ignored.

**Tests.** `storemachine.TestHostWithoutResultStorageAppliesPositionsAndIDs`.

**Cost.** None.

## only-chunk-stalls

**A hung exporter stalled a partition of one chunk.**

Found by a model-run test of the store.

**Symptom.** With table reads of 5 s on one source follower, a move of 10 MB had copied nothing after 45 s.

**Cause.** A chunk was late only in comparison with a delivered one, and there was none.

**Fix.** An exporter that has the only slow items loses one after 6 s, if under a quarter of its export or download is done,
another exporter is not known to be as slow, and the rate limit does not explain the time. Each attempt multiplies the time
allowed on that exporter by about 5, so an item that is slow everywhere completes. The latest error names the node.

**Test.** `simulation.TestOnlyChunkLeavesAFaultyExporter`. `TestOnlyChunkReachesSlowReceivers` bounds the cost. It first failed
because the simulator dropped the progress of a download that followed a cancelled one of the same file.

**Cost.** If the receivers are the cause, the attempts are wasted: 70 s for a simulated chunk that takes 335 s.

## outrun-move-never-ends

**A move that its writes outran never ended.**

Found by a model-run test of the store.

**Symptom.** Under overwrites that were faster than the destination's disks, a move of 400 MB had sent 2 GB after 120 s and was
still in `catching_up`.

**Cause.** Batches omit rewritten keys, so the backlog levels off below the size of the change index, whose overflow was the only
end.

**Fix.** A backlog is judged in periods of at least a minute in which the changes sent reach the partition's size. Unless a period
lowers the lag by a quarter, the move aborts and names both rates. Waiting has then cost as much as a new copy, so 2 TB outlast a
burst of hours. A move with a manual cutover, or a `--max-rate` below the write rate, keeps waiting. Throttling the writers would
complete the move, but the move is what must yield.

**Attempts.** Two versions passed the simulation and did not end on real processes. The first began a new period whenever the
backlog ended, and a move stayed between 60 and 1,100 writes behind with batches too slow for a cutover. The second compared each
period's last lag with its peak, and took the variation of a level backlog for a gain. Periods after the first now compare their
mean lags.

That did not end either. The logs showed that the overloaded source changed its leader every 13 to 47 s, and each new mover began at
the first period, which may also explain the earlier runs. The mover now leaves its period in the memory of the source's replicas.

**Test.** `mover.TestCatchUpEndsOnlyWithoutGain`, `simulation.TestMoveThatCannotCatchUpAborts`,
`TestLargeMoveOutlastsABurstOfWrites` and `TestMoveWithAManualCutoverWaitsForFewerWrites`.

**Cost.** A small move aborts in a burst of over a minute that it used to outlast, and must be started again. One that first gains
takes several periods to end.

**A slow gain.** A backlog that shrank by less than a quarter in a period also aborted its move. Each written byte is sent at most once, so the move now
continues while the period's mean write rate is below 95% of its sending rate (`mover.TestMoveThatGainsSlowlyDoesNotAbort`).

**Still open.** The original case expects an end within 120 s, and its move is still catching up then: the copy and two periods take
longer. `simulation.TestKnownIssueNarrowlyOutrunMoveTakesMinutesToEnd` shows it. In that simulation, under 30 MB/s of writes, moves at
20, 24 and 27 MB/s aborted after 140, 197 and 195 s, and one at 29 MB/s completed after 110 s. A shorter period would risk aborting
such a move.

A trace of the original case, on four cores, supports that. Its lag fell from 5,100 writes at 27 s to 1,600 at 118 s and 180 at 145 s, and rose
to 3,000 by 200 s, when the trace ended. A rule that ends it within 120 s must abort a move that has removed two thirds of its backlog, so the periods are unchanged.

**Shorter periods were tried, and not kept.** After the first minute, each period of 20 s had to lower the lag by 9%, which is the same pace. Each cell has six
simulated seeds under 30 MB/s of writes. A stall cuts the destination's rate to a quarter for 2 to 8 s, every 5 to 40 s.

| The destination receives at | Periods of 60 s | Periods of 20 s |
| --- | --- | --- |
| 24 MB/s | 6 abort, after 196 to 197 s | 6 abort, after 96 to 117 s |
| 27 MB/s | 6 abort, after 195 s | 6 abort, after 95 to 115 s |
| 29 MB/s | 3 complete, after 104 to 135 s | None completes |
| 31 MB/s with stalls | 3 complete, after 62 to 132 s | 2 complete |
| 31, 33 and 35 MB/s; 33 and 35 with stalls | All complete | All complete |

That passes the known issue's test, and aborts four moves that would have completed. It would not pass the original case either. In another trace of it,
the lag fell from 4,400 writes at 24 s to 590 at 114 s, when the move sent at 16.3 MB/s under 15.4 MB/s of writes. It then stayed near 1,200, and the move aborted with both rates at 203 s.
Nothing at 120 s told that move from one that was about to complete. Only slowing the writers would end it sooner.

**The abort is gone.** All of that tuning existed because a wrong verdict discarded a complete copy. The move now keeps its copy and reports `cannot catch up` after 10 s of backlog at a write rate above 90% of its sending rate. A wrong
verdict is then only a message, so the periods of lag, and the state that passed between leaders, are deleted. The cost is that such a move holds its slot and keeps sending until an operator acts, the writes fall or its change index overflows.
`mover.TestOutrunIsReportedOnlyForALastingBacklogAtAComparableWriteRate` and `simulation/outrun_test.go` replace the tests above.

## paused-move-keeps-sending

**A paused move kept sending its window.**

Found by a model-run test of the store.

**Symptom.** From 3 s to 18 s after `move pause`, each destination node received 31 MB, while the status had a rate of 0.

**Cause.** A pause only started nothing new, and up to 16 chunks were in flight.

**Fix.** A pause ends each export and download that a majority does not have yet. A paused move that has to send changes says so
in `limited_by`.

**Test.** `simulation.TestPauseEndsTheDownloadsInProgress`.

**Cost.** The partial downloads, at most one window, are repeated after the resume, and the copied bytes fall by their size.

## slow-exporter-link-stalls-catch-up

**One exporter's slow link kept a move or a repair from ending.**

Found by a model-run test of the store.

**Symptom.** With 6 MB/s of writes, and a link of 500 kB/s or none from one source follower to the destination, a move stayed in
`catching_up`. A repair with such a link from one peer did not end either.

**Cause.** A follower's change batch was measured only to the end of its export, so its link never counted, and only chunks were
given up as late.

**Fix.** Every batch is measured until a majority has staged it, and a failed download counts as slow. A late batch is exported
again elsewhere, by the rule in moves.md#only-chunk-stalls. The old measurement existed so that paced downloads would not shift a
backlog to the source's leader. The leader's expected time now includes the download time that both followers have, up to 3 s.

**Test.** `simulation.TestCatchUpAvoidsAFollowerWithAFaultyLink` and `TestRepairAvoidsAPeerWithASlowLink`.

**Cost.** Finding the slow link takes about 6 s. While batches take over 4 s from both followers, the leader exports some of them.

## small-writes-abort-catch-up

**Small writes aborted a move that was catching up.**

**Found by** a model-run test of moves. It was a regression of the rule that aborts a move which its writes outrun.

**Symptom.** A reverse move with a backlog of large deletions, a limit of 200 kB/s and 10 small puts per second aborted after 67 s with "cannot catch
up", although it sent 181 kB/s and the partition was written at 148 B/s.

**Cause.** The rule measures the lag in log entries. That number rose while the backlog's bytes fell.

**Fix.** The abort also requires a write rate of at least a quarter of the sending rate. The margin allows for the different ways in which the two
rates are measured; it was chosen, not tuned.

**Test.** `TestRisingLagAbortsAMoveOnlyAtAComparableWriteRate` fails without the fix. The original case completed in 97 s, in one run.

**Limit.** Above that quarter, the rule still counts entries, so it can abort a move that gains slowly or whose entries differ in size.

Such a move [no longer aborts](moves.md#outrun-move-never-ends), and that entry names the test that replaces these.

## small-writes-outrun-limited-move

**Small writes outran a move with a rate limit.**

Found by a model-run test of the store.

**Symptom.** Under 1,500 writes of 24 bytes per second, a move limited to 1.25 times the write rate had not ended after 4 to 6
minutes, in 4 of 4 runs.

**Cause.** The limit was charged with a change batch's file, which also holds about 22 bytes for the result of each write. The
write rate, and the dry run's estimate, count only keys and values. The move was therefore slower than the writes, and took itself for faster.

**Fix.** A batch counts with its keys and values, for the limit and for the sending rate that decides an abort. The original case
then completed after 60 s. Adding the results to the write rate instead would only have named the cause, and left the move waiting.

**Test.** `simulation.TestMoveCompletesUnderSmallWritesJustBelowItsRateLimit` failed before.

**Cost.** The bytes on the network can exceed `--max-rate` by the results of the writes.

## staged-batch-expires

**A staged change batch expired while it waited for its turn.**

Found by a model-run test of the store.

**Symptom.** A move with `--max-rate 140KB/s`, one value of 16 MB and one of 265 kB aborted after 3 minutes with "a staged file is
lost". Nothing had failed.

**Cause.** The small batch was staged at once, and could be proposed only after the large one. Each receiver deleted it as unused
after 60 s, and the session still counted it as held.

**Fix.** The session repeats `StageFile` every 15 s for an item that it has not submitted, which renews the retention. A receiver
counts as a holder only for 30 s after its latest confirmation. Both times derive from the retention, and repairs share the code.
Exporting such a batch again was rejected, because it repeats the download every 30 s on a link that is already slow.

**Test.** `simulation.TestStagedBatchOutlastsASlowPredecessor`.

**Cost.** One small call per waiting file and receiver every 15 s.

## wrong-rate-estimates-abort-move

**Wrong estimates of two rates aborted a move that was gaining.**

A model-run test of the store gave the lead: an abort message named half of the true sending rate. Unit tests confirmed it.

**Symptom.** A move that gained slowly on its writes aborted with "cannot catch up".

**Causes.** The sending rate counted only applied batches, and under a low rate limit one batch takes half of a period. Also, a new
mover continues its predecessor's period, and could judge it by one sample of the write rate, taken in the burst after the election.

**Fix.** Batches in flight count as sent, and a mover observes the writes for 10 s before it aborts.

**Tests.** `mover.TestBatchInFlightCountsTowardsTheSendingRate` and `TestBurstAfterALeaderChangeDoesNotAbortAMoveThatGains` failed before.

**Cost.** A move that is narrowly outrun aborts later, and not while its source changes its leader more often than every 10 s.

Such a move [no longer aborts](moves.md#outrun-move-never-ends), and that entry names the test that replaces these.
