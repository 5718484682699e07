# Deterministic simulation of moves and repair

## Problem

The catalog, mover, resolver, repair and transfer session had never run. Their worst cases need several
faults in one order, or terabytes, and real processes reach neither often or repeatably.

## Design

`internal/testing/simulation` runs on one goroutine with a virtual clock and one seeded generator.

| Real code | Modelled |
| --- | --- |
| `catalog`, `keyrange`, `mover.Mover`, `mover.Resolver`, `repair.Repair`, `transfer.Session`, `Watcher` and `Calls`; `storemachine` (see store-machine.md); the record digest of `partition`; the truncation rule of `replica` | Raft, the network, the Peer handlers, the I/O of `storecopy`, checkpoints, staging, the stores with their exports and change index, the control group's tracker |

Options considered, none of the rejected ones built:

- **etcd raft instead of a model.** Its election jitter cannot be seeded. The model keeps what the state
  machines can observe: terms, deposed leaders, lost tails, late apply, snapshots and learners.
- **Pebble on an in-memory file system.** It has goroutines of its own, and 2 TB does not fit. A store is
  an array of value IDs with modelled sizes and an undo list for what a crash loses.
- **A few hundred keys of gigabytes each for the large runs.** The mover's thresholds are in bytes, so
  the large runs use real chunk counts (59,607 for 2 TB), and only the random runs use 40 to 200 keys.

Checks that run in every test:

| When | Check |
| --- | --- |
| Each lifecycle commit | At most one owner; the epoch rises by one; a new owner holds every key of a sequential model that knows no digest or group. |
| Each write and read | An acknowledged write has the model's version, and a refused one never commits. A scan reflects every earlier commit. |
| Each apply | The catalog's verdict and the store's state equal those of a reference replica that never fails. No key is ingested twice. Each covered key has its value at the checkpoint or a later one. |
| Each call of a mover or repair | At most 8 chunks are in flight. One majority has held an ingest's files and all earlier ones. |
| `Commit` | Every key and both digests are equal, and a majority of the destination has applied the Prepare and can recover it from disk. |
| `ReleaseSource`, `AbortMove` | Every destination replica has held the partition. The abort's cause is a known one; a digest mismatch is not. |
| Every 200 ms | The log is under its cap. |
| After the faults | Every move ends, each replica equals the model, and no extra store, staged file or export is left. In random runs one more move must complete. |

A random seed draws the cluster, the sizes, the limits and a subset of the faults, and applies them for
30 s, some timed to hit protocol steps. `TestRandomFaults` fails if any of 46 faults and outcomes
never occurs.

```
go test ./internal/testing/simulation                                                   # 150 seeds and the directed tests
go test ./internal/testing/simulation -run RandomFaults -seeds 10000 -timeout 1h -v     # the full run
go test ./internal/testing/simulation -run RandomFaults -first-seed 973 -seeds 1 -print-trace
```

Limits of the model:

- An election is one atomic step, so there are no split votes, and clients always find the owner's
  leader. Measured write gaps are therefore those of the protocol, and lower than real ones.
- Staging is a model, as `storecopy` was until [library.md](library.md). A change to the real one must be repeated here, and
  goroutines and locks are not tested.
- Members are wiped and rejoin, but no node is replaced by another, no disk is old, and no partition is dropped.

## Bugs found

No run found a lost write, a wrong read or a second owner. Seeds refer to the code before each fix.

| Found by | Bug | Fix |
| --- | --- | --- |
| Seed 347 (236 stalled alike) | Staged files of dropped commands were kept because the copy was not idle. They filled the 1 GiB limit, so the repair could never stage a file, and the cutover waited for that replica forever. | `storecopy`: a copy under repair counts as idle. |
| Seed 973 | A committed file was lost on two replicas and the third was wiped. It could not rejoin while they lagged, and the mover aborted only if all three were live. | `mover`: abort after a minute in which a majority is live and no replica can apply. `TestMoveStartsAgainWhenAFileIsLostEverywhere` |
| Seed 2492 | A follower under repair that reached only the leader never saw a durable majority, so its log grew without bound. | `replica`: truncate as far as a peer has. The first version compared first log indexes, which a restored snapshot raises too; peers now report their own truncations. `TestLogOfACutOffRepairingFollowerIsBounded` |
| Seeds 3716, 6727, 7304, 7506, 9547, 9718 | A mover with a stale catalog repeated a decided command once per round trip and filled the log. A real node stops its movers with its leadership, so this needs a second bug. | `mover`: a decided command is not sent again. `TestStaleMoverDoesNotRepeatADecidedCommand` |
| Seeds 5, 30, 39 | Two replicas lose power and forget that a promotion is committed, and the third is wiped. Nobody can be elected, although a majority has the whole log. | `replica`: sync the commit index of a membership change. The model assumes that; it does not test it. |
| Catalog property test | `BeginIncoming` with the ID of another partition's store, and a `PutMove` that changed a move's partition, were accepted, and a later command panicked. `Decode` accepted inconsistent states. | Both are refused, and `Decode` checks the invariants. |
| Key range property test | An empty or inverted range overlapped others, and was not contained in any set. | It holds no key in every operation. |

