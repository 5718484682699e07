# A default move raises p99 more than twofold (partly fixed)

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
source. No pacing of the move can prevent that. It needs a fair share of reads for each partition, which [came later](fair-shares.md).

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

**Still open.** [docs/performance.md](../docs/performance.md#a-move-on-one-machine) has the latest runs.

- Syncs that stay slow for a second whatever the move does then. `pacing.TestKnownIssueSuddenDiskStallExceedsLatencyLimit` shows it.
- The overloaded source, whose test is in `readlimit`.
- One of nine moves on `slow` (2.06 for reads), and three of eight runs of eight moves. They need a quiet machine, and have no test.
- Separate machines were not measured again.
