# Bug notes: commands, reports and tests

Each note describes the code of its time. Comments refer to a note by its heading.

## documents-contradict

**The documents contradicted each other.**

Found by a model-run review of the documents and the API's comments.

**Cause.** A behavior was described in several places, and a change updated only one.

**Fix.** Each statement was compared with the code, and corrected:

| A document said | The code does |
| --- | --- |
| A move's data never enters the Raft log. | Change batches of up to 256 KiB do. |
| The source's leader exports no chunks. | It does while a follower is down or slow. |
| `--max-rate` holds for every byte. | It does not hold during the cutover. |
| A cutover's wait of 10 s outlasts any change of leader. | A new leader of the source restarts it. |
| `pause_allowance_ms` is 0 while the destination can receive. | It is also set if `--max-rate` is below the write rate. |
| An aborted move's copy is always deleted. | It is kept while the source is lost. |
| A reverse move needs the kept copy. | Within `--keep-source`, it copies in full without one. |
| Only the control leader accepts admin calls. | Any node forwards them, unless the caller asks for a redirect. |
| A refusal proves that a write did not apply. | It covers only its own attempt. |
| Before the deadline, only a drop or an old write ID leaves an outcome unknown. | The end of the retry limit does too. |
| A named leader stays until it stalls, fails or restarts. | It also hands over if it gets three times slower, or blocks a move. |
| Only the monitor and admin roles read the HTTP pages. | The node role does too. |
| Without the control group, no new client works. | One with an endpoint in the partition's group does. |
| `current` has one meaning. | The API's field includes incoming partitions. The health of that name does not. |

The latency figures are now all in docs/performance.md, which also has a request rate. A ratio of 2.4 for moves of 8 s was removed, because a search of
the journal found no such run. The README no longer lists a large hot set as a miss: that run's destination stayed within 2x.

