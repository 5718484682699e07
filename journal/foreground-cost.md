# A cheaper foreground

## The problem

On separate four-core machines, 10,000 reads/s and 1,500 writes/s cost a leader 2.4 to 2.9 cores and each follower 1.0, so a move's own CPU time
pushed the leader into queueing. In profiles from there, `pebble.Get` was 25 to 32% of a leader, and the memtable's skip list alone 7 to 9%. Much of
the rest of `Get` was the first use of memory for a block cache that was still growing. Packets and thread wake-ups were most of a follower.

All figures below are from 32-core AMD EPYC virtual machines with every node and the generator on one machine. The host was busy: the development
machine's load average was 25 to 120, and the benchmark machine's CPUs waited for the host for 1 to 90% of the time that they ran.
**Nothing here was measured on separate machines.** Variants ran at the same time or alternately.

CPU time is a weak measure for this system. When it is slow, more calls share each message, round and sync, so a saving shows partly as smaller batches.

## Everything together

`bench traffic --shape graph --size 50MB`, plaintext, each node of the group pinned to four cores. "Before" is the same commit with these changes
reverted. Three alternating runs of 9 s.

| Requests/s | Leader's cores before | After | Read p99 before, ms | After |
| --- | --- | --- | --- | --- |
| 11,500 | 3.08, 3.08, 3.09 | 2.69, 2.62, 2.87 | 6.6, 15.7, 5.0 | 7.8, 7.9, 4.6 |
| 23,000 | 3.42, 3.44, 3.63 | 2.98, 3.04, 3.20 | 103, 53, 23 | 79, 19, 16 |
| 34,500 | 3.49, 3.76, 3.80 | 3.50, 3.51, 3.50 | collapsed, 537, 115 | 3,015, 159, 22 |

In the quietest run, the same p99 of 22 to 23 ms holds at 1.5 times the rate. In the other two the factor is between 1 and 1.5. The goal of twice
the rate is missed. A follower's CPU time barely changed: 1.07 to 1.28 cores before and 1.04 to 1.22 after, at the lowest rate.

## Each change by itself

With 200-byte records, TLS, the `reference` profile and 11,500 requests/s. Each column is three runs.

