# Review of changed tests

This is a model-labelled review, by a model that wrote none of the changes. It covers every existing test and simulator
audit that was changed or removed since commit 4000748, and asks whether each promise is checked as strictly as before.
Renames and changed signatures are not listed.

## Weaker, and restored

| Test | What was lost | Now |
| --- | --- | --- |
| `TestLeaderKillResendsAtMostOneWindow` | Its limit doubled with the window, to 16.8 chunks. Only 16 were copied before the kill, so a restart from nothing could pass. | It copies 32, and fails if that is under 1.5 windows. |
| The transport's file and window tests | The bound on a sender, its end after `Close`, its failure in mid-file, and a cutover without a dial | `bulk/download_test.go` |
| The transport's refusal tests | The refusal of a stream, and of a file request with another protocol version | `target_stream_test.go`, `bulk/download_test.go` |
| `TestOperatorControlsAndReversesMove` | An allowance of 0 is now right, but no test required a nonzero one. | `simulation/pause_allowance_test.go` |
| The pacing tests | Four of five seeds, the disk of 2,000 MB/s, and the jump of traffic | `pacing/latency_limit_test.go`, with one seed at 2,000 MB/s. All five passed there once. |

The restored jump failed: after a fall to a third of the capacity, the limit followed in 3 s, not 2. A device that
delivers much less counted as stalled for 30 ticks. That is now 15, so a stall of over 1.5 s also lowers the limit.

## Weaker, and [restored later](#the-loosened-checks-of-moves)

The pacing tests also dropped the disk of 30 MB/s, on which the model fails the limit of 2 on the p99 ratio:

| Disk, five seeds | Writes of 256 KiB (the current code) | Writes of 4 ms of the rate (tried only in the model) |
| --- | --- | --- |
| Queue, 30 MB/s | 3.1 to 3.3, at 32 to 40% of the capacity | 1.5, at 82% |
| Cap, 30 MB/s | 5.6 to 8.4, at 80% | 1.2 to 2.2, at 84% |
| Queue, 60 MB/s | 2.1, at 86% | 1.5, at 87% |
| Cap, 60 MB/s | 1.4 to 6.1, at 85% | 1.1 to 1.5, at 89% |

A sync waits behind a staging write, which takes 9 ms at 30 MB/s. The old model had no write size, so the released code
may have had the same fault. Smaller writes are not built: with two in progress, they could hold down the rate of a disk
whose writes take over 4 ms, and that needs a measurement.

## Looser numbers that follow the design

- The window is 16 chunks, not 8. The simulator still pins it with a constant of its own, and interrupts a full window.
  A crash can resend twice as much.
- Applied files stay for 20 s and 2 GiB, not 10 s and 512 MiB. The bound on staging rose from 1.25 to 4.5 GiB in the
  simulator, and from 1 to 3 GiB in the scenario. It still does not depend on the bytes moved. The scenario's default size
  cannot reach either bound, so the simulator's 500 GB and 2 TB are the real check.
- A store may hold 2 GiB of unapplied files, not 1. The test of that refusal now reads the limit from the code.

## As strict or stricter

| Test | Why |
| --- | --- |
| `TestStartMoveIsValidated`, `TestStartMoveAccountsForPendingReservations` | The estimate doubled, and the refusal is still checked at one byte. |
| `TestReadPlan`, `TestDecodeNamesTheCause`, `TestAddGroupChecksNodes` | The same refusals, for the next unknown version or with a new text |
| `TestRandomCommandsKeepTheInvariants` | More commands, and one more kind must be accepted. |
| `TestReverseMoveTakesOverTheKeptStore` | It checks the released command, and `kept_copy_test.go` the new one. |
| `TestFollowerMisses500Gigabytes` | It also waits for the repair. Its timeout and limits are the same. |
| `TestChangeBatchesDoNotPassAChunkInFlight` | The assertion holds on six seeds, not one. Only the proof that the case occurred is summed. |
| `checkStagedChangeBatch`, `TestIdleMemtablesAreFreedAboveTheLimit` | The same conditions. The second also forbids a reopen. |
| `TestDamagedStoreGivesErrorOrEarlierState`, `TestDamagedFileGivesExactCopyOrRepair` | A damaged range counts only if it is reported. Wrong content still fails, and scenarios check the restore. |
| `checkReplicas` | It waits for restores, then requires the same equality once. |
| `TestServerRefusesStreamsOverItsLimit` | `TestStreamsAndTheirMessagesAreBounded` has all of its steps. |
| `TestSparedExporterHasOneItemWhileTwoOthersAreUsable` | Its successor permits the leader no chunk. |
| The `Bulk/ReadFile` row of `access_test.go` | `TestSenderServesOnlyTheNodeRoleOfItsAuthority` checks every role, plaintext and another authority. |
| The client's two tests that a write is not resent | The write is now resent, and every attempt must have one ID. |
| The replica's tests of a successor | They moved to `succession_test.go` and package `leadership`. |
| The simulator's oracle | It also compares write results and versions. Only tests that inject a divergence exempt a store. |

## Second review, on `0b8014d`

This review is also model-labelled, by another model that wrote none of the changes. It covers the tests that changed
after the first review, and repeats some of its verdicts. "Mutant" means a build with the named check removed.

