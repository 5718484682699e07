# The writes that change batches omit

## Problem

A 2 GB move under 30 MB/s of overwrites took 240 s ([promises.md](promises.md), finding 10). Its copy took 99 s and left a backlog of 2.4 GB, more than the partition. A catch-up at 1.5 times
the write rate needs 2 s for each second of backlog. Half of the uniform writes during a copy precede their key's chunk, which already contains them, and batches sent them all the same.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A minimum rate for changes during the copy, or a higher one after it | Both take more from the foreground, and the first keeps every baseline probe from becoming quiet. |
| The mover alone remembers each chunk's snapshot | A stale mover's older chunk can still apply. The digest would then abort a move that had no real fault. |
| A batch names its key ranges, and the receiver requires that they contain its coverage | Chunks would have to wait for batches. It also gains nothing once the batches are far behind, which is the slow case. |
| **The checkpoint lists lower bounds on its chunks' snapshots** | |

Chunks go in key order, so the list is short: from this key on, every covered key has its writes through this index. A request carries the list, and one more bound for the keys past the coverage.
The batch repeats the bounds that it used, and the receiver rejects it unless its own imply them. Any bound may be dropped, so the list simply stops growing at 128 KiB, or about 125 chunks.
A copy that is further ahead of its batches than that omits less.

A chunk that fills a gap lowers the bounds before its end. So does a batch from an older snapshot, for the keys that it may overwrite. My first design lacked that second rule, and
would have lost a write. With it removed, 60 seeds of the simulation reported no lost write, but `TestOmittedWritesAreNeverLost` fails. That test also fails without the first rule, and without the receiver's check.

## Results

In a simulated copy of 4 GB, 42% of all the writes during a move were omitted, and 40% during a repair. No batch was rejected.

These ran alternately on `reference`: 2 GB, 30 MB/s of overwrites, lighter other traffic, and the source's leader killed at 99% of the copy. Steal time was 0 to 29%.

| Commit | MB/s | First reported backlog, writes | Destination ratio |
| --- | --- | --- | --- |
| `177d113` | 84, 98, 65 | 6,055, 6,953, 10,228 | 1.79, 1.27, 1.46 |
| **`0efb10e`** | 109, 142, 134 | 4,382, 199, 1,674 | 1.83, 1.59, 1.43 |

One earlier pair without a kill, at a steal time of up to 36% and 19%, gave 20 and 44 MB/s, with destination ratios of 1.47 and 2.18.

On `native` with 5 GB and the full traffic, on an otherwise idle machine:

| Commit | MB/s | Destination ratio | Source ratio |
| --- | --- | --- | --- |
| `9ce3852` | 40, 25, 49, 443 | 2.36, 2.37, 1.71, 1.20 | 6.62, 6.05, 2.86, 1.30 |
| **`0efb10e`** | 190, 222, 201, 90 | 0.88, 0.92, 1.16, 1.33 | 0.84, 0.17, 1.49, 2.13 |

The ranges overlap, and the ratios under 1 mean that those baselines had slow periods. This workload varies too much for four runs to give a factor.

## A wrong answer with mixed versions

`0efb10e` changed how a log entry applies, and I left the protocol version at 1. In the independent check's rolling upgrade, one replica lacked the bounds that a batch relied on, rejected
it and all later ones, and **served stale data once it led**. The version is now 2, and a chunk of version 1 adds no bound on replay, so every replica has the same list.

The commit requires the digest from a majority. The remaining replica is trusted to apply the same log in the same way, and nothing compares its digest at the activation.
That check would turn any such bug into a repair. It is not built.

## Keys that are written again

The bounds were not enough. On saturated cores, pacing held a copy of 1 GB to 10 MB/s, and its backlog of 153,000 writes took 171 s more, for a partition of 62,000 keys.

A batch that ends at its size limit now omits the keys that the rest of the backlog writes again, so each is sent about once. The search stops when it has read 256 KiB more than it has saved, so
it costs little on a large partition with uniform writes, and gains nothing there. I had rejected this ([catch-up.md](catch-up.md)) after measuring it only on small backlogs.

The simulation's exporter does not model it, and keeps its stronger invariant. `TestBacklogOfOverwritesSendsEachKeyOnce` covers it on real stores, with bounds: under 1.03 MB for 0.82 MB of records,
against 4.6 MB without it.

| Commit | Backlog after the copy, writes | Catch-up, s | Whole move, s |
| --- | --- | --- | --- |
| `0a8c06b` | 153,000, 116,000 | 171, 230 | 273, 320 |
| **`045a6f8`** | 16,000, 54,000 | 14, 26 | 32, 116 |

These are the checker's runs, and do not isolate the change: the first row shared its cores with another cluster, and the second also spares the leader ([overload.md](overload.md)).
