# Where the time of a move goes, on one machine

All runs are on a dedicated 32-core virtual machine, with the files in memory. Each figure is one run unless it says otherwise. The traced runs skipped the final scans;
[performance.md](../docs/performance.md#a-move-on-one-machine) has the checked series. A group has three nodes that end together, so there is no long tail of machines.

[The last section](#with-the-guard-that-holds-the-typical-delay) has the newest table.

## Method

A temporary build recorded each request at the generator, and in each node every wait in an emulated queue, each late wake-up, whether a garbage collection was marking, and the limits of each 100 ms.
A slow request is assigned to a collection if one overlapped it, and otherwise to the longest wait during it. That is a coincidence in time, and no proof of a cause.

The machine's memory was written once before the runs, because the first write to a page of a virtual machine is slow. First moves then were no slower than second ones, so the earlier series
(314 against 711 MB/s on `fast`) probably measured those page faults. No run without that step confirmed this.

## The table

The limit is the logical size over the rate of the narrowest device. These are first moves of commit d82e904.

| Case | Limit, s (device, MB/s) | Took, s | Until the full rate, s | MB/s while copying, and what set it | Cores of the destination's leader, before and during |
| --- | --- | --- | --- | --- | --- |
| `reference`, 3 GB | 11.5 (disk, 262) | 13.7 | 0.9 | 245: the disk | 1.4, 2.0 of 4 |
| Four shared moves of 900 MB | 6.9 (disk, 131 each) | 10.7 | 1.0 | 103 each: the disk's measured limit, and gaps between chunks | 2.2, 3.1 of 4 |
| `slow`, 1 GB | 8.0 (link, 125) | 13.1 | 1.1, and 1.5 more at the end | 95: the guard | 1.0, 1.2 of 2 |
| `fast`, 5 GB | 4.0 (link, 1,250) | 7.2 | 1.2 | 840: the guard | 1.7, 2.9 of 4 |

| Reads of | p50, ms | p99, ms | The slowest 1% overlapped, in percent |
| --- | --- | --- | --- |
| `reference`, destination | 4.3 to 5.5 | 6.2 to 8.4 | The leader's incoming queue 51, the generator 21, a follower's outgoing queue 9, the leader's collection 8 |
| Shared | 4.6 to 7.3 | 7.2 to 16.1 | The leader's collection 65, the generator's 11 |
| `slow`, destination | 4.4 to 6.0 | 6.5 to 10.5 | The leader's incoming queue 58, its collection 24, the cutover 9 |
| `fast`, destination | 2.1 to 2.8 | 3.6 to 6.4 | The leader's incoming queue 29, the generator 23, the leader's collection 14, a follower's incoming queue 10 |
| `fast`, source | 2.1 to 2.5 | 3.7 to 6.2 | The leader's collection 44, the generator 32 |

After the changes below, four shared moves of 1.8 GB took 18.2 s against a limit of 13.7, with 8% steal time. They had copied 2, 50, 90 and 100% after 1.2, 9.7, 16.3 and 17.8 s.
The slowest 1% overlapped the leader's collection (28 and 42% in the two groups) and its incoming queue (26 and 30%). The other cases were traced again only with 9 to 14% steal time.

## Garbage collections

A leader allocates 5 KB for each request. It collected every 2 to 3 s for 20 to 33 ms, and used about 50 ms of CPU time for that, at 200 ns for each object. Shared moves already use three of its four cores.

| Change | Result in shared moves | Kept |
| --- | --- | --- |
| Old entries of the log's cache lose their messages, and share blocks | Up to five objects fewer for each entry. The duration did not visibly fall | Yes |
| Collections start before the heap's goal | The assists remained. I twice misread them as late starts; probably every goroutine that allocates takes a minimum of 64 KiB of marking | Yes |
| A headroom of 640 MB instead of 222 | 3 or 4 collections instead of 11 or 12. Reads over twice the p99 during one: 0.4-0.7% instead of 0.9% | On leaders only: followers added up to 560 MiB |
| Huge pages for the heap | No change of the duration | No |
| The emulated page cache has no pointers | 14 to 25 ms for a collection instead of 29 to 35. This corrects the benchmark, and is no gain of the product | Yes |

## Link queues

Settings were switched every 400 ms within one move, without the guard. On `slow`, 91, 97, 101 and 107 MB/s gave read ratios of 1.40, 1.49, 1.47 and 1.56 outside collections; the last had no delay after late blocks.
Smaller credits, windows and blocks, and more headroom for writes, sends or followers, left that curve within its noise. Shared moves at a fixed 235 MB/s for each group ran at 95 each, with a ratio of 2.08.

- With a guard's limit far above the usage, bursts exceeded the link. The limit now rises only to 1.2 times the usage, and a slow window takes it back there. Shared ratios were 2.48 before and 2.32 after, with other causes.
- A link that never saturates has a limit of twice its capacity, which doubled the blocks. `slow` then fell from 89 to 75 MB/s; other changes came between those runs. Blocks now follow the guard's limit too.
- Late blocks also delay sends, and a request's latency includes the outgoing queue. Neither was measured by itself.
- A drain 2.5 times as strong gave shared moves 81 MB/s at 2.27, and was not kept.

## Noise

The p99 rose 2.3 to 2.7 times as much as the median, here and on separate machines, and a host's stalls leave the median alone. The guard uses that to tell them apart. In a model where short stalls begin with the move,
the mean of 250 MB/s rose from 148 to 228. Most of that came from stopping the guard of stalls on a noisy host. A first version needed no slow pause as evidence, and let a small token bucket reach a ratio of 13.

Real steal time still costs far more than a tenth. At 9%, `slow` ran at 65 MB/s (3.9); at 14%, `fast` ran at 156 (3.3). All nodes share the machine, so the move's own CPU time may raise it.

## Why shared moves exceeded 2x

A second temporary build also recorded the collections and the longer steps of each store. Five series of six runs with it chose the changes below. Each figure is MB/s (worst ratio) of one run of four shared moves.
The series ran on different machines, and some runs had up to 24% steal time, so no change has a proven gain by itself.

The leader's CPU sets the tail. It uses 2.9 of four cores, a quarter of that in the emulated connections and their system calls, and all four were busy for 21% of a traced 6 s. The links add 1.5 ms to the median, 0.25 ms for each of six crossings.
From 205 to 145 MB/s for each group, the p90 fell from 8.4 to 7.3 ms and the p99 stayed at 11 to 13. Two bursts that do not depend on the rate took most of the 1%:

- **Collections,** every 5 to 7 s. The marking takes 13 to 20 ms for only 35,000 live objects. `runtime.GC` then sweeps on two processors for 60 to 100 ms, which delayed as many requests again.
- **Change batches.** The slow requests clustered at 6.15, 8.15, 10.15 and 12.2 s after the command, where the batches of all four moves fall. The first guess was the cache's warming; without it the runs gave 85 (2.32) and 87 (2.05).

The guard let that stand for three reasons. A window counted as at most 4% slow, and the search regained each step within seven windows. The guard of stalls needs more stalls than a move of 13 s has.
And a request's wait for a core before its handler is not measured: the client's p99 exceeded the node's by 1.0 ms in the baseline, and by 2.7 ms in the moves.

| Change | Result | Kept |
| --- | --- | --- |
| None | 78 (1.65), 85 (2.28; 4% steal time), 38 (2.08; 10%) | |
| Slow requests are summed as a debt that holds the limit | In a model, 4 of 40 short moves exceeded 2 instead of 19. Real moves gave 77 (2.36) with it and 91 (2.41) without, while the bursts remained | Yes |
| Bulk work is suspended for the first 50 ms of a collection | It resumed into the sweep: a collection delayed about 50 ms of requests | No |
| The runtime starts the collections, and sweeps lazily | 25 to 95 ms of requests | No |
| Bulk work is suspended through the sweep, and collections start at 85% of the headroom, not 75% | 20 to 35 ms in most. With the debt: 81 (1.53, against a noisy baseline), 82 (1.94), and two runs with 15 and 24% steal time | Yes |
| Read rounds go to both followers during bulk work | The median fell by 0.4 ms, and the leader had more to do: 79 (2.05) and 79 (2.21), against 82 (1.91) and 87 (1.87) | No |
| Link blocks of half the size; of 1.7 times | 70 (2.41), 71 (2.40); 86 (1.95), 84 (2.22). On `fast`, half gave 723 against 696 | No |
| Staging yields to requests, one warming worker, fewer forwards by the leader, a higher limit on sends | 78 (2.16); no visible gain | No |
| A larger ballast in the generator | It lowers the baseline too; the benchmark stays as it was | No |
| The debt counts from 1.45 times the p99, not 1.7 | 85 (2.07), 81 (1.93) | As 1.55 |
| Each move has its own interval of change batches, and their reads pause for longer | With all kept rows: 78 (1.74), 66 (1.79), 84 (1.90) | Yes |

The intervals were first 1.5 to 2 s, as measured. A simulated move around a slow sender then kept 77% of its rate instead of the required 80%, so they are 2 to 2.5 s.

**The single moves paid for this.** `slow` fell from 78-85 to 64 and 74 MB/s, `fast` from about 700 to 586 and 667, and `reference` had one run at 196, on different machines.
The probable cause is the debt's 1.55: with 1.7, `fast` gave 696, 723 and 726. That constant was chosen from shared moves alone, and there was no time to measure the others first.

## What stands in the way

| Case | Limit, s | Took, s | Until 2% was copied, s | MB/s from 10 to 90% | Device's MB/s |
| --- | --- | --- | --- | --- | --- |
| `reference`, 3 GB | 11.5 | 15.3, 13.2 | 0.9, 1.0 | 212, 247 | 262 |
| Shared, 1.25 GB each; the slowest, and the first one's timeline | 9.5 | 16.0, 18.9, 14.9 | 0.9 to 1.0 | 101, 68, 90 | 131 |
| `slow`, 1 GB | 8.0 | 15.7, 13.5 | 0.9 | 74, 83 | 125 |
| `fast`, 5 GB | 4.0 | 8.5, 7.5 | 0.8, 0.9 | 622, 726 | 1,250 |

- **Shared, 100 MB/s:** with the guard's limit fixed at 300 MB/s, the moves reach 88 to 89 at ratios of 2.2 or more. The disk's measured limit is then 220 to 245 of 262, because its two slots also wait for a core. The leader's CPU time must fall first.
- **`fast`, 880 MB/s:** with the limit fixed at 1,150, it copied 930 MB/s and reached 831 in all, at a ratio of 2.55. At 1,050 it reached 788 at 2.22. A forwarding follower uses 4.0 CPU s/GB, so four cores end near 1,000.
- **`slow`, 100 MB/s:** with the limit fixed at 115, it copied 96 MB/s and reached 83. Blocks of the minimum size, 32 KiB, arrive at random and wait 0.5 ms at each incoming link, as an M/D/1 queue predicts.
- **`edges`, 330 MB/s:** it copied 311 MB/s from 10 to 90%. That run was not traced.
- **Next:** add the process's scheduling delay to each request's latency, and return the debt to 1.7. That would hold a busy leader to the client's ratio without slowing the moves whose leaders have idle cores.

## Shared moves with the final guard

Commits 41fd96b4 and 2f8eaf2e alternated on the dedicated machine. A timeout cut each run's final checks, after its report.

| Commit | Slowest move, MB/s | Worst ratio | Steal time |
| --- | --- | --- | --- |
| 41fd96b4 | 89, 93, 96 | 2.44, 2.16, 2.08 | 4%, 0%, 0% |
| 2f8eaf2e | 46, 80, 82 | 3.83, 1.68, 1.82 | 16%, 0%, 1% |

Without steal time, the stricter guard gives up about 15% of the rate to keep 2x.

## With the guard that holds the typical delay

Commit 026af53f as its default archive was built, without cgo, alternated with the release build of ba0b31a5 on one 32-core machine. Both had the newer emulation. Each figure is MB/s (worst ratio, steal time).
The first three of each row alternated. The last row, the last figure of the first two and the last two of `fast` are of 63cca9c5, on a second such machine. The rate off an overloaded source has not visibly changed.

| Case | Before | After |
| --- | --- | --- |
| `reference`, 3 GB | 153 (1.57, 13%), 198 (1.72, 2%), 211 (1.53, 1%) | 222 (1.43, 12%), 221 (1.97, 9%), 215 (1.46, 1%), 225 (1.41, 0%), 219 (1.46, 0%) |
| Shared, 1.25 GB each; the slowest | 56 (1.79, 20%), 66 (2.07, 3%), 62 (2.18, 3%) | 76 (2.16, 4%), 77 (2.12, 3%), 83 (2.21, 2%), 87 (2.04, 1%), 92 (1.88, 0%) |
| `fast`, 5 GB | 605 (1.78, 1%), 448 (1.38, 3%), 458 (1.92, 6%) | 563 (2.11, 3%), 576 (2.62, 6%), 714 (1.56, 0%), 691 (1.61, 0%), 735 (2.08, 0%) |
| 1.5 GB of `graph` off a source at 120% | 154 (1.51, 1%), 130 (1.85, 2%), 147 (1.44, 0%) | 159 (1.43, 0%), 139 (1.48, 0%), 158 (1.45, 0%), 137 (1.39, 0%), 136 (1.09, 0%) |

The next table has one run of each, with at most 3% steal time. The limit is the stored bytes over the narrowest device's rate. A group's replicas ended within 10 ms of the acknowledgement, so there is no tail of machines.

| Run | Limit, s | 2, 50 and 90% copied, s | Complete, s | Device busy, % | Destination leader's cores of 4 | Mostly waited for | Destination's read p99, ms: before, during |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `reference`, before | 11.5 | 1.0, 7.5, 12.6 | 14.2 | 81 | 2.3 | The guard, 69% | 5.5, 8.1 |
| After | 11.5 | 0.9, 6.9, 11.9 | 13.4 | 86 | 2.1 | The disk, 56% | 5.5, 7.5 |
| Shared, the slowest, before | 9.6 | 1.0, 11.3, 18.8 | 20.2 | 48 | 2.9 | The guard, 85% | 5.3, 10.4 |
| After | 9.6 | 1.0, 8.4, 14.0 | 15.0 | 64 | 3.2 | The guard, 55% | 5.3, 11.5 |
| `fast`, before | 4.0 | 1.0, 4.9, 7.4 | 8.3 | 48 | 3.3 | The guard, 65% | 3.7, 6.6 |
| After | 4.0 | 0.9, 3.8, 6.3 | 7.0 | 57 | 2.9 | The guard, 42% | 3.5, 5.5 |

The last shared move was last because its groups' guards held it: the other three ended after 13.0 to 13.3 s. What stands in the way now:

- **Shared moves: the leader's CPU time, and its collections.** It uses 3.0 to 3.5 of four cores, in a [flat profile](request-garbage.md). In traced runs it collected two or three times in a move, and about as many bursts each made 100 to 430 requests slow.
  Slow requests were 0.3 to 0.7% of all, and each burst lowers the guard's target for about 4 s. Without the guard, the moves reach 80 to 90 MB/s at ratios of 2.4 or more.
- **A lead that was not followed:** each leader sent 1.8 to 2.8 GB in the shared moves after, and 0.6 to 1.7 GB before. Sparing it again may lower the ratio at the same rate.
- **`fast`: the start, and the destination's queue.** 1.4 s pass until 10% is copied, while the guard searches. It then holds about 820 MB/s; at 940, the typical delay was 73% of the p99.
