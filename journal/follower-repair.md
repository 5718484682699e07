# Repair of a lagging follower

## The problem

A follower that is down during a move misses files that were never in the log, and the log is truncated past it meanwhile.
Raft's usual answer is a snapshot of the whole state. Here that would send every partition of the group again for any outage,
and the transfer must not restart when it is interrupted. The requirement is at most 1.1 times the missed bytes, with
bounded log, staging and memory.

## Options

| Option | Cost |
| --- | --- |
| Keep the log and the staged files until the follower returns | Unbounded disk use on the healthy nodes. |
| Send a Pebble checkpoint of every store | All data of the group, whatever was missed, and it starts over if interrupted. |
| Send the table files that the follower lacks | Replicas compact independently, so they share few files. |
| **Use the move's transfer, from the follower's own checkpoint** | Chosen. Each store keeps a change index, and exporters rewrite what they send. |

Only the last was built, so there are no figures for the others.

A Raft snapshot holds only the catalog, which has each store's last index. A store below that index is repaired. It asks its
peers for the ranges outside its coverage and for the keys changed after its applied index, and ends on one peer snapshot with an
equal digest. The checkpoint is written with the data, so a restart resumes. The log is not pinned: if it is truncated again, the
repair only needs a later snapshot. A store is copied in full only if it is missing or damaged, or if no peer's change index reaches
back far enough. That index holds 1/8 of the partition's size in keys, within 4 MiB and 1 GiB.

## The measurement

`TestFollowerReceivesOnlyWhatItMissed` kills a destination follower about a sixth of the way through a move. The move completes,
the source group is destroyed, a new partition is loaded until the log is truncated past the follower, and a third partition
takes 100 writes a second throughout. Then the follower restarts. The interrupted variant kills the follower after a quarter
and the leader after half of the repair, and caps the follower's disk so that the repair takes at least 3 s.

```sh
GOMAXPROCS=$(nproc) go test ./internal/testing/scenario -count=1 -v -parallel=1 -timeout=2h \
  -run TestFollowerReceivesOnlyWhatItMissed -repair-megabytes=1000 -step-timeout=30m
```

It needs about 7 times the given size on disk, under `$TMPDIR`. Chunks are 1/300 of the size, up to the default of 32 MiB, and the
log retention is 1/64, up to 64 MiB. "Missed" is logical bytes, and counts a key once per write. "Received" is the follower's
downloaded file bytes; it omits log entries and change batches under 256 KiB, so a ratio can be below 1. Peaks are the highest
of the group's three nodes.

Nine nodes with 4 cores each on one 32-core machine, whose load average from other work was 40 to 190. The rates are therefore low
and vary: across the fixes below, the uninterrupted repair ran at 43, 113, 36 and 238 MB/s.

| Run | Missed | Received | Ratio | Rate | Peak log | Peak staging | Peak RSS by quarter |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 GB | 1,089 MB | 1,081 MB | 0.992 | 238 MB/s | 57 MB | 650 MB | 513, 537, 640, 788 MB |
| 1 GB, interrupted | 1,094 MB | 1,084 MB | 0.991 | 72 MB/s | 54 MB | 613 MB | 401, 586, 745, 887 MB |
| 1.6 GB, interrupted, 32 MiB chunks, 8 cores | 1,672 MB | 1,697 MB | 1.015 | 74 MB/s | 88 MB | 849 MB | 700, 887, 1,048, 1,056 MB |
| 20 MB (the default), 5 runs interrupted | 24 to 25 MB | 25 to 26 MB | 1.017 to 1.025 | | 4.6 MB | 28 MB | under 150 MB |

The peak log comes from loading the new partition at full speed. RSS rises at 1 GB because exports fill the block cache, which
may use 768 MiB: its own 256 MiB and the unused memtable budget. It levels off once each exporter has read that much, as the
third row shows. The simulation covers 500 GB (`simulation.TestFollowerMisses500Gigabytes`).

### At 10 GB

Commit 2a1e0f4, with `-repair-megabytes=10000 -step-timeout=12m`, so 32 MiB chunks and 64 MiB of log retention. Each subtest ran once
and passed, on a 32-core AMD EPYC virtual machine with `GOMAXPROCS=32`, and used 64 GiB of disk at its peak. The interrupted one shared
the machine with three fault tests and the simulation, all under `nice`; the other ran alone. The rates are not comparable for that reason.

| Run | Missed bytes | Received bytes | Ratio | Repair time | Rate | Test time |
| --- | --- | --- | --- | --- | --- | --- |
| Uninterrupted | 10,664,213,744 | 10,673,117,510 | 1.001 | 25.3 s | 421 MB/s | 287 s |
| Interrupted | 10,661,120,336 | 10,645,966,602 | 0.999 | 20.8 s | 511 MB/s | 269 s |

