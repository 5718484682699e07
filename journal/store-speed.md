# The store's tail latency, imports and loads

All figures are from otherwise idle 32-core AMD EPYC virtual machines, with the generator and every node on one machine and one disk.
Each table is from one machine. The host has other tenants, and equal builds differed up to threefold between tables.

## The problem

One group sustained 100,000 reads/s with 20,000 writes/s ([request-path.md](request-path.md)), but with default settings its read p99
was 31, 66 and 180 ms against a goal of 10, and a fourth run collapsed.

## The cause

Requests over 10 ms were grouped into episodes, and matched against the end times of every process's garbage collections. All 28 of the
largest episodes of two runs contained a collection of the generator or the leader. With the nodes' collectors off, p99 was still 68 ms.

- A collection of the generator stopped the world for 4 to 10 ms and marked for 15 to 24 ms. It used about 400 ms of CPU time for 85 MB of
  live objects, so 32 threads mostly contended. Requests that allocate wait for it.
- The backlog then took 100 to 200 ms to drain. The mutex profile blamed the client's queue and the runtime's stack allocator.
- A backlog left up to 8,192 idle workers. The next collection scanned and shrank their stacks, and the next backlog grew them again.

## What was tried

Read p99 in ms over 8 s; each figure is one run.

| Setting, on the old code | p99 |
| --- | --- |
| Defaults | collapsed |
| `GOMAXPROCS=4` in the generator and 32, 8 or 4 in the nodes | 20, 38, 29 |
| `GOMAXPROCS=8` everywhere | 17 |
| `gcstoptheworld=1`; `madvdontneed=0` | 43; 29 |
| `gcshrinkstackoff=1` | 8.1 |

Wrong guess: that last run suggested stack shrinking alone. With a client queue that takes no mutex (30 and 81 ms), a frame that keeps a worker's
stack from shrinking gave 25 and 31 ms at 2 KiB, and 255 and 22 ms at 4 KiB. The best runs had something else in common: no overload at the cold start.

| Step | p99 |
| --- | --- |
| 1. That queue; the generator ramps up in the warm-up and reuses contexts | collapsed, 40 |
| Step 1 with `gcshrinkstackoff=1` (not taken: a program cannot make it its default) | 17, 15 |
| 2. Step 1 with 256 idle workers for each pool instead of 2,048 | 83, 28 |
| Step 2, and reads share a node's worker for 3 ms instead of 0.5 | 21, 9.6 |
| Step 2, and the generator uses 8 cores | 10.2, 8.5 |
| Step 2, and every process uses 8 cores | 7.3, 5.6 |

Steps 1 and 2 show no gain in p99 by themselves; they removed the client's queue from the mutex profile and made the generator collect
every 2 s instead of 1.4. After 0.5 ms, reads that were only waiting for a write to apply had each got a worker, and all of them contended for one channel.

## The choice

All of these are defaults. A node starts with every core, halves `GOMAXPROCS` down to 8 while it uses under 35% of them, and doubles it above 80%.
A fixed limit would cap a large machine.

| `bulkmover bench traffic` | Read p99 | Write p99 |
| --- | --- | --- |
| Nodes on 32 cores, 15 s | 11.1, 6.1, 9.0 | 10.1, 6.2, 9.5 |
| Nodes on 8 cores, alternately with those | 7.0, 5.6, 4.7 | 7.0, 5.9, 5.3 |
| Nodes that tune themselves, 30 s, another machine | 7.9, 7.5, 7.5 | 7.6, 7.1, 6.6 |

Part of the gain is the generator's. A Go application that sends this much from one process on many cores has the same collections.
The cost of the 3 ms: in a message with four or more reads, one that waits for the disk delays the others that much longer.

## One malloc arena

Nodes use one arena to bound their memory ([follower-repair.md](follower-repair.md)). Alternate runs against `MALLOC_ARENA_MAX=256`:

| | One arena | 256 |
| --- | --- | --- |
| `import`, MB/s | 190, 183, 198 | 202, 200, 192 |
| `export`, MB/s | 215, 197, 211 | 203, 185, 195 |
| Read p99 at 80,000 reads/s of 2 GB with `--cache-size 16MiB`, ms | 24.6 (directly after the load), 3.9, 6.7 | 4.2, 3.7, 3.9 |

Throughput differs by under 10%, in both directions, and both sustain the reads. The tail may be worse with one arena; it halves a node's memory, so it stays.

## Import and export

Those runs are 2,000,000 records of 1 KiB in key order, and each export equalled its input. Both pass the goal of 100 MB/s. In random key
order one import ran at 70 MB/s, on a machine where the sorted one ran at 133: each write then needs a point read for the digest.

## Loading the benchmark's data

A batch skipped its point reads if the store had no record within its key range. Concurrent batches arrive out of order and are applied
together, so that rarely held, and point reads were 20 to 25% of a node's CPU time in a load of `edges`. One scan now resolves the keys while they are
dense. With `GOMAXPROCS=4`, one run each, the load of 1 GB rose only from 37 to 42 MB/s. The rest is per key and evenly spread over decoding,
the memtable, flushes and compactions. `blobs` loads at 134 to 217 MB/s.

Rescanning the replicas during the model's scan shortened that gigabyte's check from 8.8 s to 4.5 s. Kept data is reused without a scan if the
partition's version equals that of the saved model.
