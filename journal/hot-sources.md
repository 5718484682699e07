# Moves off a hot group

## The problem

Users move data to relieve a hot group, and [such moves were the slowest](split.md#exports-on-saturated-cores): 4 to 77 MB/s. Beside a `graph` overload, the neighbors' p99 was
[2.2 to 3.1 times its baseline](fair-shares.md#results), for an unknown reason.

## Method

**Scaled down:** each source node has one core and `GOMAXPROCS=1`, so that only Go's scheduler orders its work. The other six nodes and the generator share three cores.
The profile is `reference`, the files are in memory, and the neighbors get 1,000 to 1,500 reads a second. A move carries 800 MB of `graph`, from the same files in each run. The machine was shared:
one build's capacity varied from 25,000 to 40,000 requests a second, so these runs show causes and not gains. **Full size** is a dedicated machine of 32 cores.

**The benchmark measured its own generator.** An overload keeps 16,000 requests waiting in it. Their stacks made each of its garbage collections last 90 to 600 ms, and the destination's
neighbors, in the same process, had a baseline p99 of 127 to 391 ms. From a second process it was 17 ms. `--capacity` gives alternating runs the same load.

## Where the time went

Execution traces and profiles of scaled-down runs at 1.2 times the capacity, in percent of a node's core:

| | Exporting follower | Leader |
| --- | --- | --- |
| Export | 33 | 0 |
| Reads and the handlers of writes | 13 to 18 | 17 |
| Applying writes, and reading their previous records | 8 to 10 | 11 |
| Raft, gRPC and the emulation | 10 to 12 | 20 |
| Compaction | 0 to 16 | 0 |
| Idle | 18 to 25 | 52 |

Those are from after the yields below. The first traces showed:

1. **Nothing was sent for the first 2 to 3 s.** A follower had five exports, which took its CPU slot in turns, and so all ended together. The suspects were wrong: the yields and the run queue left the exports 29% of the core.
2. **The network is polled last.** Go polls it only when no goroutine is ready, or after 10 ms. While reads, an export or a compaction occupy every processor, a Raft message waits for the end of the busy period,
   and a neighbor's call has four such hops. A compaction ran for up to 17 ms at a time.
3. **Collections began at the heap's goal** (`249->249 MB, 249 MB goal`), so 17 of their 27 ms were assists of whichever goroutine allocated. They caused the neighbors' worst seconds.
4. **An overloaded leader is half idle.** Those stalls hold the fair share's window at its lowest, and a window is a rate for calls that mostly wait for other nodes.

## A low priority in Go

| Option | Result |
| --- | --- |
| `sched_yield` | It was the only yield. It helps if the kernel has another thread to run, but the goroutine keeps its processor. |
| `runtime.Gosched` | The scheduler takes the global queue before it polls. In `TestYieldOnTheOnlyProcessorRunsAGoroutineWhoseInputHasArrived`, the reader then almost never runs. |
| A short sleep | Not built: an expired timer precedes the poll too, and one that has not expired can last 1 ms. |
| Threads with a higher niceness | Not built: they need spare processors, and can hold a lock while they wait for a core. |
| **Signal an eventfd, and wait for the poller to report it** | Chosen. The goroutine continues only once nothing else is ready. It is skipped while a processor is idle, which then polls. |

Exports, scans, flushes, compactions, a limited partition's reads and a stream that refuses a burst yield in that way after each 150 µs of work. A scan's yields may take half of its time. So each CPU slot
is a reservation of half a core, whatever the load: a quarter of a node. The slots go to a job's oldest scan, so the first chunk leaves after 0.4 s.

Warming and the reads of change batches yield too; that was not measured by itself. The node also starts each collection itself. The first version of that missed four of five, because
each change of `GOGC` moved the goal, so the runs below that precede 95f7f493 had little of it.

| Scaled down, one run each, in order | MB/s | Write gap, ms | Goodput of the source's reads, move over baseline |
| --- | --- | --- | --- |
| Before | 91 | 1,023 | 0.77 |
| Yields of scans and reads, ordered slots, early collections | 130 | 1,097 | 0.46 |
| Also yields of compactions, a cheaper export, and other work on the mover's start and end | 154 | 876 | 0.81 |

The destination had a fixed rate in these runs, because it shared its cores with the generator.

Three alternating runs of d82e904 and 6dab4e25 had `GOMAXPROCS=2`, the default on one core, and 16,800 requests a second. No node had an election.

| | d82e904 | 6dab4e25 |
| --- | --- | --- |
| MB/s | 117, 129, 95 | 141, 120, 127 |
| Write gap, ms | 1,688, 987, 741 | 830, 593, 523 |
| Goodput of reads, move over baseline | 0.65, 0.70, 0.85 | 0.57, **0.48**, 0.80 |
| p99 of the successful reads, likewise | **3.12**, 1.49, **34** | 1.45, 1.95, 1.04 |
| Writes served in the baseline, a second | 2,030, 1,479, 2,101 | 1,318, 1,133, 1,702 |

The gain in the rate is within the noise. Fewer writes are served, probably because the window follows the neighbors' baseline, which the next section lowered.
One run with the leader at 80% of its core reached 199 MB/s, at a source ratio of **4.7**.

At full size and 1.2 times 81,000 requests a second, one run each: 2 GB moved at 195 MB/s before these changes, and 3 GB at 343 MB/s with them and with other work on the mover and on pacing.
The copy's share of those 8.7 s was 7.9. Its roofline is 730 MB/s, from the disk. The second run had no search for the capacity, and so colder caches and half of the goodput.

## The wait for a read's round

A neighbor's get was timed inside the leader. Its rounds of ReadIndex were limited to three in flight, which tended to start together. The next read then waited a whole round trip, and so
every delay of a round counted about 1.5 times. Further rounds now start 0.75 ms apart, up to 16.

| p99 in ms, scaled down, one run each | The wait for a round | The round | The get, in the leader | In the client |
| --- | --- | --- | --- | --- |
| Three rounds, without and with the overload | 1.9, 4.0 to 4.5 | 3.6, 7.1 to 9.0 | 5.1, 10.9 to 12.1 | 7.0, 18.7 |
| Spaced rounds | 1.2, 1.3 to 1.4 | 3.2, 5.2 to 7.0 | 4.0, 6.3 to 11.8 | 5.9, 12.4 |

## How large the window may be

I expected the yields to permit a larger window. They do not. Full size, `bench overload --kind graph`, one run each; the ratio is the worse of reads and writes where both were recorded:

| Window | Offered a second | Served | Neighbors' ratio |
| --- | --- | --- | --- |
| Feedback, before the spaced rounds and the corrected collections | 500,000 | 63,000 | 2.28 |
| Fixed at 0.5, 1 and 2 times the ordinary one, likewise | 500,000 | 74,000, 89,000, 95,000 | 2.16, 2.28, 2.99 |
| **Feedback,** with both | 500,000 | 82,000 | 2.17 |
| A call is slow at 1.8 times the baseline instead of 1.45, and a stall counts for a quarter | 500,000 | 87,000 | 2.61 |
| **Feedback** | 60,000 | 53,000 | 1.75 |
| That looser feedback | 60,000 | 54,000 | 2.22 |
| Fixed at 1.5 | 60,000 | 59,000 | 3.54 |

The generator's send delay had a p99 of 1.6 to 3.0 ms in these runs, which is part of each ratio. Passing a limited partition's writes through the read slots, to give them the low priority too, gained nothing in two scaled-down pairs.

## What stands in the way of relief

A group serves about 53,000 requests a second with its neighbors within 2x, and 81,000 when it is saturated. After a split at 1.5 times the latter, each group gets 61,000, and refuses a part of the writes.
Two groups therefore cover about 1.3 times the capacity. The one run at full size, with 2 GB and before the spaced rounds, ended at a served share of about 82%.

The writes are the limit: a leader spends about 80% of its time on them once followers serve the reads, and neither their handlers nor their apply have a low priority. No part of that profile is over 15%.

The search for the capacity reached 81,000 only because it raises the load in steps. Each step became the partition's usual traffic, and the neighbors' latency beside it their baseline.
[A baseline with a long memory](gradual-overload.md) has since ended that.

Scaled down, with 400 MB and 18,000 requests a second, the group served 62 to 70%. The relief took 16 s, over 30 s, and 15 s, of which the split and the move were 4 to 5. The write gaps were 438 to 772 ms. The
neighbors' ratios of 3 to 8 say little, because the destination shared its cores with the generator.

## A low priority for writes

A partition's priority is now low from a quarter of its window on, and the leader tells its followers. Its writes pass through the read slots, and each replica yields once before it applies a batch.

The host stole so much time that runs could not be compared. Each change was therefore switched every second within one run, at a fixed window of 1.5 times the ordinary one and 18,000 offered requests a second.
The table has the neighbor's p95 of reads in ms, without and with the change, from one run each.

| Change | `GOMAXPROCS=1` | `GOMAXPROCS=2` | Kept |
| --- | --- | --- | --- |
| A yield before each apply | 52, 40 | 57, 64 | Yes. In two quieter pairs of whole runs on one processor, it took the p95 from 12 to 18 ms to 9 to 13 |
| Writes pass through the read slots | 45, 33 | 53, 39 | Yes |
| Yields between the reads of an apply | 48, 43 | | No |

**It first halved the writes that the lowest window served,** from about 1,800 a second to 900. A smaller window makes smaller batches, whose overhead raised a write's measured cost from 84 to 216 µs, so that fewer
fitted the window. Such a partition is now charged only for the part of an apply that grows with its writes, which restored 1,400 to 2,100.

Twice the window was as good for the neighbor in the first seconds of several runs, so I suspected that the lowest one is too low. Switching between 0.5 and 1.5 times the ordinary one every second refuted that:
the p95 was 8.9, 6.8 and 6.6 ms against 11.9, 8.6 and 8.6.

**Garbage collections now decide the relief.** On one core, each takes 20 to 30 ms and comes every 9 s. Until the first one, a partition often got 3,000 to 4,600 of its 5,400 writes a second, with the neighbor's p99 at
1.3 to 1.5 times its baseline. The collection's slow calls then took the window to its lowest, where it stayed. Every other interval of 5 s has a p99 of three to four times the baseline, at any window. A shorter collection is the next step.
None of this was measured at full size, which needs about 24 cores.

## Reads that are forwarded after a cutover

On `slow`, a moved partition's median read stayed at 78 ms for over 10 s, from 5 ms. The guess was that the read-back slowed its neighbors, and that its share fell for that. But the median was still 82 ms
after both had ended. Its client kept calling the source, which forwarded 100 KB responses over a link of 20 ms. A proxy rejected each response over 64 KiB, reserved its memory, and read it again. That doubled
the partition's work at the destination, which filled its window.

The proxy now reserves a decaying maximum of the recent responses beforehand, up to 16 MiB for all reads, so that a silent owner cannot hold more.

| Median read in ms, one run each | Before the cutover | 0.2 to 2.2 s after it | 2.2 to 5 s | 7 to 10 s | Refusals |
| --- | --- | --- | --- | --- | --- |
| Before | 5 | 290 | 212 | 82 | 397 |
| Predicted sizes | 5 | 31 | 28 | 27 | 0 |

20 ms of what remains is the link. The Go client follows the move, and does not pay it.