| Test | Verdict |
| --- | --- |
| `TestRepeatedWritesApplyOnce` | **Weaker, restored.** Without the added `duplicationProbability`, seed 0 repeats no write, so the network's duplicates had replaced the client's resends as proof of the case. `TestResentWritesApplyOnce` runs 20 seeds without duplicates. 19 resend an applied write, and each of those fails without deduplication. |
| `succession_test.go` | **Weaker, restored.** The replica's unit tests had lost the stalled log append and the choice of a current successor. Each has a test again, which fails on its mutant. |
| `TestExcessWritesStayInTheClientAndDelayNoOtherCall` | **Weaker, partly restored.** It now has one connection, while the default is four. `TestWriteLimitAppliesToAllConnectionsOfANode` checks the default with reservations, and fails on its mutant. No test sends the burst on four connections, where a delayed health check can give the writes of a `WithoutRetries` client an unknown outcome. |
| `TestLeaderKillResendsAtMostOneWindow` | **Looser by design, not restored.** Its limit is `transfer.WindowChunks`, now 16 instead of 8. It does detect a restart from nothing. One run resent 0 and 4.9 chunks. |
| `TestMoveAbortsIfDamageStopsEveryReplicaBeforeTheCutover` | The same assertions, but the source's leader is now pinned. A new leader restarts the minute before the abort, and this test no longer meets that case. |
| `TestReplicaThatDiffersAtTheCutoverIsRepaired` | As strict. The stopped replica must log the rejection, and that fails on its mutant. Both cases must end with equal replicas. |
| `TestMissingAndCorruptStagedFilesAreFetchedAgain` | As strict for each kind of damage: files have 65,400 bytes, so the limit needs five of the six. One subtest fetched 6 files. The other fetched 20, so there only the comparison of the replicas proves the repair. |
| `TestUnreceivedResultsOfAllStreamsAreBounded` | As strict. The new setting lets the streams reach the node's limit, and its mutant holds 403 MB against a limit of 268 MB. |
| `TestTableTruncatedWhileOpenStartsRepair` | As strict. Only the call that opens the table changed. |
| `TestEachServiceChecksTheCertificate` | As strict. Only `ControlWitness` on a data node may be unimplemented, and it must still deny the other roles. |
| The client's former `...IsNotResent` tests | As strict for the new promise: success, one ID, and exactly two attempts after a lost answer. `TestNoRefusalAfterAnUnknownAttemptIsDefinite` has the old assertions on the error. |

## Third review, from `e0ee648` to `0015b67`

This review is model-labelled, by a model that wrote none of the changes. It compared the tokens of every existing test, test helper and
simulator function. Most changes are renames.

| Test | Verdict |
| --- | --- |
| `TestReceiverIsSlowOnlyAtUnderHalfOfTheMajoritysSpeed` | **Weaker, restored.** Its successor checks the ratio of speeds, but the limit moved to the mover without a unit test. `straggler_test.go` has both cases, and fails with a limit of 1.5 or 3. |
| `checkTransferInvariant` | **Looser by design.** The simulator now builds real change batches, which omit rewritten keys, so such a key may hold any earlier value. Other keys are checked as before, and so is the cutover. |
| `checkRelease` | **Looser by design.** A majority suffices, but only if the group abandons a kept copy that a reverse move has changed. The product already did that, and docs/guarantees.md now says so. |
| `TestSlowExporterLosesItsChunks` | **Looser by design.** The slow exporter may get one new chunk, not none. The test gained a slow link and a lower bound on the time. |
| The simulator's `admitWrite` | It refuses writes at a limit, as a node does. That ended two failing seeds of 3,000. The bound on the log is unchanged. |
| `TestNoFreezeWhileWritesOutrunTheMove`, `TestMoveAbortsBelowTheChangeIndexFloor` | As strict. Each still requires its abort, under the conditions that now cause it. |
| `TestOperatorControlsAndReversesMove` | As strict. It failed in CI on `978262a`, when a load interval ended between its import and its dry run. It now waits for a bounded estimate, and requires the same figures. |
| `TestLookupOutlivesTheDialThatStartedIt` | As strict. Its own counter had a data race, and is now atomic. |
| `TestEachServiceChecksTheCertificate`, `TestHTTPPathsCheckTheCertificate` | As strict. Monitors may now read the status, and `CancelMove` keeps the case of a call for administrators. |
| `TestSourceLeaderExportsChunksOnlyWithoutTwoFollowers`, `TestRequestedOrFrozenLeaderStaysUnlessItIsFarSlower`, `TestEstimateMove` | As strict: exact counts for the new rule, or the same cases |
| `TestFollowerWaitsLongerForAnOverloadedLeader`, `TestLargeNodeCachesTheIndexOfTwoTerabytes`, `TestPageRefreshesInBrowser` | Stricter |

## A counter that included the move

`TestScrubFindsAndRestoresDamageInColdData` failed under load, with up to 1.1 MB "to replace one table". In 72 samples every restore
fetched one table. The rest had been fetched before the damage, by a replica that fell behind in the move. That happened to 10 of 96
replicas on commit bfa0e97, and to 15 of 96 after the safety fixes. `requirePartialRepairs` now counts from the damage, with the same limit.

## The loosened checks of moves

This section is by the model that made the changes.

