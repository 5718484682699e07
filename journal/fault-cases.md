# Known faults of other systems, tested here

## The problem

Random fault tests find what their generator happens to reach. Other stores that move shards or ingest sorted files have
published the faults that reached their users, so each of 30 such reports became a directed test, or an argument that it
cannot arise here. The reports were read as excerpts, except case 13, and none was reproduced on the original system.

The tests in `internal/testing/scenario` run nine real processes each. They were written from the promises, by an author who had
not written the product. Clients read and write throughout, every answer is compared with a model, contended keys are checked
with Porcupine, and at the end every record is scanned and every replica is rescanned. A test fails if its fault did not fire.
Processes can only be killed, so power loss is left to the tests on Pebble's crashable file system, and orders of
messages that a process cannot be steered into are left to the [simulation](simulation.md).

Below, a test name without a package is in `internal/testing/scenario`.

## Cutover and catch-up

| # | What went wrong | Here |
| --- | --- | --- |
| 1 | [Dgraph](https://github.com/dgraph-io/dgraph/pull/4496): a group that had given a tablet away still answered reads, with nothing. | `TestNoReplicaServesHalfMovedPartition` reads all six replicas directly through two moves, with one source follower cut off. No test holds a read between its ownership check and its data access: `ReadLocally` repeats the check afterwards. |
| 2 | [Dgraph](https://github.com/dgraph-io/dgraph/issues/4538): half of the inserts into one very large value vanished during moves. | `TestRecordsAtTheLimitsAreMoved`: 16 MiB and empty values, 16 KiB keys, `00` and `ff` suffixes at chunk boundaries, four neighbouring partitions. |
| 3 | [Dgraph](https://github.com/dgraph-io/dgraph/pull/7862): data that moved back was hidden by the first move's deletion. | Each move has its own store. `TestMoveBackRestoresNoOldRecord` moves back while the first clean-up is pending; `catalog.TestLateReleaseSparesTheStoreOfAMoveBack`. |
| 4 | [Vitess](https://github.com/vitessio/vitess/pull/9453): a write admitted before the fence committed after it. | `TestWritesDuringFreezeAreAppliedOrRefused`: 32 writers without retries; each acknowledged key is present and each refused key absent. |
| 5 | [MongoDB](https://jira.mongodb.com/browse/SERVER-78414): a batch with no relevant change ended the catch-up. | The change index is per partition. `TestSingleChangesReachTheDestination` writes one key after four log retentions of a neighbour's writes. |
| 6 | [MongoDB](https://jira.mongodb.com/browse/SERVER-78050): the changed keys and their values came from different moments. | `partition.TestExportReadsOneSnapshot` writes between the snapshot and the export. `TestSingleChangesReachTheDestination` changes keys once, during the copy. |
| 7 | [Vitess](https://github.com/vitessio/vitess/issues/17326), [MongoDB](https://jira.mongodb.org/browse/SERVER-62282): a failure in the switch left it half done. | `TestCutoverSurvivesOneFailedNode` (24 cases), `simulation.TestOneNodeFailsAtEachCutoverStep` (360), `simulation.TestDestinationLearnsTheCommitFromAnySourceReplica`, `catalog.TestAbortUnfreezesAndExcludesTheCommit`. |
| 8 | [MongoDB](https://jira.mongodb.com/browse/SERVER-62245): recovery crashed on finding more than one unfinished migration. | `TestMovesInEveryStateSurviveRestartOfAllNodes`: copying, paused, ready, completed with a kept source, and aborted but not delivered. None of them is frozen; case 7 has that. |
| 9 | [ScyllaDB](https://github.com/scylladb/scylladb/pull/15847): requests of a failed attempt took effect later. | `TestResumedStaleMoverHasNoEffect`; `simulation.TestCallsOfEndedMovesHaveNoEffect` repeats every call of three ended moves. |
| 10 | [ScyllaDB](https://github.com/scylladb/scylladb/pull/20788): a deletion arrived before its data and was compacted away. | `partition.TestChunkOlderThanSkippedChangesIsRejected`, `partition.TestPowerLossDuringCleanUp`, `TestMoveBackRestoresNoOldRecord`. |

## Exactly-once ingest

| # | What went wrong | Here |
| --- | --- | --- |
| 11 | [TiKV](https://github.com/tikv/tikv/issues/9496): a repeated ingest panicked on the file that the first had consumed. | `partition.TestDuplicateChunkOpensNoFileAndRestoresNothing`, `simulation.TestLeaderChangeWithFullWindow` (prefixes 0 to 8), `TestLeaderKillResendsAtMostOneWindow`. |
| 12 | [CockroachDB](https://github.com/cockroachdb/cockroach/pull/39064): copies of one proposal were judged differently, depending on the apply batch. | A transfer command is never batched with another entry. `partition.TestTransferMatchesModel` repeats and reorders chunks within and across commands; `partition.TestWritesMatchModelInAnyBatching`. |
| 13 | [etcd](https://github.com/etcd-io/etcd/blob/300a3b51164d339f1f3d51e389c6567a67b3d0a8/Documentation/postmortems/v3.5-data-inconsistency.md): the applied index was saved without its data, and the consistency check passed when it could not run. | `partition.TestPowerLossDuringMove`, `TestVerifyNamesTheUncheckedReplica`. |
| 14 | [CockroachDB](https://github.com/cockroachdb/cockroach/issues/36679): replay inferred "already ingested" from a link count. | The applied index is in the ingest, and no link count decides a replay. `partition.TestPowerLossDuringMove` replays from every point of an ingest and of a later compaction. |
| 15 | [etcd raft](https://github.com/etcd-io/etcd/pull/10063): the log returned one entry more than raft expected, and entries were skipped. | `raftlog.TestLogMatchesMemoryStorage`. Raft restarts from the catalog's snapshot, so its applied index is never past the stored commit index; a store that is ahead skips entries (`partition.TestAppliedIndexesAreRefused`). |

## Staged files and disk

| # | What went wrong | Here |
| --- | --- | --- |
| 16 | [CockroachDB](https://github.com/cockroachdb/cockroach/issues/113135): a file was unlinked before the state that no longer needed it was durable. | `partition.TestPowerLossDuringMove`, in its collection and truncation phases. It restarts one replica without peers, so no file can be fetched. |
| 17 | [CockroachDB](https://github.com/cockroachdb/cockroach/issues/114411): files were synced and their directories were not. | `staging.TestPowerLossAtEveryFileOperation`, `simulation.TestCompletedMoveSurvivesTheLossOfAMinority`, `TestAcknowledgedMoveSurvivesLossOfSourceAndOneReplica`. |
| 18 | [TiKV](https://github.com/tikv/tikv/issues/10438): a lagging follower collected a file, and panicked when the ingest arrived. | `TestMissingAndCorruptStagedFilesAreFetchedAgain` deletes, truncates and corrupts files on a follower that is cut off from its log; `staging.TestCollectAppliesRetentionRules`. |
| 19 | [TiKV](https://github.com/tikv/tikv/issues/14763), [CockroachDB](https://github.com/cockroachdb/cockroach/issues/18077): abandoned or idle staged files filled disks. | `TestCancelledMovesLeaveNoFiles` cancels six moves, each with another node down; `TestTwoGroupsSwapPartitions` ends with empty staging areas. |
| 20 | [CockroachDB](https://github.com/cockroachdb/cockroach/issues/35178): a full disk was fatal, and [a later sync hid a failed one](https://github.com/cockroachdb/cockroach/pull/37102). | `TestMoveThatDoesNotFitIsRefused`, `TestMovePausesBeforeDiskFills`, `TestFailedStagingSyncIsRetried`, `TestFailedLogSyncStopsTheReplica`, `control.TestStartMoveAccountsForPendingReservations`. |
| 21 | [Pebble](https://github.com/cockroachdb/pebble/issues/2740): an excise removes keys from open snapshots. | Cannot arise: nothing excises. A partition is removed as a whole store, after its open views have closed. |

## Lagging followers and stuck moves

| # | What went wrong | Here |
| --- | --- | --- |
| 22 | [YugabyteDB](https://github.com/yugabyte/yugabyte-db/issues/1485), [CockroachDB](https://github.com/cockroachdb/cockroach/issues/8639): the log was truncated during a snapshot, which then started over. | `TestFollowerReceivesOnlyWhatItMissed`, `TestFollowerIsRepairedDuringMove`, `simulation.TestFollowerMisses500Gigabytes`. See [follower-repair.md](follower-repair.md). |
| 23 | [YugabyteDB](https://github.com/yugabyte/yugabyte-db/issues/31877), [CockroachDB](https://github.com/cockroachdb/cockroach/issues/76295): a stuck follower made the log grow without limit. | `TestStalledFollowerBlocksNoMoveAndPinsNoLog` (a disk of 8 B/s), `simulation.TestMoveAbortsBelowTheChangeIndexFloor`. |
| 24 | [CockroachDB](https://github.com/cockroachdb/cockroach/issues/73376): queues counted messages, and each message held a whole file. | Files are not in Raft messages, and receivers pull them. `transfer.TestExportsWaitForBudgetInPriorityOrder`, `transport.TestWindowBoundsSenderAndCloseEndsIt`. Cases 22 and 23 check RSS. |
| 25 | [Dgraph](https://github.com/dgraph-io/dgraph/issues/9783): a move hit a fixed deadline and restarted from nothing. | `simulation.TestTwoTerabyteMove`, `TestMoveCompletesThroughRepeatedLeaderKills`. |
| 26 | [CockroachDB](https://github.com/cockroachdb/cockroach/issues/68539): ownership went to a replica that could not serve yet. | `TestCutoverWaitsForLeaderThatLacksThePartition` elects the replica that has the log and no files; `simulation.TestNoFreezeWhileWritesOutrunTheMove`. |

## Foreground latency and reads

| # | What went wrong | Here |
| --- | --- | --- |
| 27 | [CockroachDB](https://github.com/cockroachdb/cockroach/issues/20279), [Pebble](https://github.com/cockroachdb/pebble/pull/2724): large syncs and bursts of deletions stalled small writes. | The mechanisms: `partition.TestFlushWritesBackEachBlock`, `staging.TestOnlyLastLinkRemovalIsPaced`, `pacing.TestRateApproachesCapacityWithinLatencyLimit` (on a modelled disk). No test asserts a real latency; `bulkmover bench` measures it, through the copy and the clean-up but not through an abort. |
| 28 | [Pebble](https://github.com/cockroachdb/pebble/issues/25), [CockroachDB](https://github.com/cockroachdb/cockroach/issues/80607): ingests forced flushes of foreground data and flooded L0. | An incoming partition shares no memtable or level with another. `partition.TestManyChunksAreNeitherRewrittenNorLeftInL0`. |
| 29 | [etcd](https://github.com/etcd-io/etcd/issues/20418): old heartbeat replies confirmed a newer read, because a retry reused its context. | Each read round has a new ID and is never retried, and raft v3.7.0 has the library's fix. `TestDeposedLeaderGivesNoStaleRead` does not replay old replies. |
| 30 | [etcd](https://github.com/etcd-io/etcd/issues/7331), [TiKV](https://github.com/tikv/tikv/issues/964): a new leader read before its first commit; a paused leader trusted its lease. | There are no leases. `TestNewLeaderServesTheLastWriteOfTheOldOne`; `TestDeposedLeaderGivesNoStaleRead` wakes the old leader after an election and after a whole move. |

## Rules that came from counterexamples

A model of the protocol, or an experiment with Pebble, failed without each of these.

| Rule | Tests |
| --- | --- |
| The catalog refuses a start at or below the highest move ID that it has seen. | `catalog.TestStartAtOrBelowTheHighestIDIsRefused`, `simulation.TestCallsOfEndedMovesHaveNoEffect` |
| No ingest is a flushable, every batch and ingest writes the state key, and ingests take hard links. | `partition.TestIngestIsDurableAndOrderedAfterEarlierBatches`, `partition.TestIngestKeepsStagedFile`, `partition.TestPowerLossDuringMove` |
| An export reads one snapshot, and only ranges that the exporter covers. | `partition.TestExportReadsOneSnapshot`, `partition.TestExportRequiresCoverage`, `simulation.TestRepairCopiesOnlyWhatItsPeersCover` |
| A change batch starts at or above the floor, and ends at or below its snapshot. | `partition.TestChangeIndexIsTrimmedAndRefusesIndexesBelowItsFloor`, `partition.TestChangeBatchPastItsSnapshotIsRejected` |
| Digests are compared only once the changes have reached the newest export. | `partition.TestCheckpointBehindExportIndexIsNotComparable`, `simulation.TestDigestsAreComparedOnlyAtTheNewestExport` |
| Overlapping files cannot share an ingest. | The rule is for a reused file and its overlay, and no file is reused. Overlapping chunks in one command are refused: `partition.TestTransferMatchesModel`. |
| A cutover attempt is the log index of its `Freeze`. | `catalog.TestAttemptIsTheIndexOfItsFreeze`, `simulation.TestCommitAppliesOnlyAtItsAttempt` |
| A repair ends on one peer snapshot at or above its newest export, adopts that state and raises its floor. | `partition.TestRepairCannotFinishBehindItsData`, `partition.TestRepairAdoptsPeerStateAndRaisesFloor`, `simulation.TestRepairFinishesOnlyAtItsNewestSnapshot` |

## What the directed tests found

No test saw a wrong answer or a lost write. Six faults cost availability or resources:

| Fault | Fix |
| --- | --- |
| A destination follower on a hung disk still answered, so the cutover waited for it forever. A dead one did not delay it. | After 10 s without progress it counts as down, if the leader and a majority are current. |
| A leader on a hung disk kept sending heartbeats, and its group applied nothing. A review of the replica found it too. | It hands over after two election timeouts (`TestLeaderWithStalledDiskHandsOver`). |
| On two busy cores a move aborted without any fault. A burst had taken the log to three retentions, one replica was waiting for a file, and the others had not flushed yet. | A move is given up only if no majority has a current copy, flushed or not, for 1 s (`replica.TestOnlyPersistentLackOfCopiesAbandonsMove`). |
| Log, staging and RSS each rose above their intended bound in a repair. | Three fixes, in [follower-repair.md](follower-repair.md). |

Tests that were wrong:

- On two oversubscribed cores, `TestLeaderKillResendsAtMostOneWindow` counted 10 to 11 chunks too many. The counters include
  change batches above 256 KiB, which a slow run accumulates. An instrumented run showed 98 chunks with and without the kill,
  and one such batch. The test now writes 60-byte records, so that batches stay in the log. Its limit is unchanged.
- On a busy machine the same test once saw no two downloads at once, so its kill never fired. It now fills the window at a point of its choice.
- The repair test assumed that three log retentions of writes truncate the log at once. It now waits for the truncation.
- Deleting only a follower's store did not make it lag: it replayed its log from its staged files.
- The fault injector did not count a sync that was already running when its delay was set. It does now.
- `TestNoReplicaServesHalfMovedPartition` waited for the source's release with a helper that fails at once on an ended move, so it
  passed only if the release preceded its first poll. It now polls the same condition with the ordinary step timeout.

A model that wrote none of the first five corrections reviewed them, and the change to `truncated_index`. The two changes to
`TestLeaderKillResendsAtMostOneWindow` keep its limit and its check that the kill precedes the end of the copy, and a chunk is limited by its
file size, so the limit is still eight chunks. The copy shrank to 64 chunks, of which the quarter before the kill still exceeds a window. Both
versions require two concurrent downloads, not a full window. The wait for the truncation only adds a condition. The case with a deleted store
was corrected before its first commit, so there is no earlier version to compare. Two changes were weaker, and are restored.
`TestLeaderWithStalledDiskHandsOver` had replaced its count of delayed syncs by a change of leader, which any election satisfies; it now checks both.
`replica.TestReplicaFollowsPeerTruncation` rightly lets a lagging replica follow a peer, but nothing tested the premise, which
`replica.TestRestoredSnapshotIsNotReportedAsTruncation` now does. The edits to `control/fault_test.go` only follow a renamed constant and a
reworded message. The reviewer wrote the last correction above, which has had no second review.

## Failures on an overloaded machine

Five tests failed at load averages of 60 to 150. The causes come from reading the code: none of the failures was reproduced. One was the wrong test
above, and one the abort without a fault.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `node remove` of the control leader: "not a member of any group" | The client resent a call that had succeeded. `ReplaceNode` and `UpdateMove` could refuse their repetitions too, and a repeated transfer to any node moved the leadership twice. | The control group stores what a request ID referred to (`control.TestGroupChangesAreRepeatableAtTheNextLeader`). A completed move accepts the update that released it. |
| `leader transfer` refused for 10 s during a move | Probably: the target had to be current in the incoming store too, but a move runs at a majority's speed, so the slowest replica can lag until the cutover. | It needs only the partitions that its group owns. |
| A log of 19.0 MB, with a cap of 8.4 MB and 8 MiB of writes in flight | The leader ignored the writes in progress, and refilled its log before its follower had truncated. A step truncated to one checkpoint only, and only after its flush. | Both count towards the cap, and a step truncates as far as it can, before and after the flush. |

Peak log of `TestStalledFollowerBlocksNoMoveAndPinsNoLog` on four shared cores and a RAM disk: 10.6 to 13.7 MB before (8 runs), 9.2 to 14.5 MB with
the writes in progress and the longer step (5 runs), and 7.4 to 8.5 MB with the follower's log as well (10 runs). Only the fastest follower counts, so that a
slow minority blocks no write. A replica that appends but cannot flush its stores needs its own rule (upstream-assumptions.md).

## The tests can fail

One edit at a time, in a copy of the tree:

| Broken rule | Failure |
| --- | --- |
| Reads skip ReadIndex | `TestDeposedLeaderGivesNoStaleRead`: the old value |
| The freeze is checked only at admission | `TestWritesDuringFreezeAreAppliedOrRefused`: an acknowledged key is missing |
| Witnesses are ignored | `TestNodeWithLostStateFormsNoMajority`: the old value |
| A failed log sync is ignored | `TestFailedLogSyncStopsTheReplica`: the node keeps running |
| Transfers ignore the disk margin | `TestMovePausesBeforeDiskFills`: the move completes |
| SIGTERM does not hand over | `TestRollingRestartHandsOverLeadership`: no successor |
| A repair always copies in full | `TestFollowerReceivesOnlyWhatItMissed`: 1.255 times the missed bytes |

## Write gaps

The longest time without an acknowledged write, with one write every 10 ms. The failed node stays out until the move has
completed. Every sync takes 20 ms more, which makes the steps observable. The range of three runs in milliseconds,
on a 32-core machine with a load average above 60:

| Node | Fault | Frozen | Prepared | Committed |
| --- | --- | --- | --- | --- |
| Source leader | killed | 409 to 590 | 467 to 599 | 103 to 147 |
| Source leader | paused | 443 to 631 | 455 to 506 | 100 to 158 |
| Source follower | killed | 99 to 124 | 99 to 115 | 104 to 167 |
| Source follower | paused | 95 to 106 | 122 to 157 | 117 to 176 |
| Destination leader | killed | 511 to 562 | 438 to 806 | 511 to 647 |
| Destination leader | paused | 552 to 738 | 584 to 686 | 471 to 640 |
| Destination follower | killed | 105 to 121 | 107 to 117 | 123 to 164 |
| Destination follower | paused | 94 to 115 | 97 to 140 | 115 to 164 |

With all nine nodes and the test on two cores that other work also used, gaps reached 2.9 s.
The tests assert recovery and log the gaps. On an idle machine, this also asserts the bound:

```sh
go test ./internal/testing/scenario -count=1 -v -max-write-gap=2s
```

The correction of `TestNoReplicaServesHalfMovedPartition` had a second review, also by a model: it waits for the same condition with the
same timeout, and only no longer fails because the move has ended, which the preceding step requires.
