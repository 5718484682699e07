# Tests that failed now and then

Each failure that was seen between commits `d82e904a` and the fixes for cluster version 6, with its cause. "Under load" means a load average of 100 to 300 on 32 cores.

| Test | Cause | Change | Afterwards, under load |
| --- | --- | --- | --- |
| `TestMoveCompletesWhenAForwarderFails/paused` | [A resumed node was current without its partition](bug-resumed-node-is-ready.md), and the test used that report as a barrier. | The product is fixed, and `waitUntilCurrent` waits for each node's own index. | 100 of 100 |
| `TestCompactionThatCannotCreateATableIsUndone` | Badger wrote one output table, so [the injection missed](test-changes.md#a-compaction-with-one-output-table). The child process then went on, and failed on the database's lock. | More records, and the child ends after a miss. | 100 of 100, and 30 of 30 with `GOMAXPROCS=1` |
| `TestRateYieldsToRareStalls` | The guard let a ratio of 2.31 pass, in about 1 run of 120. | None to the test. Commit `23a18431` has a stricter guard. | 600 of 600, with ratios of 1.07 to 1.15 |
| `TestMoveAbortsIfDamageStopsEveryReplicaBeforeTheCutover` | Each new source leader restarted the minute before the abort. | Since `23a18431` the blocked replicas count it. | 100 of 100 |
| `TestSlowerLeaderHandsOver`, `TestLeaderWithSlowSyncsAndBlockedStandardErrorHandsOver` | Steal time, in earlier runs | None | 100 of 100 each, on 16 cores, with little steal time |
| `TestMovesUnderRandomFaults` | Scheduling delays, in earlier runs | Two more workers | 12 of 12, and 21 of 21 after their last change; not run 100 times |
| `TestDeadNodeRebootAndZoneOutageNeedNoOperator` | [A status that outlived the outage](spares.md#a-status-that-outlived-the-outage) | None since | 40 of 40 |
| `TestLifecycleSurvivesEachFaultAtEachStep` | A new background step, the release of a dropped partition's kept copy, fell inside the counted steps in 114 of 300 runs. A duplicate registry update was the wrong first guess. | The test waits for the release, and injects faults into 22 steps instead of 20. | 600 of 600 counts were 22; 20 of 20 with the race detector |
| `TestDropKeepsIntactRangesWhileAnotherGroupDoesNotAnswer` | The fake move gave its destination no bounds, so the next poll found two owners and quarantined a range. A sleep of 5 s made it fail. | The fake move passes the bounds. | It passes with that sleep. |
| `TestTwoGroupsSwapPartitions`, with the race detector | Change batches took over 1 s at a load average of 150, so the move rightly waited with its cutover. Such a cluster needs several times the cores of its test slot. | `.ci/run` runs those scenarios beside no other step. The test is unchanged. | The step takes 38 s instead of 468. |
| `TestMoveSurvivesAnOutageBesideALaggingReplica` | [A follower's log stayed over its cap](bug-follower-log-over-cap.md). Seen once. | The product is fixed. The test is unchanged. | |
| The upgrade test of the documented commands | A restore's renewal at a leader of the fourth release lost its group. | Fixed in the product (`426b080d`). | 20 of 20 |
| A scenario's node, with "address already in use" | Seen once. Scripts on the same machine drew from the same ports without the tests' reservation, which is the probable cause. | None | |

`TestJournalHasNoBrokenLink` and `TestReleaseArchiveHasNoBrokenLink` also failed once, rightly, on a link to a page that was committed later.