| Check | Now |
| --- | --- |
| Pacing on disks of 30 and 60 MB/s; five seeds at 2,000 MB/s; a run of 90 s; a reaction within 30 s | Restored, and they pass. |
| 95% of a link | Still 90%. One case delivers 94%, and no promise depends on it. |
| `checkTransferInvariant` | A key that a batch can omit must keep its value from before that transfer. |
| `TestSlowExporterLosesItsChunks` | Restored: the slow exporter gets no new chunk. |
| `checkRelease` | It already required every replica again. |
| `admitWrite` | Unchanged. Both of its refusals model limits that a node has. |
| A window of 8 chunks | Tried. A move then kept 0.58 of its rate beside a slow follower, where `TestMoveKeepsItsRateAroundOneSlowFollower` requires 0.75. It stays 16, but [only 8 may be uncommitted](bugs/moves.md#leader-change-repeats-sixteen-chunks). |
| Amplification of 1.5 under writes | Eight real moves of 2 or 3 GB had 1.03 to 1.24. A store of 16 MB with a change batch after each of 40 chunks had 2.6 to 2.9, and up to 7 without deferred compactions: see [the fix](bugs/disk-space.md#compactions-amplify-small-move). |

[The limit on slow requests](bugs/moves.md#move-exceeds-latency-limit) changed three model tests, and no limit on latency:

- `TestRateApproachesTheDisksCapacityWithinTheLatencyLimit` requires 70% of the capacity instead of 84%. It measures 73 to 86%, with the slow start.
- With rare stalls from another cause, `TestLatencyFromAnotherCauseCostsAtMostATenthOfTheRate` skips the first 90 s, in which one seed kept 69% of its rate.
- The model of rare stalls lasted for 6 MB of every 200, which is 3% of the time at any rate. Its stall now lasts 25 ms, as it did at the former rate.

## Review of `de1e6cf` and `a430dd1`

This is a model-labelled review, by a model that wrote neither. `checkMoveAmplification` is as strict as before. Its numerator only rises and its
denominator is constant, so it ends early only when it has already failed. `a430dd1` changes no test, and compares the same values.

`TestCompactionsDoNotAmplifyAMoveUnderWrites` measured 1.32 to 1.41 in 60 runs, four at a time on two cores of a busy machine.

## Tests of code that existed only for earlier programs

The client no longer works with nodes of the first two releases, so three tests of that fallback went with it: `TestWriteToAnEarlierReleaseIsNotResent`,
`TestLaterWriteToAnEarlierReleaseIsNotResent` and `TestCreateAndDropAreNotRepeatedWithoutASequenceNumber`. Such a node now fails the call before any write is sent.
`TestFirstBatchesCarryAFenceFromAfterTheWritersCreation` required a second fence, which only a writer of the second release made necessary. It is now
`TestFirstBatchesCarryTheFenceOfTheWritersCreation`.

`TestKnownIssueNewClientJoinsTheClusterThatReusesAllOfItsEndpoints` became `TestPlaintextClientBeyondLoopbackNeedsAClusterID`.

## Repair from an outdated copy

`TestKnownIssueOutdatedCopySuppliesNoRepair` became `TestOutdatedCopyAndLogsRestoreLostStores`. `TestLearnerWithTheOnlyStoreIsNotRemoved` shared its
set-up, in which the voters now get stores by themselves. It therefore also truncates their logs past the learner's store. Its check is unchanged.

The example's group token replaced its comparison of entry times, so the four tests of that comparison went with it. The two expected failures
`TestKnownIssueUpgradedLog…` became `TestLogWithoutAGroupTokenNeedsTheOperator` and `TestPeerWithoutAGroupTokenIsNotCounted`, and the third became
`TestGroupWithALaggingMemberIsUpgradedAtOnce`. `TestDirectoryOfAnEarlierReleaseJoinsOnlyItsOwnGroup` keeps its checks, and sets the tokens.
`TestMembersAgreeOnAnIdentityOnlyWithinOneGroup` draws stored identities instead of entry times.
`TestPeerOfTheEarlierReleaseRaisesTheVoteFloor` went with the estimated floor: such a peer now counts as absent. Three tests that build a log by hand give it an
identity, and the follower of `TestLeaderKeepsReplicatingAfterRejectedAppends` reports one.

## Copied disks, and the assumption about disks

Four expected failures were deleted, because each builds two histories that no node can tell apart, so no fix could end it. docs/guarantees.md states the assumption instead.

- `TestKnownIssueRollbackOfEveryDiskAcrossARebootIsServed` and `TestKnownIssueRollbackOfWritesThatNoOtherGroupHasSeenIsServed`. Their case with file copies is [fixed](copied-and-reverted-disks.md), and is now `TestMajorityOfFileCopiesWaitsUntilAccepted`.
- `control.TestKnownIssueUnavailableGroupThatEveryOtherDiskPredatesIsUnknown`. The tests of that group's return remain.
- The example's `TestKnownIssueMajorityOfRestoredMachineImagesIsServed`.

A node now detects a file copy, which would have hidden the other evidence that the old-disk scenarios test. So `backUpGroup`, `backUpDisk` and the simulated power cut
call `faultinject.ConvertToDiskImage`, and their nodes see what they saw before. No check changed. `fault-test` does not count the new `log/origin` among the log files that it damages.

## A rebuild needs a command

An emptied group [waits for `group rebuild`](group-rebuild.md). These tests now run it after they start the empty nodes, and check the same as before:
`TestDisksFromBeforeRebuildAreFenced`, `TestDestinationDeletesItsCopyAfterTheSourceIsRebuilt`, `TestCompleteCopyOutlastsRebuildOfItsSource`,
`TestGroupIsRebuiltAfterEmptyNodesHaveRunBesideItsSurvivor`, `TestGroupIsRebuiltAfterEmptyNodesHaveAdoptedARestore`, `TestRecoveriesUnderMovesMixNoHistories`
and the test in deploymenttest/lost_quorum_test.go.

## The record check and the check of a write's inputs

[record-check.md](record-check.md) and [write-input-check.md](write-input-check.md) have the designs.

| Test | Change | Reason |
| --- | --- | --- |
| `TestKnownIssueWrongReplicaAnswersUntilDigestsAreCompared` | Deleted | No fix could end it, and it is now the assumption about memory. `TestDivergentLeaderIsRepairedUnderWrites` checks the comparison. |
| `TestKnownIssueWriteThatNeedsDamagedResultsStopsItsStore` | Now `TestWriteThatNeedsDamagedResultsFailsItsCheck` | Such a write is refused before it is proposed. The test requires `ErrRangeDamaged`. |
| `TestKnownIssueLostBlockPreventsTheReconstructionOfAnother` | Now `TestReconstructionIsRefusedBesideALostBlock` | It needs a block that no replica has, which is outside the promise. The test requires `errNoMatchingCandidates`. |
| `TestKnownIssueKeptCopyCannotEvictDamagedWriteResults` | Deleted | It also needs a block that no replica has. |
| `TestKnownIssueControlGroupWithoutFreeSpaceDropsNothing` | Requires the specific error | Another failure would have hidden a fix. |
| `TestExportContinuesPastAWriteToABlockDamagedInEveryReplica`, `TestOldDiskRejoinsWhileItsPeersWaitForItsBlock`, `TestReplicaThatAwaitsARepairSuppliesTheBlockThatStopsItsPeers` | The damage follows the write, which is a `Put` | The leader refuses a write that follows the damage. The replay of the log now stops the replicas at the same block, and the assertions are unchanged. |
| `TestBlockDamagedInEveryReplicaIsRestoredFromTheSource`, `TestReplicasWithDifferentDamagedBlocksRestoreEachOther` | Only comments | Their writes no longer stop a leader, which refuses them until it has restored the block. |
| `TestScrubResumesAfterPowerLoss` | Subtracts the record check's bytes from both passes | Its limit on the tables is unchanged. `TestRecordCheckResumesAfterPowerLoss` has one for the records. |

## Parallel test packages

No assertion or limit changed; see [parallel-tests.md](parallel-tests.md). The two tests of a slow leader ran before the other scenarios, and now run after all tests that hold a slot.
The scenarios keep their files on tmpfs, except in the step that limits the write gap. Eight tests of `pacing`, which use a virtual clock, are parallel. `TestMovesUnderRandomFaults` must fire ten more kinds of fault.

## Quarantine instead of deletion

This section is by the model that made the changes. A forced recovery [keeps the copies](ownership-reconciler.md) that it used to delete.

| Test | Now |
| --- | --- |
| `TestRestoredGroupIsFencedUntilAccepted`, `TestOtherGroupOfAMoveExposesARollbackThatTheControlGroupMissed`, `TestSequenceOfRestoresMixesNoHistories` | They run `partition discard-copy`, and then require the same number of stores. |
| `TestAcceptedSourceGivesUpAPartitionWhoseCommitItHasLost` | It waits for the quarantine instead of the deletion. The source still may never serve. |
| `TestCommitThatAppliesAfterTheRestoreOfItsDestinationIsReverted`, `TestSourceCopyIsReleasedAfterARestoredDestinationHasForgottenTheLaterMove`, `requireRestorePending` | Each runs a whole round of the reconciler where it called one rule. The assertions are the same. |

## Review of the changes for snapshots, outdated copies, the record check, write inputs and earlier programs

This is a model-labelled review, by a model that wrote none of them.

| Change | Verdict |
| --- | --- |
| The three deleted tests of the client's fallbacks | Weaker: nothing checked that such a node receives no write. `TestNodeOfAnEarlierReleaseReceivesNoWrite` now does. |
| `TestBlockDamagedInEveryReplicaIsRestoredFromTheSource`, `TestReplicasWithDifferentDamagedBlocksRestoreEachOther` | Weaker: their writes no longer stop every replica. `TestStoppedReplicasRestoreABlockFromTheSource` and `TestReplicasThatStopAtDifferentWritesRestoreEachOther` restore that case. |
| The three tests that now use `damageRecordAfterWrite` | As strict. The write still stops the replicas. |
| `TestFirstBatchesCarryTheFenceOfTheWritersCreation` | As strict for present writers: an `AdvanceFence` without a hold always makes a new fence, and only shared fences are adopted. |
| `batchHoldingProxy`, which now forwards `GetWritePosition` | No check changed. |
| `TestLearnerWithTheOnlyStoreIsNotRemoved`, `TestScrubResumesAfterPowerLoss` | As strict. |
| The example's tests of group identity | As strict for the token. The deleted ones tested deleted code. |
| `TestKnownIssueKeptCopyCannotEvictDamagedWriteResults`, deleted | The behavior remains. It needs a block that no replica has, which is outside the promise. |
| The other expected failures that were replaced or deleted | Each is now a regression test, or the assumption about memory. |

With its fix disabled, a test failed for each of these: the export's snapshot, the outdated exporter, the record check, the check of a write's inputs, the cluster ID,
the directory mode, and the group token.

## The `fast` profile

Two tests of validation, in `faultinject` and `benchmark`, used `fast` as the name of an unknown profile. They now use `rapid`, and check the same.

## Review of the changes for sequence numbers, rebuilds, copied disks, quarantine, the cluster version and parallel tests

This is a model-labelled review, by a model that wrote none of them.

| Change | Verdict |
| --- | --- |
| The two control tests that run a whole round of the reconciler | As strict. Each fails once its rule is removed from package `ownership`. |
| `requireRestorePending`, and the two tests that moved to `logprogress` | As strict. |
| The fake groups of package `control` start at cluster version 5 | Version 4 is now covered by half of the reconciler's seeds and by scenarios. One run of the recovery tests at version 4 passed, except that of `discard-copy`, which needs 5. |
| The tests that run `group rebuild` or `partition discard-copy`, and the wait for a quarantine | As strict. |
| `backUpGroup`, `backUpDisk` and the power cut make images | As strict, and necessary. |
| The `old disk` fault of `fault-test` | Weaker: it still restored a file copy, whose detection could hide a failure of the sync marker. It now restores an image. The fault across a reboot keeps the copy. |
| `TestDataOfEarlierReleaseOpensAndCompletes` finalizes before its reverse move | Weaker: nothing reversed a move at version 4. The two earlier fixtures now reverse first. |
| The four deleted expected failures about disks | They checked no promise. |
| `testslot` | No limit changed, and no test is skipped. The scenarios' files are on tmpfs, so their syncs are faster; lost syncs are injected, and did not depend on the disk. |
| `TestKnownIssueControlGroupWithoutFreeSpaceDropsNothing` | Stricter. |

Two tests had each failed once:

- `TestAcceptedSourceGivesUpAPartitionWhoseCommitItHasLost` is not flaky. It fails at the parent of `ac735fc`, where its fake groups already quarantined the copy and it still waited for a deletion. It has since passed 510 runs, most of them 24 at a time on four cores.
- `TestRecoveryFromALostMajority` failed 6 of 25 runs. It deletes a node's stores and expects `node export` to refuse, but a log that is not yet truncated replaces them. It now waits for the truncation, and its checks are unchanged.

The reviewer changed these, after a poll stopped [accepting an unknown incarnation](group-rebuild.md). `TestOnlyRecordedVotersCanRebuildGroup`, `TestRevokedMoveThatARebuiltDestinationActivatesIsCompleted` and
`TestRolledBackSourceWaitsWhileItsOnlyWitnessIsDown` request the rebuild; the first also requires a refusal before that. `TestControlGroupWithoutItsVolumesDeniesNoPartition` and
`TestEmptyRecordsDenyAndCreateNothingBesideAnEarlierCluster` now give the empty data group no sync marker.

## Routing, low disks and outrun moves

| Test | Change, and why |
| --- | --- |
| `TestChangeBatchesUseTheFewestWorkersThatKeepUp` | Workers are chosen for each batch, so it checks that choice instead of periods. |
| `TestFollowersForwardPartOfTheFilesAndTheLeaderNone` | Now `TestEachChunkLeavesTheSourceOnceAndTheLeaderForwardsNone`, with exact counts. |
| `TestFollowerThatIsBehindForwardsNothing` | It allows the first file on two links instead of one, because a forwarder now serves both other receivers. |
| `TestOutdatedCopyOfAnArrivingStoreLetsItsMoveEnd` | It waits for a chunk instead of one byte. In three seeds an inline batch of 100 bytes ended the wait, and no file was lost. |
| `TestMoveAbortsBelowTheChangeIndexFloor`, `TestPauseHasAnAllowanceOnlyWhileTheDestinationCannotReceive`, `TestMovePausesBeforeDiskFills` | Two disks are low instead of one, which no longer stops a move. |
| The tests that expected an outrun move to abort | They require the report, 3 minutes without an end or a freeze, and a commit without a restart. The oracle no longer accepts that abort. Five unit tests of the abort became one of the report. |
| `TestQueueProperties` | Its model includes the reserved slots. |
| Two expected failures, on a low disk and on a narrowly outrun move | They are regression tests. |

## The example's dependency on the library

`TestMovesAreASeparateAddition` refused every package of the library in the plain store. The check for copied files is now written once, in `move/origin`, so the test
permits exactly that package. It still fails for any other, also one that `move/origin` would import.

## Fair shares

| Test | Change |
| --- | --- |
| `readlimit.TestKnownIssueReadsOfAnOverloadedPartitionDelayTheOtherPartitions` | Now the regression test `TestReadsOfAnOverloadedPartitionDoNotDelayTheOtherPartitions`. It also runs at 500% of the slots, and permits no refusal. |
| The other tests of `readlimit` | They name a partition and release a slot. No check changed. |
| `TestLoadDividesCPUTimeByRequestCount` | Now `TestLoadDividesCPUTimeByMeasuredTime`, because that division was replaced. |
| Four tests of `fairshare`, during its design | The recovery from other latency gets 30 s instead of 20. A neighbor that starts during an overload is measured after 0.5 s, and one beside two overloads after both onsets. A jump from no traffic to half of the node may have 200 refusals. |
| The same four, with windows | All are strict again: 20 s, both measurements from the neighbor's first call, and no refusal. The first two relaxations had hidden the rate limit's late start and slow rise. |
| `TestOnsetOfAnOverloadDelaysTheNeighborBriefly` | 30 ms instead of 60. |
| `TestWaitingBytesOfAPartitionAreBounded`, `TestOneSlowWriteDoesNotBlockLaterBatches`, `TestLimitAndShareEndAfterTheOverload`, `TestLimitEndsWithoutSuccessfulCalls` | They set or read a rate limit, and now check the same of a window. The third allows 2 s instead of 6. |
| `TestOverloadedPartitionIsHeldToItsShareBeforeAndAfterItsMove` | It reads the renamed metric. No check changed. |
| `fault-test` | Half of its reads go to followers, and each partition has a second recorder, for conditional batches. |
| `partition`'s model test | A seventh of its writes have several conditions. |

## Review of the changes for pacing, routing, fair shares and the earlier reviewers' own changes

This is a model-labelled review, by a model that wrote none of them.

| Change | Verdict |
| --- | --- |
| The pacing models: a jump of traffic, token-bucket and queue disks, drift, slow disks, rare stalls | As strict. Their limits, seeds and durations are unchanged. A step of the wall clock now has a test too. |
| The two deleted tests of the pause after slow syncs | Weaker: with `RecordLogSync` made empty, the tests of jumps, stalls and slow disks passed. `TestSlowLogSyncsStopTheRiseOfTheDisksLimit` fails then. |
| `TestCapacityIsMeasuredOnlyFromAStandingQueue`, deleted | Replaced by the tests in capacity_test.go. One fails without the comparison with the recent peak. |
| `TestFollowerPausesByTheLeadersClockUntilThatIsSilent`, `TestLowGroupLimitShortensTheWrites` | As strict. Their hints keep the devices' limits above the leader's. |
| The tests of outrun moves | As strict for the new promise: a report within 2 minutes, no freeze, and a commit without a restart. An overflow of the change index must still abort. |
| The three tests with two low disks instead of one | Weaker: nothing checked that one low disk is not filled, and [it was](bugs/repair.md#source-repairs-restart-paused-move). `TestReplicaWithALowDiskTakesNoFurtherChunks` now does. |
| The tests of forwarding, of `readlimit`, of the change workers and of the load's division | As strict, or stricter. |
| `TestQueueProperties` | As strict for the new rule. It no longer promises that no move waits beside a free slot: with one slot per group, a paused move can keep an idle group reserved. |
| `TestOnlyRecordedVotersCanRebuildGroup` | Weaker: it passed without the comparison of the voters, because every group now waits for a command. It now requires that the other group cannot be given that permission, and again that the voters' group is accepted. |
| `TestRevokedMoveThatARebuiltDestinationActivatesIsCompleted`, `TestRolledBackSourceWaitsWhileItsOnlyWitnessIsDown` | As strict. Only their set-up changed. |
| `TestControlGroupWithoutItsVolumesDeniesNoPartition`, `TestEmptyRecordsDenyAndCreateNothingBesideAnEarlierCluster` | Stricter: the same refusal is required without a sync marker, which that decision no longer reads. |
| `TestWriteAppliesAfterADeletionAboveADamagedBlock`, `TestRecoveryFromALostMajority` | As strict. Each now ensures the state that it had assumed. |
| `TestFullFollowerDeletesADroppedPartition` | Stricter: the store must also stay deleted for 2.5 s. |
| `TestMovesAreASeparateAddition`, and the example's tests that give a log an identity | As strict, except for the one permitted package. |

## Device limits and one guard

All closed-loop tests of `pacing` keep their limits, workloads and seeds.

| Test | Change |
| --- | --- |
| `TestTwoSlowSyncsPauseBulkWritesOnlyUnderTraffic`, `TestSlowSyncsPauseBulkWritesForABoundedShareOfTheTime` | Deleted with the backoff that they tested. Nothing reacts within two syncs now. |
| `TestCapacityIsMeasuredOnlyFromAStandingQueue` | Replaced by the tests of `capacity_test.go`, which cover the new estimator. |
| `TestFollowerPausesByTheLeadersClockUntilThatIsSilent`, `TestLowGroupLimitShortensTheWrites` | The budget gets hints for its devices, which would otherwise be below the leader's limit. The first expects that rate once the leader is silent. |
| `TestQueueWithAnotherCauseCostsAtMostATenthOfTheCapacity` | It shared one random stream in map order, and failed for jitter. The estimator was fixed; each case now has its own stream, with 30 seeds instead of 10. |

## The warm cache after a cutover

`TestTheNextLeaderOfAPartitionHasAWarmCache/cutover` failed in about one of seven runs. Added log lines showed that the warming had loaded its 2.8 MB before the
cutover. The test reads a counter of the whole node, and the read-back's new scan of the records added its misses whenever the two overlapped. The test now waits for the read-back,
as its cold measurement already did. Its limit is unchanged, and warming still ends at the cutover.

## Staged files of an isolated follower

`TestMissingAndCorruptStagedFilesAreFetchedAgain` isolates a destination follower from its group, and waits until it has staged six more files. It timed out once with four.
Since [chunks are forwarded](transfer-routing.md), that follower waits 3 s for an unreachable forwarder before it downloads from the exporter. The mover can exclude a straggler after 2 s, and the
exclusion lasts until the replica has applied what the others had, which an isolated one cannot. This cause was derived from the code: 18 further runs did not reproduce the failure.
The test now starts its nodes with `--direct-moves`, so every file comes from the source, as it did before. Its damage, assertions and timeouts are unchanged.

## Quarantined copies at cluster version 4

`TestRestoredGroupOfThePreviousReleaseKeepsItsMovedPartition` ended by moving the partition back onto its quarantined copy. That move [now aborts](late-activation.md), so the test
requires the abort, the copy and the records at the owner. The ownership simulation no longer exempts a late `Activate`, or the deletion of a quarantined copy at version 4. Its exemption for a
recovery that deletes an owned copy covered every replacement of the disks, and now covers only an undetectable rollback.

## A queued move in restored records

The destination's report now also shows that such a move has started. `TestMoveThatOnlyOldRecordsShowAsQueuedIsCancelledAtItsSource` therefore stops both groups, not only
the source, before it expects the cancellation to be refused. `TestMoveThatOnlyOldRecordsShowAsQueuedIsResumedByItsDestination` has the earlier set-up.

## Admission as a pure function

The tests of package `replica` that set its atomics or compared its sentinel errors now set the same evidence, and compare the decision. Their cases and expected results are unchanged.
`TestStartIsCheckedAgainstControlRecord` and `TestOnlyARecordThatContradictsTheLeaderIsARollback` moved to package `admission`.

## Ranges

`fault-test` has a seventh partition, which it splits and whose ranges it moves. The other six keep their workload, and `--moves` still counts only their moves. The new one is exempt from the
checks of versions, because each range counts its own. The ownership simulation follows keys instead of names; a run without splits makes the same draws as before.
Three tests changed only in how they build a fixture: `TestSharedWriterNeverReusesTheFenceOfItsAbandonedBatch`, the mock writer of the import divider, and the bounds in `ownership`'s `assignClaims`.
`TestBadInputNamesCauseAndChangesNothing` ignores the new field `ranges`, whose element has the load and the disk size that it already ignored.

An independent model review found neither change weaker than before. The end-to-end test still compares every field that it compared, and a split would change `epoch`. In `fault-test`, the exemption depends
on `isSplitting`, which only the seventh partition has; its records and its history are still checked. Nothing checks there that the version of one range never falls, or that a snapshot's page has its range's version.

## Splits in the simulator

The simulated groups now start at the current cluster version, except in every fourth seed of `TestRandomFaults`, which keeps version 4. A run without splits makes the same draws as before. The oracle
expects no record outside a store's bounds, and also compares the bounds and the provisional index of each copy with the reference's.

## A response that crosses its cancellation

`TestUnreceivedResponsesCountAgainstTheLimit/cancel` failed once on an overloaded machine, with one response still reserved. gRPC's `preprocessData` drops the frame of a stream that has just been reset
without freeing it, so the reservation ends only at the next garbage collection, which that case forbids. The test now cancels once each response has begun to arrive. Its check is unchanged.

## Review of the changes for admission, late activations and control starts

A model that wrote none of them read each change, and ran the pinned seeds with one rule removed at a time.

| Change | Verdict |
| --- | --- |
| The tests of package `replica`, and the two that moved to `admission` | As strict. |
| `TestUnreceivedResponsesCountAgainstTheLimit/cancel` | The same check of a narrower set-up. A response that crosses its cancellation is no longer tested. |
| The five expected failures of `ownership`, the queued move, and the fixtures of `control` | Stricter or the same. At version 4 the oracle still exempts the faults of a restored control group, which the manual lists. |
| The pinned seeds 53635, 102870, 98845 and 5578 | Weaker: each passed without its rule, because the draws had changed. `TestRevokedMoveThatARebuiltDestinationHasActivatedIsCompleted` and `TestQuarantineOfAnEarlierRestoreIsRefused` replace three, and two other seeds cover the rule of 98845. The other ten fail without their rules. |
| The exemption for a superseded incoming copy at version 4 | Weaker, and no longer needed, because the collection now waits for a serving owner. Removed. |
| The admission simulation's excuse for an absent learner | Weaker. [A rule](admission.md) now covers the case, and the excuse needs every listed member to have lost the write. |

## The ID of an atomic prefix

The fixture of `TestSplitSurvivesPowerLossAtEverySync` declared its prefix with an ID below the creation's. The catalog now ignores that as a delayed command, so the fixture uses the next ID. No check changed.

## Review of the changes for windows in fair shares

A model that wrote none of them read each change to the tests of `fairshare`, and to `TestOverloadedPartitionIsHeldToItsShareBeforeAndAfterItsMove`. All are as strict or stricter.
The limit of 80 ms in `TestOtherFlowsOfAnOverloadedPartitionAreNotRefused` equals the former `2*targetDelay`. No rule was removed to see a test fail.
The simulator's model of the control group had the same ID, and now uses the split's.

`TestMoveAbortsIfDamageStopsEveryReplicaBeforeTheCutover` failed once with over 40% steal time, and is unchanged. Its source changed leaders twice, and each new mover starts the minute before the abort again.

## Forwarding in the test of staged files

`TestMissingAndCorruptStagedFilesAreFetchedAgain` no longer uses `--direct-moves`. Its follower is cut off from its leader instead of from both peers, so it still learns of no command, and
receives forwarded files. The damage, assertions and timeouts are unchanged. It passed in ten runs of ten.

## A status with a late group

`TestFinalizationNamesTheMembersThatBlockIt` once counted four blockers instead of two, under the race detector on a loaded machine. That is the count when one data group is reported without a leader,
as a status does after 600 ms without its answer. The cause is inferred: 360 runs on two contended cores did not reproduce it. The test now takes the first status in which every group has answered, and checks the same values.

## A recovery under old records aborts its moves

`TestActivationIsRefusedAfterRestoredGroupsHavePreparedTheMoveAgain` needs a move that continues after a recovery under old records. At cluster version 5 that
recovery now [aborts it](control-rebuild.md#what-the-simulation-found), so the test runs unchanged at version 4, and a new one requires the abort at version 5.
`TestGroupWithoutItsVolumesWaitsForThem` expected `group rebuild 0` to be refused as unsupported. It is now refused because a healthy control group needs no rebuild.

## A creation without a group

`TestUsageErrorsExitWithTwo` required that `partition create users` is a usage error. That command now chooses a group, so the case gives `--group` an invalid value instead.
`move start users` still covers a missing flag.

## The share of a scan on a saturated core

A scan's yields may now take [half of its time](hot-sources.md#a-low-priority-in-go) instead of a quarter, because they also let requests run. `TestScanKeepsMostOfItsTimeOnASaturatedCore` became
`TestScanKeepsHalfOfItsTimeOnASaturatedCore`, with a range of the same width around the new share.

## Write positions of sibling ranges, and merges

`TestKnownIssueWriteWithThePositionOfAnotherRangeCannotBeRepeated` is replaced by `client.TestLostAttemptHasNoPositionOfAnotherRange` and `TestWritePositionNamesItsRange`, because the issue is fixed.
The `requireContent` helper accepts an empty result table at a later position, which is what a [merge](merge.md) leaves. `fault-test` now merges ranges too, and fails without a merge.

## Small first chunks, and the timer of a blocked move

The simulator's large record stands for many real ones, so it cannot be cut to a [first chunk](move-overhead.md) of 2 MiB. Its exporter now keeps such a record together with its small neighbor, whatever the limit.
Otherwise the neighbor became a chunk, and the tests that count exports failed; none of their limits changed. Shapes with smaller records do get the small chunks.

`TestMoveAbortsIfDamageStopsEveryReplicaBeforeTheCutover` no longer pins the source's leader. `TestOppositeMovesFillTheDisks` requires 90% instead of 85%, and balanced links.

## Review of the changes for spares and the control group's rebuild

A model that wrote none of them read each change. The verdicts are model-labelled.

| Change | Verdict |
| --- | --- |
| `TestActivationIsRefusedAfterRestoredGroupsHavePreparedTheMoveAgain` | As strict. Its steps and checks are unchanged at version 4. Version 5 cannot reach that state, which a new test requires. |
| `TestGroupWithoutItsVolumesWaitsForThem` | As strict. The command must still fail, with its new reason. |
| The oracle's exemption of a discard after an unnoticed rollback | Too wide: it excused every discard by the control group in a group that had ever been rolled back. It is removed, and the fault is [fixed](control-rebuild.md#what-the-simulation-found). |
| Its exemptions of a forgotten drop or creation, and of an untraced split | Acceptable. Both apply only to the new runs with rebuilds, and follow the checks for two owners and deleted copies. The first needs a lineage without any write. |
| `access_test.go` and `init_test.go` in `deploymenttest` | Stricter. They add a method and a replacement, and keep every check. |
| `--replace-after 10s` in `fault-test` | As strict. No spare exists outside the new fault, and a wrongly removed node exits, which fails the run. |
| Its fault of spares, which pauses the other faults | No check is weaker, but no replacement meets a network or disk fault there. Only kills, a wiped spare and clean reboots disturb it. |
| `TestFinalizationNamesTheMembersThatBlockIt` | As strict. It waits for a status in which each group has answered, not for the expected values, and checks those once. |
| `TestRateYieldsToRareStalls` | Unchanged, so its rare failure remains. The seeded test beside it has the same limits. |

## A rebuild that waits while its leader changes

On a loaded machine the control leader handed over during the 20 s for which `group rebuild 0` waits, and the command correctly reported that the rebuild continues without it. The two tests that
expect it to name the missing groups, one of which is `TestRebuildContinuesOnceAWaitingGroupIsAccepted`, now repeat it after that answer alone. They require the same message.

## Writes under a low limit

A block is now sized by 1.3 times the guard's limit, so a limit of 24 MiB/s gives writes of 32 KiB instead of 64. `TestLowGroupLimitShortensTheWrites` still expects an exact count: 21 instead of 11.

## Review of the changes for merges, first chunks, the heap and the fault test's rebuilds

A model that wrote none of them read each change from `29316d1` to `41fd96b`. The verdicts are model-labelled. No rule was removed to see a test fail.

| Change | Verdict |
| --- | --- |
| `partition`'s `requireContent` accepts an empty result table | Weaker, restored. It accepted any checksums and any split position in that table. It now requires three equal positions and no checksum. |
| The two tests that replace the expected failure about write positions | Stricter. The write must succeed, and both responses must name their range. |
| The IDs of atomic prefixes, the creation without a group, the writes under a low limit | As strict. Each changes an input or an exact count. |
| `TestScanKeepsHalfOfItsTimeOnASaturatedCore` | As strict for the new share. Its range is still 0.08 wide. |
| The simulator's exporter ignores a limit below one large and one small record | Looser by design. Shapes with large records, such as 2 TB, do not exercise small first chunks. |
| `TestMissingAndCorruptStagedFilesAreFetchedAgain`, `TestMoveAbortsIfDamageStopsEveryReplicaBeforeTheCutover`, `TestOppositeMovesFillTheDisks` | Stricter. They use forwarding, allow a change of leader, and require 90% and balanced links. |
| The two tests that repeat a waiting rebuild | As strict. Only the answer that the rebuild continues is repeated, and any other must name the same groups. |
| The test of early garbage collections starts at 20 MB/s of allocation instead of 1 | As strict for the new rule. At 1 MB/s the headroom is 15 MB, where the runtime decides, and the test has that case. |
| `TestAppliedFileIsKeptOnlyUntilEveryPeerHasAppliedIt`, `TestRandomFaults` | Stricter. The file must outlast a further command, and one more event must occur. |
| `fault-test --range-operations` limits the stores to 1.1 times their records, not their first size | Sound, and not comparable. It permits the 15 to 17% of added records, and no longer permits the garbage of the load. |
| `fault-test` accepts that a rebuild forgets a move | Looser by design, and was not recorded. Only a move from before a rebuild qualifies, and its partition must then be in the source group. It must have shown no copied byte, but only during the current wait. |
| `fault-test` has 16 hot readers instead of 6 during the balancer's turns | A change of workload that was not recorded. It makes the balancer act at any placement, and no check changed. |

## A compaction with one output table

`TestCompactionThatCannotCreateATableIsUndone` in the example blocks a compaction's second output table. It failed once in CI, because there was no second table. Badger counts only the blocks that it has
compressed, and queues six for each core, so on 32 cores all 100 blocks could wait and become one table. With `GOMAXPROCS=1` on 32 cores it failed 10 times of 10. The test now adds six records for each core. Its checks are unchanged.

## Three changes before the third release that were not recorded

A model-labelled audit of e38d108 found these. Each made a test weaker, and none has been restored.

| Test | Change |
| --- | --- |
| `TestTwoNodesRecoverFromPowerLossOfWholeGroup` | It runs `group accept-restore`, under its old name. Two nodes of three used to recover from a power loss by themselves; since [a disk counts as old until it is proven current](old-disks.md), they need the third node or that command. |
| `TestMovesAreASmallSeparateAddition` | Commit 3a1f2c2 deleted its limit of 900 lines for the example's package `moves`, which now has about 1,200. |
| `TestSlowerLeaderHandsOver` and the test of a leader with slow syncs | They run alone, and hide steal time from the node with the fault `hide_steal_time`. So they no longer show how a handover behaves on a host with steal time. |

## Fair shares, and the disk use of a range run

| Test | Change |
| --- | --- |
| `TestKnownIssueGradualOverloadDelaysTheNeighbor` | The bug is fixed. It is the case `gets` of `TestGradualOverloadDoesNotDelayTheNeighbor`, which also requires half of the node for the hot partition. |
| `TestLeaderKeepsFewerReadsTheMoreItWrites` | A write now counts twice as much, so the case that expects 80 to 85% has half of its former write usage. |
| `fault-test --range-operations` | Stricter. The load gives each row the content of eight writes, so the record count stays constant. Such rows are half as large again, so there are 66,000 instead of 99,000. The stores may have 1.1 times the lower of their first size and their records' size; only the latter counted before. The writes and faults are unchanged. |

## Commands that now refuse a mistake

| Test | Change |
| --- | --- |
| The scenario that repeats `partition merge` | The repetition must fail, and succeed with `--if-exists`. It used to succeed without the flag, as did a typo. |
| `TestLoadKeepsTheLastRecordOfEachKey` | A CSV file with only a header no longer creates a partition. `TestRefusedLoadCreatesNothing` requires the refusal. |
| `TestBackupOfAllPartitionsRestoresIntoAnotherCluster` | The error for an unknown name must list the partitions that have a backup. |
| `TestImportRejectsOversizedInput` | Its endless line now fills the buffer with zeros. It left the buffer as it was, which repeats earlier lines in a reader that reuses one. The checks are unchanged. |

## Review of the changes from `41fd96b` to `2f8eaf2`

A model that wrote none of them read every change that removes a line from a test. The verdicts are model-labelled. No rule was removed to see a test fail.

| Change | Verdict |
| --- | --- |
| The example's undone compaction, the endless line of `import`, the new signatures of the readers and of `readPage` | As strict. |
| The refused merge, load and restore | Stricter. Each requires a refusal or a more exact message. |
| `TestGradualOverloadDoesNotDelayTheNeighbor`, `TestLeaderKeepsFewerReadsTheMoreItWrites` | Stricter, and as strict for the new weight. |
| `fault-test --range-operations` | Stricter. Both bases of the limit apply, to about the same number of bytes. |
| `TestNewGroupsAreFilledWithoutOvershoot` | As strict. Its steps moved into a helper, which it calls without a settling time. |
| `TestEachServiceChecksTheCertificate` | Stricter. It compares the names of the services, not their number. |
| The measurement of backups waits 10 s before each baseline | Stricter. A lower baseline raises the reported ratio. |
| The simulation of `replacement` permits the immediate removal of a spare that has joined another group | Looser by design, and was not recorded. It covers only a member without a replica, and a new check requires that removal. Such a spare now counts as down since it joined, not for an hour, which is stricter for every other action. |

## A follower whose link also delayed its heartbeats

`TestNodeIsReadyWhileOnlyAnIncomingPartitionLags` needs a follower that keeps up with the log, but not with the files. At 100 KB/s its link's queue was 1.1 to 1.3 s, above the election timeout, so the follower mostly knew no leader
and was correctly not ready. The test then waited for a rare moment of readiness. In 4 of 8 runs none came within 40 s, and one CI run failed after the copy had finished first.

The link and the partition are now both ten times as large, so the copy still takes a minute. The checks are unchanged. It passed 12 runs of 12 with the same timeout of 40 s.
A model that did not write the change found it as strict. As before, its last check accepts any reason for not being ready.

## Review of the changes for cluster version 6

Model-run testers who wrote none of them read each changed test. The verdicts are model-labelled. Changes that are not listed were as strict or stricter.

| Change | Verdict |
| --- | --- |
| The ownership simulation and the catalog's split tests moved from version 5 to 6 | Weaker, and restored: both run at version 5 again. |
| `FuzzDelimitedRows` skipped every refusal of concatenated files | Weaker, and restored. |
| Two tests of empty control records use records without a group | Slightly weaker. A group can no longer register before the permit's check. |
| The first two tests of recoveries during a finalization start only from version 4 | Slightly weaker, and not restored. |
| Three simulations of a file that every replica loses require a commit instead of an abort | As strict. A new one covers the abort after a second loss. |
| The split's fault test has three steps instead of four | As strict. A split no longer declares the prefix. |
| `fault-test` has two more workers, which read across ranges and create a split partition again | They weaken no check. They do not compare values with acknowledged writes. A creation cycle and a rebuild of the control group were later made to exclude each other, which nobody else has checked. |
| The ownership simulation's check of quarantines skipped replayed splits, and the scenarios' `node export` skipped every old copy | Weaker, and restored. |
| That check exempts a later creation's range after a rebuild has adopted an earlier one | Looser, and not restored. It trusts the product's creation ID instead of the oracle's lineage. |
| Disk images in tests always have an origin record | Slightly weaker. A new upgrade scenario starts logs without one. |
