# Random faults on real processes

## The problem

The simulation runs the real state machines over a modelled Raft, store and network. It cannot find a fault in the
Raft loop, admission, Pebble, gRPC or the process itself. `bulkmover fault-test` (`internal/testing/faulttest`) covers those. Its
author had written none of the product, and it uses only the client, the command line, `/readyz`, logs and files.

## Design

The cluster has 12 nodes: the control group and three data groups. Three partitions of 3 to 5 MB move at once, between random
groups, and one more in each group stays. With 64 KiB chunks and 256 KiB of log retention, a move has dozens of chunks and a
node that is down for a few seconds needs a repair. Half of the moves get an operator action: pause and resume, cancel, manual
cutover, or a kept source that is then reversed or finalized.

### Faults

Each of `--concurrent-faults` workers injects one fault after another. A fault starts at a random time, within 500 ms of
a move's start, or at a cutover: when a writer gets `REASON_CUTOVER`, or a manual cutover is released. It hits one of that
move's groups, and the leader more often than a follower. Most outages last up to 0.3, 1.5 or 5 s.

| Class | Kinds | Limit |
| --- | --- | --- |
| Outage | `kill -9` of a node or a whole group, SIGTERM, SIGSTOP, one-way and two-way network partitions, slow, stalled, nearly full and full disks, failed log and staging syncs, leader transfer | One for each node, so a group can lose its quorum |
| Loss | Wiped disk, node replacement, corrupt, truncated or deleted staged files and store files | One node of a group, until it is ready. Its peers can have outages. |
| Old log | An earlier copy of the disk; corrupt, truncated or deleted log files | The same, but its peers have no fault from its start until it is ready; see [old-disks.md](old-disks.md) |
| Reboot | The sync marker of a node is deleted, alone or with an earlier copy of its disk | As a loss, because the node cannot prove its log |
| Missing volume | A node starts on an empty directory, and later on its own again | As an old log |
| Whole groups | [Reboots, earlier copies and missing volumes](#reboots-copies-and-missing-volumes) | Those groups have no other fault meanwhile |

Files are damaged under a running node or one that is down, and a third of the restarts after a loss are interrupted by a kill.
A network or disk fault counts only if the node reports that it took effect. A run ends once the moves have completed and every kind
of fault, trigger and action has fired.

### Checks

- **Contended keys.** Gets, puts, deletes and swaps on two keys of each partition are recorded and checked with Porcupine.
- **Rows.** The rest of a partition is rows of six keys. A batch changes two to six keys of one row, with a unique value. Each scan and
  multi-get must show each row as some write left it, and none older than the last one confirmed before the read. That rejects
  lost, refused and partial batches. A row whose batch has an unknown outcome allows both contents until a read sees the new one.
- **Versions.** No response has a lower partition version than one that preceded its request, which orders requests across keys.
- **Replicas.** `partition verify` runs after each move, since a later repair could hide a wrong copy. At the end `export` must equal the
  model, and its digest, recomputed from the documented formula, must equal the rescan of all three replicas.
- **Aborts.** Only a cancellation, disk space, the log limit or the change index may abort a move. A digest mismatch is a violation.
- **Exits.** A node may exit only after its removal or a failed write to its log, and only with that message.
- **Progress.** A wait of 15 s suspends new faults, and one of 120 s is a violation. At the end every replica is a current voter,
  and no staged file or orphaned store remains.

It does not check the 2 s write gap or latency, since faults overlap; `internal/testing/scenario` and `bench` do. `kill -9` keeps the page
cache, so power loss is left to the tests on a crashable file system. The control group's store files are not damaged, because nothing
rescans them. A seed fixes the draws, but not the interleaving of processes.

### Reboots, copies and missing volumes

Runs without these faults missed bugs that lose data, which directed scripts then found. A reboot applies to one group or to every node. Copies of one instant replace the directories of a
data group, with and without a reboot, or those of a data group and the control group across a reboot. A data group or the control group starts without its volumes.

Accepting a restore would need a model of the writes that it may lose. Instead the nodes run on the substitutes for 3 to 8 s, their directories return, and every check stays as it is.
One is added: no node of a data group may become ready on its substitute. A copy is restored only once it lacks 30 versions of a partition, and a reboot counts only if it deleted a marker.

| Code | Seed | Result |
| --- | --- | --- |
| Before nodes recognized copied files | 1 | Caught: with copies of a data group and the control group, a version went back from 563 to 531. |
| Before `group rebuild`, with only this fault | 5 | Caught at its first injection: a group formed from empty directories, and was ready. |
| The same, among all faults but the copies | 2 | **Not caught** in two injections. The cause was not traced; a group with a replaced node cannot form from its first peers. |
| The first version of `group rebuild` | 11 | A new bug: an empty control group denied a partition 0.2 s after its election. See [group-rebuild.md](group-rebuild.md). |
| After that fix | 16 | A new bug: an empty control group let a data group without its volumes form. |

Nine runs then found no violation (seeds 1, 14, 15, 18, 21 to 23, 31 and 32), and so did seed 41 on a later commit, with 8 or 30 moves each.

Two limits follow the documented promises. Only a running data group can tell an empty control group from a new one, so the data groups have no other fault meanwhile. And the control hosts
reboot when their volumes return, because the empty group has replaced their markers. A machine that is reverted with its memory is not among the faults: the paused process would keep its port.
`TestRunningGroupBelowTheControlRecordStopsServing` covers that.

## Bugs

No run found a wrong answer or a lost write. The first runs, with five workers and a pause of up to 2 s between faults, found only
bug 2 in about 700 moves. Nine workers with a pause of up to 0.5 s found bug 1 twice within 110 moves, so that pause became the default.

| | Found by | Symptom | Cause | Fix and test |
| --- | --- | --- | --- | --- |
| 1 | Seeds 21 and 22 | A group whose nodes were all down at once never started again: "no majority of the group answers". | Admission precedes the log replay, and so used the membership of the log's snapshot. After two replacements or rejoins most of its replica IDs were retired. It also dropped the witnesses of newer members, which weakens the detection of old disks. | The membership is stored with the log, and synced at each change. `TestRestartKeepsMembershipAndWitnessesPastTheSnapshot` |
| 2 | Seed 5, and a unit test | A node panicked when it opened or created a store on a full disk. | The file system wrapper waited for space except during `pebble.Open`, assuming that Open returns the error. Pebble treats it as fatal there too. | It always waits, and a store is not opened with under 1 MiB free. `TestDiskThatFillsDuringOpenDelaysIt` |
| 3 | The nodes' logs | After a table was truncated under a running node, reads and compactions failed with `EOF` and no repair began. | Pebble does not mark that error as corruption. | It counts as damage. `TestTableTruncatedWhileOpenStartsRepair` |
| 4 | Seed 23, built with `-race` | A data race on the status polls of a move. | The mutex covered a mover's `Step`, but not the delivery of its calls' results. | The mover publishes an immutable report after each step. A run fails on any race report. |
| 5 | Reading | A leader with a stalled or full disk kept leading, and its group took no writes. | It still sends heartbeats. | It hands over to a current voter without that fault. `TestImpairedLeaderFindsSuccessorWithoutItsFault` |
| 6 | Reading | Requests waited without end for a store that failed to open or apply. | Only a repair or a missing file counted as lagging. | A failing copy is lagging. `TestFailingCopyIsLaggingUntilItRecovers` |
| 7 | Reading | A log record damaged after the start made raft panic, or a store retry without end. | Read errors were passed through. | The replica rejoins, or the store is repaired. `TestUnreadableLogIsLostState`, `TestMissingCommandStartsRepair` |
| 8 | The simulation | A restart could forget a committed promotion, and leave no electable replica. | A commit index alone was not synced. | It is after a membership change. `TestCommittedPromotionSurvivesPowerLoss` |
| 9 | The nodes' logs | After a failed sync during a truncation, a replica ran on until its next append. | The truncator only logged the error. | It stops the replica at once. No directed test. |

The checker had a fault too. It allowed an exit on a full disk if the end of the log said "no space left on device", which a short
panic would also have matched. It now requires the node's own last line.

## The test can fail

Each rule was broken by itself, in one run.

| Change | Result |
| --- | --- |
| Reads skip ReadIndex | Caught after 42 s: a response's version went back. |
| A snapshot past a store starts no repair | Caught after 17 s: a move aborted with a digest mismatch. |
| A new leader refuses its own term's first proposals, which still apply | Caught after 10 s: a read returned a refused batch. |
| Witnesses are ignored at admission | **Not caught** in 60 moves. With the peers up, the heartbeat check and `isVoteSafe` remain. `TestWitnessExposesOldLog` covers the rule. |

## Results

These are the first runs of the command after the last fix. None found a violation. "Stress" is
`--concurrent-faults 9 -- --election-timeout 150ms --fixed-bulk-rate 200MB/s`. The data directories were on tmpfs, each process had
`GOMAXPROCS=2`, and the machine was overloaded by other work.

| Seed | Commit | Options | Completed moves | Aborted | Faults | Seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 41 | ccb2018 | default | 73 | 10 | 154 | 213 |
| 42 | ccb2018 | default | 71 | 7 | 173 | 215 |
| 43 | ccb2018 | default | 71 | 7 | 199 | 239 |
| 44 | ccb2018 | stress | 152 | 15 | 491 | 268 |
| 45 | afec882 | default | 61 | 11 | 150 | 183 |
| 46 | afec882 | stress | 122 | 14 | 340 | 237 |
| Total | | | 550 | 64 | 1,507 | |

- **Faults:** kill 206, pause 153, one-way network partition 117, two-way network partition 114, old disk 85, terminate 84, full
  disk 77, slow disk 75, leader transfer 72, kill of a whole group 64, wiped disk 63, failed log sync 45, low disk space 44,
  stalled disk 44, corrupt store files 43, deleted staged files 41, deleted log files 36, corrupt log files 33, node replacement
  33, failed staging sync 29, corrupt staged files 26, deleted store files 23.
- **Triggers:** random time 558, copy 368, cutover 363, control group 218.
- **Operator actions:** pause and resume 71, finalize 66, reverse 57, cancel 51, manual cutover 49.
- **Abort reasons:** "cancelled by the operator" 51, "the partition needs" 7, "is near its limit" 3, "change index no longer
  reaches back" 3. A repair raises its replica's change index floor, which is the likely cause of the aborts that name the change
  index.
- **Requests:** 870,478 answered, 132,778 refused, 3,016 with an unknown outcome; 2,545 rescans of a replica; 1,035 repairs.

Four stress runs on slightly earlier commits (seeds 31 to 34: up to 12 faults at a time, chunks of 16 KiB to 1 MiB) completed 709 moves under
2,578 faults with no violation. Seed 23 passed with `-race` after the fix of bug 4.

### On commit 2a1e0f4

Three more runs of `bulkmover fault-test --moves 70 --seed N` found no violation. They ran at once on 32 cores, under `nice` with
`GOMAXPROCS=2` and data on tmpfs, beside the 10 GB repair test and the simulation. The script that collected the output lost the
counts of seed 101 and the first counts of seed 102. A run succeeds only after its 70 moves, so at least 214 completed.

| Seed | Completed moves | Aborted | Faults | Repairs | Seconds |
| --- | --- | --- | --- | --- | --- |
| 101 | at least 70 | not recorded | not recorded | not recorded | 185 |
| 102 | 72 | 11 | not recorded | 130 | 178 |
| 103 | 72 | 10 | 174 | 132 | 233 |

### On commit b7ec317

Seeds 201, 202 and 203 completed 72, 73 and 72 moves under 127, 105 and 124 faults, with no violation; 16 more moves aborted. They ran at
once, with data on tmpfs and the pacing threshold at 1.5x.

## Cost

`TestMovesUnderRandomFaults` is a run of 8 moves or more with every fault. It took 104 s on two cores of its own, of which 54 s were
an idle wait: staging keeps a file that was never applied for 60 s.

It failed once, on two cores that it shared with other work at a load average of 250 on 32 cores. With no fault in force the source
group kept electing leaders, and a move that had caught up did not cut over within 120 s. The likely cause is a scheduling delay above
the election and freeze timeouts, under which the mover must not freeze. The test was left unchanged, so it needs about two real cores.