| Peak in MB | Follower down | Quarter 1 | Quarter 2 | Quarter 3 | Quarter 4 | The test's limit |
| --- | --- | --- | --- | --- | --- | --- |
| Log, uninterrupted | 228.2 | 130.4 | 80.7 | 81.1 | 81.6 | 279 |
| Log, interrupted | 192.3 | 62.3 | 62.7 | 63.6 | 64.1 | 279 |
| Staging, uninterrupted | 851.9 | 817.0 | 892.6 | 922.3 | 979.9 | 1,074 |
| Staging, interrupted | 904.9 | 878.5 | 1,045.0 | 902.4 | 867.5 | 1,074 |
| RSS, uninterrupted | 811 | 1,191 | 1,136 | 1,093 | 1,092 | 1,611 |
| RSS, interrupted | 970 | 1,281 | 1,158 | 1,191 | 1,203 | 1,611 |

Log and RSS are flat. Staging has the least margin: it reached 97% of the test's limit in the quarter after the follower's restart.
In the uninterrupted run it rose in each quarter, by 163 MB over 7.5 GB received; one run does not show where that levels off.

## What was not flat at first

**RSS.** It rose by one byte per byte read, past the cache's size. The Go heap stayed under 400 MB. Pebble allocates cached blocks with
`malloc`, and glibc keeps a freed block in the arena of the thread that allocated it. RSS of the three replicas of a 1.3 GB
partition after the load and five full scans, one run each:

| Allocator | RSS in MiB |
| --- | --- |
| glibc, default arenas | 2,165, 1,784, 1,865 |
| Build without cgo | 1,208, 1,113, 1,169 |
| `MALLOC_ARENA_MAX=1` | 1,060, 865, 922 |
| `mallopt(M_ARENA_MAX, 1)` at start (chosen) | 1,195, 931, 937 |

One arena means one lock per cache miss. [store-speed.md](store-speed.md) has its cost; the environment variable overrides the choice.

**Staging.** It reached 751 and 899 MB against 512 MiB of applied files and a window of 27 MB. The first guess was that paced deletion
had fallen behind, but goroutine dumps showed no collection waiting. A restart forgets which files were applied, so the earlier
process's files stayed for 60 s on top of the limit, and counted against the 1 GiB quota that a repair needs. A file that has another
hard link at start-up now expires as soon as its store is idle. The peaks in the repair became 640 and 613 MB.

**Log.** With a retention of 1 MiB it stayed at 3.9 MB through a whole repair, just under the cap at which writes are refused. Replicas
take checkpoints independently, and one cannot truncate until a majority has flushed through its own. If its checkpoint was a few entries
later than its peer's, that took another half retention of writes, or 30 s. Past the retention the interval is now 1 s, and the log stays
under 1.1 MB in the same repair.

## Changes are five times slower than chunks

A follower that has missed a load gets it as change batches, because its empty store covers every key. `TestSpeedOfARepair -missed-megabytes 1500` (blobs, files in memory, no traffic, all nodes on four cores)
took 16.0 s, or 94 MB/s, and 3.3 s on an empty disk. Two more runs gave 94 and 90 MB/s.

| Phase of a batch of 8 MiB | Median, ms | Runs in parallel |
| --- | --- | --- |
| Export | 28 | No: a batch starts where the previous one ends |
| Download | 7 | Yes |
| Apply | 72 | No. Over half is the reads of previous records, which aim at 50 ms and yield to requests. |

| Option | Result |
| --- | --- |
| Read the previous records at full priority, as for the log | The apply took 25 to 61 ms instead of 89 to 111, and the export became the limit. Alternating with the present code, under about 30% steal time: 90, 71, 54 and 43 MB/s against 61, 49, 49 and 73. No gain is shown, so it was not kept. |
| Export several batches at once, between predicted indexes | Not built. It needs the first option too. A batch that ends early wastes the later ones, and each must know the write results of its predecessor. |
| Copy in full if that sends at most 1.1 times the missed bytes | Not built. It helps only a follower that has under a tenth of the partition, and not one that falls behind in the middle of a load. |

## Limits

- An interruption repeats up to one window, 256 MiB by default, so the 1.1 bound needs at least 2.7 GB missed per interruption.
- A repair converges only if its peers' change index outlasts 5 s plus the transfer of one window.
- A repair is paced with all other bulk work, and goes before moves. Under foreground pressure it is slow.