| Step, each added to the last | TCP segments/s, development machine | Benchmark machine | Leader's cores there |
| --- | --- | --- | --- |
| Before | 8,459, 7,490, 7,703 | 5,345, 6,196, 5,114 | 1.06, 0.98, 0.97 |
| 1. Overlapping rounds go to a quorum | 7,381, 7,454, 6,795 | 5,352, 5,947, 4,841 | 0.89, 0.97, 0.93 |
| 2. Responses return on their request's stream | 6,816, 6,425, 6,337 | 4,618, 5,424, 4,356 | 0.90, 0.96, 0.90 |
| 3. The record cache | | 4,285, 5,191, 4,387 | 0.87, 1.01, 0.90 |
| Not taken: `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | | 4,435, 5,695, 4,522 | 0.86, 0.93, 0.88 |

Steps 1 and 2 remove 14 to 19% of all segments, the clients' included. Their CPU gain is within the noise on loopback, where a packet is cheap.

1. **Read rounds** (`replica/read_heartbeats.go`). An answer confirms all earlier rounds, so three rounds in flight can alternate between two followers. In a model
   that halves their heartbeats. A lone round still goes to everyone. The rule that each follower has a heartbeat for the oldest unconfirmed round
   replaces a hedging timer and any tracking of health. Not built: a fixed choice of the fastest follower, which stalls reads when that one stalls.
   Not built: counting append responses as confirmations, because they wait for a sync.
2. **Responses.** Each lane was written by one end only, so TCP acknowledged its messages with packets of their own. Not built: clearing `TCP_QUICKACK`,
   because a sender with a small congestion window would then wait for the 40 ms timer.
3. **The record cache.** In two pairs of concurrent profiles of 10 s, a leader's point reads fell from 2.35 and 2.44 s to 1.70 and 1.85 s, and its total from
   11.2 and 11.3 s to 10.5 and 10.5 s. A follower's writes took 0.95 and 0.94 s before, and 0.86 and 0.90 s after. Wrong guess: that a loop would show the gain.
   `BenchmarkZipfianRequests` gave 7.4, 8.7 and 9.0 µs without the cache and 8.4, 12.0 and 7.0 µs with it. A loop keeps Pebble's code and the skip list in
   the CPU's caches, and a node does not. fastcache was chosen because the garbage collector does not scan its entries.
   Huge pages for malloc may gain a further 2 to 8%, but glibc reads that setting only when a process starts, and it would raise the RSS.
4. **`Scan`, `MultiGet` and `Batch` on the stream,** measured together with the read limiter, one concurrent pair of `graph` runs at 11,500 requests/s: the leader
   fell from 2.17 to 1.82 cores, the generator from 1.72 to 1.21, and segments from 17,900 to 8,900 per second. A scan that outgrows 64 KiB is repeated as a unary call.
   Not built: ending its page early, which would cut an export into pages of 64 KiB. A result over 4 KiB also takes that path while 2 MiB are unsent, so large
   values cannot fill the stream. Its own budget and HTTP/2's interleaving then apply. That rule has a test but no measurement.

## Shedding reads

Under overload, thousands of runnable reads shared the Go scheduler's queues with Raft and the mover. `readlimit` keeps them in its own queue.

| Option | Why not |
| --- | --- |
| A limit of `GOMAXPROCS` reads or more | A read that needs only the CPU runs to its end, so that limit is never reached. |
| A fixed lower limit | Reads that wait for the disk would hold it. The limit therefore rises by the block reads in progress. |
| Refuse by the scheduler's delay | A move's own CPU time or another process would cause refusals. |
| One short timeout | It refuses the backlog after an election, which would have drained. |
| **Three quarters of the cores, and a 20 ms timeout once the queue has lasted 0.5 s** | |

Only the last was built. The Go client retries refused reads, so an open-loop overload still ends in long latencies, as the 3,015 ms above shows. In that run
no request failed and the write p99 was 344 ms. Without these changes, 58,000 of its 93,000 writes failed.

A move of one of two 100 MB `graph` partitions off a four-core leader that was offered 57,500 requests/s, about 1.5 times what it could serve.
Three alternating runs of 24 s, with all changes of this entry or none. The move began after 4 s, and its destination was not pinned.

| | Before | After |
| --- | --- | --- |
| The move, s | 2.0, 3.2, 2.9 | 1.9, 1.5, 1.9 |
| Its cutover, ms | 14, 86, 87 | 6, 16, 64 |
| "leader changed" lines of the source's nodes after the first election | 6, 6, 6 | 0, 0, 0 |
| Failed reads, thousands | 63, 182, 109 | 0, 14, 0 |
| Failed writes, thousands | 61, 148, 104 | 9, 61, 28 |

So the mover has no priority of its own, only a short scheduler queue. More writes than reads still fail; the cause was not examined.

What remains: under overload each read gets a goroutine after 3 ms, and growing their stacks was 15% of one leader's profile.

## Against commit 4000748

`bench traffic --profile reference --tls --shape graph --size 30MB --warmup 2s --duration 5s`, with files in memory on the development machine, not on
separate machines. Nodes had `GOMAXPROCS=4` and were not pinned.
"Old" is `4000748` with the `graph` workload added to its benchmark, and its own client. "New" is `eee4404`. The variants alternated
in three rounds, whose load averages were 75 to 105, 40 to 90 and 9 to 32. Steal time was not recorded. Every answer was right. Read p99 in ms:

| Requests/s | Old | New | New, with lower thread priority |
| --- | --- | --- | --- |
| 11,500 | 25, 26, 6.3 | | |
| 17,250 | 32, 30, 8.1 | | |
| 23,000 | 45, 36, 12.7 | 47, 26, 6.8 | |
| 34,500 | 83, 24, 26 | 92, 38, 7.9 | |
| 46,000 | | 111, 72, 23 | 100, 20, 19 |
| 69,000 | | 85,000 failed, 207, 782 | |

Only the third round was quiet. There, a p99 of 8 ms holds at 2.0 times the rate (writes: 7.6 and 8.8 ms), but one of 23 to 26 ms at only 1.3 times.
The busy rounds show no consistent gain. **Twice the rate is not established.**

Not taken: running each flush and compaction on a locked thread with its niceness raised by 5. Its p99 was lower in all three pairs, but it always ran
second while the machine's load fell, and its effect on compaction debt under heavy overwrites was not measured. It needs a run on quiet machines with pinned nodes.

## Loading in random order

`BenchmarkRandomOrderLoad`, 400 MB of 60-byte records, `GOMAXPROCS=4`, compactions included. The three variants ran at the same time, four times.

| Step | CPU s/GB | MB/s |
| --- | --- | --- |
| Before | 329, 354, 355, 340 | 7.4, 3.7, 4.0, 6.0 |
| A batch enters the memtable in key order, and a large one bypasses the record cache | 290, 303, 308, 294 | 9.2, 4.2, 4.8, 7.4 |
| Also: runs of absent keys use one iterator, and filters in the bottom level | 186, 209, 203, 205 | 13.1, 6.2, 6.1, 9.5 |

That is 1.5 to 1.8 times the rate, against a goal of three. Reads were 54% of the CPU time before and are 38% now: a filter probe in each level and a memtable seek.
Without any read, the CPU time would fall only to about 125 s/GB, so the goal also needs cheaper compactions.

The bottom level's filters cost 10 bits per key on disk. Transfer files still have none, so a move costs the same, and a moved store gains them as it is compacted.

**The digest's read was not deferred.** This is an estimate, not a measurement. One memtable holds about 300,000 small keys, and a store of 3 GB has about 190,000 blocks,
so a sorted pass for each flush would read most of the store. It would also need the old values across a crash, a pass inside each freeze, and a pass before
every comparison between replicas. The read is about 12% of a follower under Zipfian traffic, and 9% with the record cache.
Not built either: a filter in memory over all keys of a new store. It would remove most of a first load's reads, but not after a restart or a move.
