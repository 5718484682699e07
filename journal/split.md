# Splitting a store inside its group

A hot partition took its overload along when it moved. To move a part, the group must first divide one store into two, without a pause that grows
with its size, and the part's cutover must still compare an exact digest. [ranges.md](ranges.md) covers the directory and the client, and
[docs/architecture.md](../docs/architecture.md#a-split) the result. Unless a figure is given, an option was rejected by reasoning, and not built.

## Bounds

| Option | Why not |
| --- | --- |
| Move a filtered part of the store | The source has no digest of that part, so the cutover would compare nothing. |
| A range's coverage is its bounds | The first plan. It replaces 32 uses of the full key range in 23 files, and breaks the repair's rule that coverage only grows. |
| Excise later, and filter until then | Every export, scan and scrub needs the filter, and one that forgets it is silently wrong. |
| **A range keeps full coverage, and is empty outside its bounds** | Chosen. The excise is atomic with the new state. The mover, the window, exports and warming did not change; a chunk outside the bounds is empty. |

The catalog has the bounds and the atomic prefix in the store's record, and not in the partition's. A commit, its reversal and a quarantine each build a new
record of the partition, and would have had to carry them.

[merge.md](merge.md) has the reverse operation.

## Who creates the upper store

| Option | Why not |
| --- | --- |
| The parent builds the finished upper store | It opens, narrows and closes a database while its own writes wait. A replica that missed the split needs a second path. |
| The parent skips that if the upper store exists | An empty one exists once its repair has begun. A parent that then replays the split from an outdated copy would drop the only instance of the upper keys. |
| **The parent leaves an unchanged clone beside it, and the upper store's own goroutine decides** | Chosen. Both stores then apply the same command. A repair that passes a split uses the same two steps. |

The first version opened an empty upper store while it waited for the clone. A new Pebble database raises its format version step by step, with a sync for each, so it now waits unopened.

**The test with a power loss at every sync found a defect in Pebble's checkpoint.** A reopened database creates its manifest only at its first change. Until then
`Checkpoint` copies 0 bytes of the old one, and returns no error. An idle store that was split after a restart would have lost its upper keys on that replica. The clone now follows a flush of the state, and
`TestCloneOfAReopenedStoreHasItsRecords` covers that.

An excise cannot end at the last key of a table ([excise-drops-records](bugs/damage.md#excise-drops-records)). For such a key, the upper store excises a few more keys and ingests them again.

## The digest

| Option | Why not |
| --- | --- |
| Scan first, and split afterwards | Three hours for each terabyte before the copy can start. |
| Take the destination's sum as the digest | It is free, but then a record that an exporter has lost is never noticed. |
| Scan both parts | It reads at least twice as much, and nothing checks that the parts sum to the whole. |
| One replica scans | If its records are wrong, every replica adopts a wrong digest, and the scrub then condemns the right ones. |
| **Split at once with provisional summaries; two replicas scan the smaller part** | Chosen. |

The lower store keeps the parent's digest, and the upper one starts from 0. Each is then off by a constant, and the two cancel. Writes do not change the constant, so replicas can
scan at different indexes, and still compare their results. The replicas' digest samples keep working too. A further split extends the set whose constants cancel.

The scan is the scrub's [record check](record-check.md): it holds no snapshot between its steps, and resumes after a restart. The counts and sizes are divided by the leader's estimate,
which is in the command, because disk reservations and sweeps use them.

## Measurements

One machine with four cores for the cluster, shared with other work.

| `BenchmarkSplit`, ext4, one run each | The lower store serves after | The upper one after |
| --- | --- | --- |
| 64 tables | 5 ms | 9 ms |
| 4,000 tables | 61 ms | 126 ms |
| 64,000 tables | 1.3 s, and 1.6 s in a profiled run | 2.4 s, and 2.7 s |

That first version missed the goal of 2 s above about 50,000 tables. In a later profile at 64,000, the links took 1.12 s, Pebble's consistency check 0.34, directory listings 0.35, the cache's eviction 0.26, and our
list of tables 0.23.

| Option | Result |
| --- | --- |
| **Link the tables before the command** | Chosen. The leader asks each replica to prepare, and proposes the split when they have. The links are volatile; a replica without them links during the pause. |
| **Open a new clone without the checks for damage, and evict the cache afterwards** | Chosen. The clone has just been made from an open store. These changes were timed only together with the first. |
| A checkpoint of the upper keys alone | Not built. It would halve the time of an even split, but the clone would no longer be an exact copy of its parent. |
| Open the clone beforehand | Not built. It would have to follow its parent's flushes and compactions. |

| 64,000 tables, three alternating runs, ms | The lower store serves after | The upper one after | Preparation, outside the pause |
| --- | --- | --- | --- |
| Before | 2,034, 2,367, 2,117 | 3,139, 3,567, 3,206 | |
| After | 484, 414, 468 | 966, 1,003, 952 | 1,655, 1,456, 1,766 |
| After, one profiled run | 559 | 1,234 | 1,629 |

**The pause still grows with the tables,** by about 15 µs for each, in Pebble's manifest, open and excise. By extrapolation it reaches 2 s at 130,000 tables, which is 2 to 4 TB. The preparation and the pause together take 2.5 s at 64,000.

Nine nodes in memory held 800 MB of 200-byte records, under 3,000 reads and 750 writes a second. In one run, `partition split --by size --to 2` took 3.1 s. The leader applied the split in 6 ms.
The parts had 398 and 402 MB. The scans took 2.5 and 2.7 s, and the cutover waited for them. No request failed, and the history was linearizable.

Each follower exports half of the part, and scans all of the smaller one. If reads limit the move, an even split therefore takes up to 1.5 times as long as the move alone. That is calculated, not measured.
The destination's sum could replace one of the two scans.

## Tests

The simulator splits ranges under all of its faults, and crashes nodes after the durable steps of a split. 1,500 further seeds found two things:

- **Three seeds broke the transfer invariant.** The mover of an aborted move outlived it, and sent a change batch from after a later split, which lacked the removed keys. That move could not commit, but a backup's chain
  could have passed a split in the same way. A session that is no repair now treats a split like the floor of the change index.
- **Seed 627 exceeded the simulator's bound on the log.** Six ranges were moving into a group whose leader applied slowly, and the source had changed its leader 398 times. The log held 814 ingests and 553 repeated
  `BeginIncoming` commands, many from stale movers, and no command of a split. The log's cap [now refuses both](move-overhead.md#two-bounds-that-did-not-hold).

| Rule removed | Failing seeds of 100 | Also fails |
| --- | --- | --- |
| A split raises the epoch | 90 | Every directed test |
| The mover ignores a provisional digest | 71 | `TestOnlyTheCutoverWaitsForTheDigest` |
| A repair narrows its store | 66 | `TestFollowerThatMissedSplitsCopiesNoChunk` |
| Bounds are checked at apply | 52 | `TestSplitSurvivesPowerLossAtEverySync` |
| A repair adopts a summary with another provisional index | 34 | |
| A reverse move needs the kept copy's bounds | 19 | `TestSourceKeepsItsCopyUntilEveryDerivedRangeIsReadBack` |
| The source waits for derived stores | 0 | The same |
| Two replicas must agree | 0 | `TestWrongRecordsOfOneReplicaDoNotBecomeTheDigest` |
| A clone replaces no newer store | 0 | The required event `clone discarded` |
| A narrowed repair rejects older exports | 0 | Nothing; `TestNarrowedRepairRejectsExportsFromBeforeTheSplit` was added |
| A restarted copy begins after the split | 0 | `TestReverseMoveAfterASplitStartsItsChangesAtTheSplit`. The cutover's comparison would abort such a move. |

`fault-test --moves 60` passed with seeds 1 to 3, which had 87 splits and 82 moves of ranges.

## Costs

- A follower that missed a split or its `AdjustDigest` copies only the changes, but cannot check the digest that it adopts. It rescans the store, and answers no client until then.
- No rescan, scrub or recovery by the digest runs while a digest is provisional. If a block of each part is damaged in every replica, the digests stay provisional, and neither part can move.
- The upper store starts with an empty block cache, and both lose their cached records. The page cache is shared, because the tables are the same files.
- A table that the split cuts keeps its whole file until both stores have compacted their parts of it.

## The garbage in cut tables

Pebble compacts no table because it is virtual, so an idle range kept its sibling's records for ever. A partition of 570 MB was split into 31 ranges, and every other one moved.
One replica of each group then held 622 MB together, against 554 MB before the splits. The garbage is at most two tables for each level, so only small ranges have much.

| Option | Result |
| --- | --- |
| Rewrite the tables at the split | Not built. A split would write data, although the hard links waste nothing while both parts stay. |
| Excise the table, and ingest its records again | Not built. That blocks writes, and ends open snapshots. |
| Compact its key range | Not built. Pebble's `Compact` rewrites a table of the bottom level only if a higher level overlaps it. |
| **Delete a key that is too long to exist, and compact that key** | Chosen, for files with one link. The same run ended with 543 MB. |

The compaction obeys the deferral after a move, so the space returned within 100 s, and not yet after 15 s. A file that several ranges of one group still link is left alone.

## The time of the command

With nine nodes on four cores and 570 MB, `partition split --by size` took 0.6 s beside 12,000 requests a second, whose slowest took 67 ms. Beside an import that saturated the cores, five splits took 1.1 to 2.2 s.
The command described the partition again afterwards, and waited half a second for its digests. It now counts that time from the start of the split, and five splits took 0.8 to 1.0 s.
Each series ran once. The slowest request took 0.6 s in both. With a compiler and a second cluster on the same cores, one of 15 splits still took 2.6 s.

## Time to relief

`bench relief` ran twice on four cores of a busy machine: one for each group's three nodes, and two for the generator and the control group. The load was 1.5 times the measured capacity.

| Partition | Sample and split | Move | Longest write gap | Served before, after | Relief |
| --- | --- | --- | --- | --- | --- |
| 300 MB | 1.75 s | 146 MB in 104 s | 1.3 s | 53%, 97% | 108 s |
| 150 MB | 1.73 s | 69 MB in 35 s | 1.1 s | 44%, 78% | none in 15 s |

The generator's send delay had a p99 of 377 and 553 ms, so the neighbors' latencies (over 50 times their baseline) and the served shares do not describe the nodes alone.
Both moves ran at or below the pacer's minimum rate of 2 MiB/s, and the second waited for its export for about 30 s.

### Exports on saturated cores

The first guess was that the source's guard yields to the overload. It was wrong: in a reproduction `limited_by` was `export`, the guard permitted 31 to 41 MB/s, and the exporters mostly
used under 10. In goroutine dumps, all three sampled scans had just returned from `sched_yield`, which a scan called after every 16 KiB. On a saturated core each call lasts
a time slice of the other threads, and 16 KiB in 3 ms is 5 MB/s. A follower that serves reads, or shares its cores, can be saturated too.

| Option | Result |
| --- | --- |
| No yields | Not built: requests on a core that is not saturated would wait behind a scan's time slice. |
| **A scan's yields take at most a quarter of the time, after the first 10 ms** | Chosen. It needs no signal of overload, and below that share every yield remains. In the model with yields of 3 ms, the scan works for about 75% of the time instead of 1.6%. |
| A minimum for the guard's limit while the moving partition is overloaded | Not built. With a core for each node, the source's guard was at 32 to 117 MB/s in the one run that was traced. It fell to 6 in a run with one core for the group. |

Old and new are 99cc258 without and with the bound. All runs used `reference`, `graph`, files in memory, and neighbors with 500 reads/s and 75 writes/s. **The machine was too noisy to size the gain:**
each run measures the capacity again, so the offered loads differ, and the generator's send delay had a p99 of 12 to 1,745 ms. The rows are in the order of the runs within each setting.

| `bench --source-load 1.2 --quick` | Version | Offered, requests/s | Steal time | MB/s | Source reads: goodput ratio | Their successful p99 ratio | Write gap, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 500 MB, a core for each source node | New | 23,114 | 32% | 45.3 | 0.86 | 1.19 | 347 |
| | Old | 26,266 | 9% | 50.4 | 1.00 | 1.24 | 197 |
| | New | 45,467 | 4% | 64.1 | 0.81 | 1.22 | 246 |
| | Old | 47,921 | 15% | 48.4 | 1.02 | 1.03 | 234 |
| | New | 33,760 | 3% | 77.2 | 1.26 | 0.88 | 198 |
| | Old | 30,013 | 0% | 74.0 | 1.01 | **7.19** | 330 |
| 200 MB, two cores for each group | Old | 19,100 | 3% | 26.2 | 1.01 | **9.11** | 125 |
| | New | 24,162 | 23% | 24.6 | 0.87 | 1.81 | 540 |
| | Old | 14,995 | 65% | 7.6 | 1.34 | 1.68 | **2,599** |
| | New | 10,556 | 22% | 35.9 | 1.01 | **15.02** | 108 |
| | Old | 15,605 | 54% | 5.5 | 0.63 | 1.24 | 1,757 |
| | New | 8,847 | 35% | 10.8 | 0.96 | 1.63 | 395 |

`bench relief --size 100MB` had one core for each group. Each pair ran at the same time on separate cores, and moved 43 to 46 MB. No run was relieved in the 6 s after its move.

| Pair | Move, old and new | Served share before and during it, old | The same, new | Write gap, old and new |
| --- | --- | --- | --- | --- |
| 1 | 17.5 s, 10.7 s | 38%, 10% | 36%, 15% | 1.1 s, 1.8 s |
| 2 | 13.1 s, 11.6 s | 67%, 48% | 58%, 24% | 1.1 s, **2.1 s** |
| 3 | 16.0 s, 6.9 s | 52%, 30% | 58%, 19% | 1.5 s, 0.8 s |

| Earlier single runs | Old | New |
| --- | --- | --- |
| `bench relief`, 46 MB moved | 71.1 s, with a write gap of 18 s, during the steal time of the next row | 8.8 s |
| 100 MB, one core for each group | 2.8 MB/s, with 66% steal time and a write gap of 19 s | 5.2 MB/s, with none |
| 200 MB, one core for the source | | Stopped: nothing was copied after 16 s, in which the leader changed |
| 200 MB, a core for each source node | | 37.7 MB/s |

The bound shortened the move in each pair, and in two of them the hot partition was served less meanwhile. **No run reached the target of 80 MB/s,** and `export` is still the most frequent limit.
The sources had up to 360 runnable goroutines, behind which a scan probably waits after each step of its pacer; that was not measured. Nor was a real move off a source that is not overloaded.

## 200 splits, moves and merges on real processes

`fault-test --range-operations 200 --concurrent-faults 2` ran 12 nodes with files in memory, two runs at a time on four cores. Every run below had a linearizable history, equal replicas, and an export equal to its model.

| Seed | Splits, moves, merges | Kills, pauses, power losses | Stores at the start and end, MB | Their records, MB | Stores over records | Writes with an unknown outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 57, 90, 55 | 149, 69, 89 | 628, 590 | Not measured | | 362 |
| 2, first run | 201 together | Not printed | 511, 576 | 570 at the end | 1.01 at the end | Not printed |
| 2 | 55, 95, 51 | 156, 75, 81 | 512, 578 | 498, 573 | 1.03, 1.01 | 362 |
| 3 | 58, 90, 53 | 156, 70, 84 | 516, 622 | 499, 583 | 1.03, 1.07 | 433 |

**The first run of seed 2 missed the check as it was then written,** which allowed 1.1 times the stores' first size. The workload fills more columns of each row over time, so the records themselves grow by 15 to 17%.
Seed 1 passed that check only because its first size was 22% above the other seeds'. The check now allows 1.1 times the size of the records, and the last two rows used it.
The end size is the first measurement within that limit. The unknown outcomes were not divided by cause.

The load now gives each row the content of eight writes, which is the workload's steady state, and the check also applies the first size again. With up to 40% steal time on four cores:

| Seed | Result |
| --- | --- |
| 3 | 58 splits, 90 moves and 53 merges, under 162 kills, 80 pauses and 89 power losses, without a violation. The records had 497.7 MB at the start and 498.3 at the end. The stores had 674 MB, with the load's garbage, and then 505. |
| 2 | Stopped after 5 operations: the emulation of a power loss did not copy two nodes' files within its 10 s. |
| 4 | Stopped before the first operation: the load exceeded its 120 s. It took about 100 s in the other two runs, because the test's log has a cap of 1 MiB. |

Two earlier runs had 99,000 such rows, and their loads timed out too.

An earlier attempt found one more defect, which is fixed: a follower that relayed a write to a merged range returned the final `NOT_FOUND` of the directory. The client now forgets that range, and retries.

## Merges and a missed split, by hand

One run on 12 nodes used a partition of 610 MB, beside another cluster on the same four cores. Merging an upper range of 610 MB took 17.5 s. Moving and merging one of 302 MB took 24 s, and merging 485 MB took 2.3 s.
No request of a concurrent client failed, and the slowest took 202 ms. A follower that had missed a split of 307 MB received 2 MB in all, for the changes and another partition of 2 MB.