**Not errors of the documents.** The write gap can exceed 2 s beyond [one failed node](../../docs/guarantees.md#3-no-write-is-lost), and a move whose changes
cannot be sent aborts once they overflow the change index. The pages that state those promises now link to these conditions. Slow disks had been excluded
from the promise of 2x; they are [a miss of it](moves.md#move-exceeds-latency-limit).

**Test.** None; no behavior changed.

## false-move-and-group-status

**False statements in `status` and on the status page.**

Model-run tests of the page, in a browser, and of the admin API found these. None affected data.

| Statement | Cause | Fix | Test |
| --- | --- | --- | --- |
| 0 bytes copied, after an election in the source or the control group | A checkpoint that had not been read counted as empty. | The last known figure, or else `unknown` | `TestProgressIsUnknownBeforeTheCheckpoint`, `TestProgressIsLastKnownOrUnknown` |
| No problem, while a group refused every write | Nothing checked the disks. | A problem for each full disk, and for the group | `TestFullDisksAreProblems` |
| Half of a move copied, with every replica at 0% | Only the total counted downloads. | Replicas count them too. Both fall if a new leader fetches them again. | `TestReplicasCountTheDownloadsThatTheTotalCounts` |
| An outage, when one link was cut | The control leader cannot tell them apart. | The text says whose view it is, and that the duration is a minimum. | See below. |
| A list that timed out over a slow link | One call for each partition, in sequence | 32 at a time | `TestLimitedListDescribesPartitionsConcurrently` |
| A write rate above `--max-rate`, with no writes | The average outlasts an import. | It is named only while the version advances. | `TestWriteRateIsNamedOnlyDuringWrites` |
| An absent group with "no samples yet", "none" past the last name, 0 for 0.8 requests per second, collapsed spaces | Shared texts, truncation and HTML | Separate texts, tenths and quotes | `TestPageDistinguishesSmallAndAbsentValues` |
| A column out of view at 901 to 1,100 px | The table is wider. | Cards up to 1,200 px | None |
| No problem, after a group had started on empty disks | Nothing compared it with the directory. | A problem counts its missing partitions. | `TestStatusReportsGroupThatLacksItsPartitions` |
| Three values of `creation_id` for one partition | `CreatePartition` omitted it, and a drop overwrote it. | It is returned, and kept during the drop. | `TestCreationIDNeverChanges` |

**Cost.** One more field in a move's progress, and one in a directory entry.

**A group that is only cut off.** If the control leader reached no node of a group, `status` showed them as down, although they served clients. A change of the wording
alone was tried first. During an outage, the probe now also asks the other control nodes and one data group to fetch the group's status (control/status_relay.go), and reports
the broken link. That costs `status` up to 0.5 s while a group is down, and the first 5 s of a cut still show `down`. Test: `TestGroupCutOffFromControlIsNotReportedAsDown`.

## import-changes-records

**`import` and `load` could write a record that the file does not have.**

Found by a model-run review of the shared reader. Each case failed its test before the fix.

| Input | Result | Fix | Test |
|---|---|---|---|
| A read error, as of a truncated gzip file, in a CSV row whose quoted field spans the end of a block | `import` wrote that row with a truncated value before it failed. | The partial line is dropped. | `TestReadErrorTruncatesNoRowAtTheEndOfABlock` |
| UTF-16 with an unpaired surrogate or an odd length | The decoder substituted U+FFFD, so two keys could become one. | An error names the line. | `TestReaderNamesTheLineAndCause`, `FuzzUTF16Text` |
| JSON Lines named `.csv` that is empty or starts with white space | `import` refused a file that e38d108 accepts. | The format's check skips white space. | `TestJSONLinesWithTheNameOfACSVFileAreRead` |

## incomplete-transfer-succeeds

**An incomplete export or import exited 0.**

Model-run tests of the operator's tools suspected or saw these, and the tests below reproduced them.

| Fault | Cause | Fix |
| --- | --- | --- |
| A transfer that spanned a drop and a creation succeeded with records missing. | Each request names the partition only by name. | Both commands compare the creation's range of write positions at their start and end. |
| The import of a failed export succeeded. | A prefix of an export is a valid file. | The export ends with a line that is no record. |
| `node export` into a closed pipe left its temporary copy. | SIGPIPE ended the process. | It ignores the signal, and fails on the write. |

Writing that line for every failure was tried first, but a refused command must print nothing. The manual's pipeline therefore sets `pipefail`.
An import still writes its remaining records to the new partition before it fails.

**Tests.** `TestTransferFailsIfItsPartitionIsCreatedAgain`, `TestNodeExportToClosedPipeLeavesNoCopy`. **Cost.** Two more reads for each command.

## kept-copy-not-exportable

**`node export` could not export a kept copy.**

**Found by** a model-run test of the operator's procedures.

**How it showed.** A partition moved with `--keep-source`, and its destination was then restored from older disks. `node export` said that
the source had no complete copy, and the documented next step, a drop, deleted the only one.

**Cause.** The export listed partition records. A kept copy belongs to its move's record.

**Fix.** It also lists the store of each committed move that has not released it. One partition can have several copies, so the newest is
the default and `--kept-by` selects another. Listing them by default [was a mistake](commands.md#node-export-lists-moved-partition). The procedure in `docs/lost-quorum.md` exports before it drops.

**Test.** `deploymenttest.TestNodeExportReturnsKeptCopy` listed no copy before the fix.

**Cost.** The list has one more column, and can name a partition more than once.

## killed-export-is-imported

**The output of a killed export imports without an error.**

Found by a model-run test of the store.

**Symptom.** After SIGHUP or SIGKILL had ended `export`, `import` read 1,820 of 60,000 records from its file and exited 0.

**Cause.** Each write ended with a whole line, and only the command itself marked its output as incomplete.

**Fix.** Until the export ends, every write stops inside a record. Writes are at most 4 KiB, which a pipe takes atomically. An
export that is killed before its first record leaves an empty file, like that of an empty partition.

A full disk could still cut a write at the end of a line, so a file is then shortened by that end.

**Test.** `TestExportIsValidOnlyAfterItsLastWrite` and `TestExportThatFillsItsDiskEndsWithAnInvalidLine`.

**Cost.** One system call for each 4 KiB instead of 256 KiB. The effect on the rate was not measured.

## node-export-lists-moved-partition

**`node export` listed a moved partition as the group's own.**

Found by a model-run test of the store.

**Symptom.** A script that rebuilds a lost group exports each listed partition, drops it and imports the export. If the group had
kept the copy of a moved partition, the script replaced the live partition of another group by that old copy. Every command exited
0.

**Cause.** [The export of kept copies](commands.md#kept-copy-not-exportable) added them to the existing list, and selected one by its
name alone. Only a warning and a new column marked it.

**Fix.** A kept or superseded copy is listed only with `--old-copies`. Demanding `--kept-by` for the export too was tried and
undone: an operator who names a partition whose only copy is a kept one must get it. That export warns of the copy's age.

**Test.** `deploymenttest.TestNodeExportReturnsKeptCopy` asserts the shorter list.

**Cost.** One more flag.

## node-export-trusts-damaged-copy

**`node export` trusted a wrong copy, and could not reach intact records.**

**Found by** a model-run test of damage.

**How it showed.** It printed 400 wrong records as "1000 records" with the right digest. It stopped at the first damaged block, after 1,300
of 13,000 records. It could not read the old copy that a full repair keeps, although only that copy had a record.

**Cause.** It reported the maintained summary, used an ordinary scan, and opened only `stores/ID`.

**Fix.** It hashes what it prints, continues past damage, and fails with the damaged ranges unless the digest matches. `--superseded`
selects the old copy.

**Tests.** `partition.TestScanReadableContinuesPastDamageAndFails`, `partition.TestScanReadableFailsIfRecordsDifferFromDigest`,
`deploymenttest.TestNodeExportReturnsKeptCopy`.

**Cost.** The records pass through a chunk in memory, which takes more CPU time. Not measured.

**Still open.** No replica fetches from a superseded copy by itself, so the operator must combine the exports.

## pending-write-prevents-node-export

**One write to a damaged block made `node export` print nothing.**

Found by a model-run test of the store.

**Symptom.** With one block damaged in every replica, and one later write to a key of it, every node exported 0 of 2,000 records.

**Cause.** The export replays the log first, and ended at the write that could not apply.

**Fix.** After damage stops the replay, the export prints the state before that write, marks its output as incomplete, and fails
with the write's index.

**Test.** `TestExportContinuesPastAWriteToABlockDamagedInEveryReplica`.

**Cost.** None.

## plan-accepts-returned-partition

**A plan accepted a partition that had moved away and back.**

Found by a model-run test of the store.

**Symptom.** `rebalance apply` started a move although the manual says that it refuses a partition that has moved since the plan.

**Cause.** It compared only the creation ID and the group.

**Fix.** The plan has the partition's epoch, and `StartMove` checks it.

**Test.** `TestPlanRefusesAPartitionThatMovedAwayAndBack`.

**Cost.** One more field in the plan file. Earlier plans lack it, and are checked as before.

## plan-fills-drained-group

**`rebalance apply` filled a drained group.**

Found by a model-run test of the operator's tools: a plan that preceded `group drain` moved partitions into that group.

**Cause.** Only planning read the group's mark. **Fix.** `Plan.Start` refuses a plan with an unstarted move into a draining group.

**Test.** `TestPlanDoesNotFillGroupThatWasDrainedSince`. **Cost.** One status call.

## plan-ignores-partition-limit

**A drain ignored the partition limit of its destinations.**

**Found by** a model-run test of the operator's tools.

**How it showed.** `group drain` planned moves into a group that was at its partition limit, and they aborted.

**Cause.** Only the destination's leader knew the limit. `rebalance plan` selects destinations with the same function.

**Fix.** A group reports the limit beside its number of stores. The planner adds the open and planned moves to that number, and skips a group at its
limit. If no group is left, the drain is refused before it changes anything, and names each limit.

**Tests.** `rebalance.TestDrainRespectsPartitionLimits`, `TestOpenMoveCountsOnceTowardsThePartitionLimit` and
`scenario.TestStatusHasThePartitionLimitOfEachLeader` failed before.

**Cost.** One more field in a group's status. A kept copy counts until it is deleted. A move still aborts if its destination fills after the planning,
or elects a leader with a lower limit.

## port-check-occupies-port

**A local cluster finds its checked port in use.**

Found by a model-run test of the store.

**Symptom.** One start of a local cluster failed with "address already in use" while many started on one core. It did not repeat.

**Cause.** Probably the check itself: a child process that is forked while its listener is open holds that until its exec.

**Fix.** The check excludes forks.

**Test.** None: the window cannot be opened from outside.

**Cost.** None.

## review-of-fast-paths

**A model-run review of the changes after 41fd96b4 found no further bug.** Its findings are import-changes-records above, and empty-records-deny-after-outage in control.md. The verdicts are model-labelled.

| Change | Check | Result |
|---|---|---|
| Batched proposals, and writes applied without decoding | Read | The cached command needs identical entry bytes, which include the term. A request refers to no pooled buffer, and no later assignment to a proposed write was found. |
| Scan pages in wire format | Read; 15 s of fuzzing; 40 seeds of the bulk read model with a view without a snapshot | The borrowed buffer is filled and encoded on the call's goroutine. No test had such a view; the model now has. |
| Radix sort and offset-value codes | Read; 60 seeds with keys of up to 16 KiB that share runs of zero bytes | Equal to a sorted map. |
| Direct decoding of JSON Lines, and CSV rows | Read; 15 s of fuzzing for each | No difference from jsontext or encoding/csv. |
| Backups in the protocol of a move, and the chosen group | Read | Each end verifies the checksum, and the condition for a complete backup is unchanged. The choice of a group ignores the restore's size, so a refusal for space can need `--group`. |
| Swaps, replacements and `creation_id` | Read | Both groups of a swap must be able to receive, with space before either move, and both ranges must be movable. The stored field needs cluster version 5. |

Nothing was run with nodes of e38d108.

## reverse-estimate-from-lagging-replica

**The dry run of a reverse move reported no changes.**

Found by a model-run test of the store.

**Symptom.** `scenario.TestCancelledReverseMoveLeavesTheKeptCopy` failed now and then on busy cores: the estimate was 0 bytes
after 512 KiB of writes.

**Cause.** The estimate came from the group's first replica, even if that had not applied the writes.

**Fix.** It comes from the replica with the highest applied index.

**Test.** `scenario.TestReverseEstimateIgnoresALaggingReplica`.

**Cost.** None.

## slow-leader-tests-fail-under-steal-time

**A requested leader keeps a new delay, and a slow node shows the wrong reason.**

Found by a model-run test of the store.

**Symptom.** `TestLeaderWithSlowSyncsAndBlockedStandardErrorHandsOver` twice saw no handover in 90 s, and
`TestSlowerLeaderHandsOver` once saw no `log_sync` reason. All packages were being tested at once on a virtual machine.

**Cause.** There were three. (1) A request accepts the delay that the leader has when it learns of the request, and that was the
mean of the last second. A few samples of a fault that had just begun, or a burst of steal time, thus excused the whole fault for
the rest of the term. (2) The reason was the node's largest delay, even if its peers had that one too. With the nodes' reports
printed, steal time counted 10 to 49 ms on every node of one machine, and the node with 45 ms syncs reported `steal_time` in one
sample of 16. (3) The rule judges ratios. By its formula, 150 ms is less than three times a shared steal time of 50% or more, and
45 ms is lost in 82%. That is intended, so the tests depended on their host. The failing runs did not record their delays, so the
share of each cause is unknown.

**Fix.** A request accepts only the delay that lasted the whole short window or half of the long one. The reason is the cause with
the largest difference from the better voter. The two tests keep their faults, limits and assertions, but run before the parallel
tests, and their group measures no steal time. The test command runs one package at a time.

**Test.** `TestRequestDoesNotAcceptADelayThatHasJustBegun` and `TestCauseOfADifferenceIgnoresTheDelayThatBothReplicasHave`.

**Cost.** Up to 60 bytes in each status exchange, and a longer test run.

## suspected-stalls-not-reproduced

**Leaders lost without a fault, and a store that cannot close.**

Both were **found by** a model-run review of this journal, and tried again on real processes. No code changed.

**Leaders lost without a fault.** `bench traffic` ran for 60 s with six nodes and its client on four cores, at a load average of 30 to 55: once at 6,000 requests/s, and twice with 360,000 offered,
of which 30,000 succeeded. No group changed its term, and every history was linearizable. No move ran. catch-up.md has the two causes that were found earlier. A machine that stalls for an election
timeout cannot be told from a paused one.

**A store in a write stall.** With its directory detached, a store still cannot close, so its node exits as in a crash. That loses nothing
(`TestLeaderInWriteStallHandsOverAndExitsOnOneSignal`). Two worse outcomes were tried, and neither occurred:

- After the drop of the stalled partition, its node created, led and deleted another. Only the stalled store's own directory stayed.
- A stall on a full disk could keep a drop from freeing that disk. In two runs with 44 MiB free, the follower did not stall, and the drop deleted its store. In the run that filled the disk, it stopped
  appending first.

A failed sync still ends the process, by design: the kernel may have discarded the pages, so a later success would prove nothing.

**A learner across an upgrade.** The records of bfa0e97 do not mark learners. A group that announced one, and was lost before its first poll after the upgrade, did not form again from
its three voters. It did from the four nodes that `status` and the log name, and `node remove` then worked. Nothing can tell which of the four voted, so only the manual changed.

## verify-hangs

**`partition verify` hung on a follower that received no entries.**

Found by a model-run test of the operator's tools, with a follower that was cut off from its peers or had a full disk.

**Cause.** The follower waited without a limit for the verification's log entry, and did not know that it lagged.

**Fix.** That wait ends after 15 s, and the replica is reported as not checked. The scan itself still has no limit.

**Test.** `TestVerifyReportsFollowerThatReceivesNoEntries`. **Cost.** A replica that is over 15 s behind is not checked.