Failures that were the model's, and what changed:

- With a change index of 10 to 100 entries, under two seconds of writes, a repair restarts forever: it
  fetches changes every 5 s. A 30-entry log retention made a destination give up the final, fault-free
  move. Both limits now count as faults and end with them. The first is a real condition: a repair
  converges only if its peers' change index outlasts 5 s plus the transfer of one window.
- Seed 8449: the leader kept sending entries to a follower that could not answer. Raft's flow control
  prevents that, and the model now has it.
- The model sent the snapshot of the leader's last truncation, but a node sends its present catalog.
  Reading the code showed that, not a failure. The final run has the real behaviour.

## Rules broken on purpose

One edit at a time, in a copy of the tree, before the two log fixes above. "Seeds" is how many of the 150 quick seeds failed.

| Broken rule | Seeds | Directed test that failed, or the first violation |
| --- | --- | --- |
| `Commit` and `Unfreeze` ignore the attempt | 0 | `TestCommitAppliesOnlyAtItsAttempt` |
| Writes apply while frozen | 102 | `TestOneNodeFailsAtEachCutoverStep` and 10 others |
| A committed move can abort | 47 | "move 70 aborts after its commit" |
| A discard does not fence a move that has not begun | 1 | "3 stores for 2 partitions" |
| A discard forgets the highest ID | 4 | a replica differs from the reference |
| A prepared destination may give up | 0 | survived; now `TestPreparedDestinationCannotGiveUp` |
| A chunk older than `changes_through` applies | 17 | `TestLeaderChangeWithFullWindow`; the transfer invariant |
| A chunk may overlap the coverage | 69 | "key 0 of p0 is ingested twice" |
| A change batch may start anywhere | 2 | the transfer invariant |
| Digests are compared below `max_export_index` | 104 | `TestDigestsAreComparedOnlyAtTheNewestExport` and 3 others |
| The window is 9 | 110 | `TestLeaderChangeWithFullWindow` and 10 others |
| A change batch passes a chunk in flight | 0 | `TestChangeBatchesDoNotPassAChunkInFlight` |
| `Commit` needs only the destination's leader | 14 | "only [node7] hold its index 159 durably" |
| `Commit` does not compare digests | 0 | `TestDigestMismatchAbortsBeforeTheCommit` |
| The final batch may end before the last write | 11 | "p1 is at version 85, expected 87" |
| Each file may have a different majority | 84 | the staging rule, in 7 directed tests too |
| The resolver activates on a freeze | 150 | "p0 has two owners" |
| The source is released at once | 91 | "releases its copy before node11 holds the partition" |
| The freeze timeout is 5 s | 0 | survived; now `TestSourceUnfreezesWithoutTheDestination` |
| A repair finishes below `max_export_index` | 0 | survived; now `TestRepairFinishesOnlyAtItsNewestSnapshot` |
| A repair finishes without the peer's coverage | 12 | `TestMoveCompletesAroundOneFaultyNode` |
| A repair requests ranges that its peers lack | 1 | `TestRepairCopiesOnlyWhatItsPeersCover` |
| A repair always copies in full | 0 | `TestRepairCopiesInFullOnlyBelowTheFloor` |
| A repair keeps its change index floor (in the model's store) | 19 | `TestRepairedReplicasExportNoOlderChanges` |

Three of the 24 survived at first. The first test for the repair rule used a slow peer and random
timing, and never reached the state; its replacement orders the calls and asserts the state.

## Results

Times are simulated, with 400 MB/s per node in the directed tests.

| Test | Result |
| --- | --- |
| 10,000 seeds, first run | 8 violations, all of the log bound (above) |
| 10,000 seeds, after the fixes | no violation in 172 simulated hours: 104,955 commits, 54,512 repairs, 183,499 crashes, 25,152 wipes, 15.2 million acknowledged writes; 31 CPU minutes |
| The same 10,000 seeds on commit 2a1e0f4 | no violation in 172.5 simulated hours: 105,130 commits, 55,221 repairs, 182,780 crashes, 25,099 wipes, 15,167,532 acknowledged writes; 28 CPU minutes, 310 s with 6 seeds at a time |
| Leader change with 8 chunks in flight, prefixes 0 to 8, both groups, 3 seeds each | at most one window sent again |
| One of 6 nodes killed, powered off or paused at 20 cutover steps (360 cases) | longest write gap 618 ms |
| 2 TB move, with the source's leader killed 9 times | 63 of 59,607 chunks exported again; longest write gap 687 ms; at most 671 log entries and 735 MiB staged |
| A follower misses 500 GB of a 600 GB move, with the log truncated | receives 1.0000 times what it lacks, and 1.0010 with 5 interruptions; at most 1,472 log entries (retention 1,000) and 1,247 MiB staged |
