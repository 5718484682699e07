# Writes to a group that cannot keep up

## Problem

Under 30 MB/s of overwrites, one source acknowledged no probe for 40 s, although it kept applying writes ([promises.md](promises.md), finding 7). Its leader's disk was at its cap for a minute, and then
the machine lost about one core to its host. Reads took 7 ms on average, so the Raft loop was not stuck. The budget of 128 MiB held over 4 s of writes, and nearly every write waited in that queue past its deadline.
A cutover's commands wait in the same queue.

## A limit from the delay

Only the last was built. The fair queue below has replaced it.

| Option | Why not |
| --- | --- |
| A smaller fixed budget | It must hold several 32 MiB batches, and any constant is wrong for some disk. |
| Drop writes whose deadline has passed | They wait in the log, where they cannot be dropped. |
| Refuse while the oldest write is over 0.5 s old | Whenever the queue empties, the clients' retries refill all of it at once. |
| **Limit the bytes to what the group completes in 0.5 s** | |

Each write gives an estimate: the bytes in progress at its admission, over its delay. A slow write lowers the limit to that estimate, and a fast one raises it. The limit
is at least 4 MiB, and ends 5 s after the last slow or refused write, so a healthy group takes bursts as before.

In a model with 1.08 and 17 times more writes than the group completes, delays stay within 0.6 s at the full throughput (`TestOverloadedGroupRefusesWritesInsteadOfDelayingThem`).
The first seconds of a sudden overload can still fill the whole budget. The limit is shared by a group's partitions.

On real processes with the leader's link limited, acknowledged overwrites rose from 0 to 15-19 MB/s, and the gap of unary probes fell from 57 s to 0.6 s. The Go client that sent the load
still had gaps of 14 s (finding 11).

## A fair queue at both ends

### Where the time went

All runs had 12 nodes on 5 or 10 cores of a busy machine, and calls with a deadline of 5 s. A probe is one small write at a time.

- **16 KiB values:** resends raised the leader's input to 90 MB/s. Each attempt, reads included, waited up to 0.6 s in the stream's queue, and a probe needed up to 6 attempts.
- **1 KB values:** the leader refused nothing at first, because 4,096 unanswered calls stop the stream. The queue alone delayed every call by 4 s. The guess that a window should adapt to refusals was therefore wrong.
- **4 MiB batches:** the onset filled all 128 MiB, and every client had a gap of 4.4 s.

### Options

| Option | Result |
| --- | --- |
| A client window that shrinks on refusals | Not built: see 1 KB values. |
| A small initial limit that refuses | Not built: it refuses a healthy group's bursts. |
| One client limit per group | Not built: writes at a paused leader would block those for its successor. |
| **`writelimit` in the replica, and per node in the client** | 4 MiB plus the recent completions; a share per partition and size; the excess waits. Alone, it gave gaps of 0.63 s with 16 KiB values, and no resends. |
| **No retry near the deadline, and a longer backoff** | With 16 clients, the share of unknown outcomes fell from 21% to 0. Resends did not fall. |
| **A write costs at most 20 MiB** | Without it, 32 MiB batches ran at 105 MB/s against 124 before. |
| One size class under 256 bytes | Probes of 30 bytes had a gap of 7.3 s behind 200-byte writes; 0.56 s without that class. |
| A mutex in the limiter | With 80,000 writes/s offered by a client on 4 threads, acknowledged writes fell under 800/s (2 runs), as they did to 0 before. |
| **`serialExecutor` instead** | 25,000/s or more in the same test (2 runs). |

The limiter also counts the bytes in progress for the log's cap, which had its own counter.

### Results

One run each, before and after. The first two rows are the independent checker's, which passed; their earlier figures are those of finding 11. Rows with * were measured with the mutex.

| Load | Link, Mbit/s | Longest probe gap, s | Unknown outcomes | Acknowledged, MB/s | Worst read p50 in that client, ms |
| --- | --- | --- | --- | --- | --- |
| 30 MB/s of 16 KiB | 340 | 13.8 to 0.63 | 6% to 0 | 15 to 17 | |
| 30 MB/s of 16 KiB | 410 | 12.7 to 0.75 | 6% to 0 | 19 to 21 | |
| 40 MB/s of 16 KiB, 16 clients | 340 | 5.0 to 0.51 | 10,815 to 0 | 18 to 19 | 987 to 19 |
| 32 writers of 4 MiB batches * | 340 | 4.4 to 0.44 | 48 to 0 | 17 to 20 | 16 to 14 |
| 15,000/s of 200 bytes * | 50 | 3.0 to 0.57 | 0 to 0 | 2.3 to 2.2 | 2,682 to 49 |
| 60 MB/s of 1 MB values * | 340 | To 0.67 | To 0 | To 20 | To 20 |
| 80,000/s of 200 bytes | No limit | 13.0 to 1.1 | 54,802 to 0 | 1.6 to 6.8 | 5,872 to 46 |

With 16 clients, the run before had 5 cores and the run after had 10; on 5, with the mutex, the gap was 0.73 s. A healthy group, in mostly alternating runs:

| Measure | Before | After |
| --- | --- | --- |
| 4 writers of 32 MiB batches *, MB/s | 140, 131, 142 | 157, 135, 148 |
| 2,000 writers of 16 KiB *, MB/s | 153, 137, 148 | 153, 149, 147 |
| 8,000 writers of 200 bytes, writes/s | 67,000, 65,000, 67,000, 63,000 | 58,000 *, 56,000 *, 66,000 *, 57,000 |
| `import` in key order, median and range of 9, MB/s | 193 (139 to 232) | 178 (143 to 214) |
| `import` in random order, MB/s | 71, 72, 88 | 72, 70, 66 |
| Write p99 at 40,000 reads/s and 15,000 writes/s, ms | 105, 39, 21 | 27, 18, 6 |
| Gap at a cutover under 20,000 writes/s, ms | 262, 128, 254 | 155, 140, 213 |
| Gap at a paused leader under 20,000 writes/s, ms | 868, 862 | 865, 867 |
| Unknown outcomes at that pause | 5,029, 5,120 | 3,070, 3,070 |

### What remains

- A client that saturates its cores with small writes loses about 10%. With the mutex, the limiter took a quarter of its CPU time there.
- A probe of the same partition, size and client as the excess is part of it, and had gaps of 2.4 to 7.3 s.
- One 32 MiB batch occupies a link of 340 Mbit/s for 1.6 s, and gaps were then up to 2.2 s.
- Each client may send 4 MiB, so 16 clients still sent 200 MB/s to a leader that completed 19.

### A move off the overloaded source

400 MB under the first row's load, with the mutex. Every answer was right. The leader exports change batches over its saturated link, which delays its log.

| The leader exports | Move, s | Longest gap, s |
| --- | --- | --- |
| Change batches, as on `f5a9c0a` | 121 to 149 (6 runs) | 1.7, 1.7, 2.0, 2.7, 2.8, 3.4 |
| Only the final batch, while it is spared | Every cutover failed for 240 s (2 runs) | |
| None, while it is spared | 38, 48, 69 | 0.77, 1.1, 0.95 |
| None while it is spared, the latest batch was a staged file, and a follower is not demoted (`045a6f8`) | 37, 50, 45 | 0.71, 0.98, 1.03 |

The extra conditions leave a light load's final batch on the leader, which is often spared, and keep it off a follower that applies late.

With a follower also paused at the freeze, the checker then saw one gap of 2.19 s. A trace of the batches showed that the leader was often not spared at all: its baseline
was overloaded too, so pacing reported no limit. It also took every batch while both followers were demoted, because its exports were fast and only its downloads slow.

| Variant | Longest gap, s |
| --- | --- |
| `045a6f8` | 1.56, 0.87, 1.90 |
| A spared exporter counts as slow when all others are demoted | 1.15, 1.06, 1.05 |
| The same, and the leader is always spared | 0.94, 1.11, 0.79 |
| The same, but always only in a catch-up, which leaves the copy as it was measured | 1.14, 0.71, 0.85, 1.19, 0.97, 1.03 |

`61b3dcd` is the last row, and also counts a spared exporter's download time. [promises.md](promises.md) has its runs.

## A move off a CPU-bound source, on separate machines

The build of about `071b936`. Seven 8-core AMD EPYC virtual machines, nodes on four cores, TLS, 250 MiB/s and 2.5 Gbit/s enforced from outside.
The partition was **4 GB** of `graph`, not 20 GB, beside 500 MB per group, with baselines of 8 s. These are all the runs, in order, back and forth on the
same data. Three of each were planned; the machines' allowance was mostly lost to idle time. Every answer was right.

| | `--source-load 1.2` | `--source-load 1.2` | `--source-load 0.9` | `--source-cpu 0.9` |
| --- | --- | --- | --- | --- |
| Requests/s offered to the partition | 48,961 | 86,462 | 63,514 | 55,104 |
| **MB/s** | **131** | **186** | **201** | **222** |
| Move, and its catch-up (sampled every 2 s), s | 30.3, 13 | 21.4, 6 | 19.8, 5 | 17.9, 5 |
| Write gap, ms | 315 | 438 | 241 | 220 |
| New terms: source, destination | 0, 2 | 0, 0 | 0, 0 | 0, 1 |
| Source's goodput ratio: reads, writes | 0.96, 1.00 | 0.72, 0.69 | 1.02, 1.00 | 0.96, 1.00 |
| Source's p99 ratio of successes: reads, writes | 1.83, 4.94 | 2.59, 2.83 | 1.51, 2.44 | 1.80, 2.11 |
| Destination's p99 ratio: reads, writes | 3.03, 2.66 | 3.63, 4.35 | 0.65, 0.54 | 2.63, 2.57 |
| Destination's baseline read p99, ms | 45 | 56 | 98 | 36 |
| Generator's send delay p99, ms | 45 | 50 | 29 | 47 |
| Steal time over busy time: generator; five of the six nodes | 43%; 3-36% | 21%; 2-38% | 18%; 14-36% | 8%; 4-34% |

The promise held: each move completed with a gap under 2 s, and the source kept its leader. 200 MB/s was missed at 120%. **Every run scores 0,** because some p99 ratio is over 2.

- **Fixed costs.** At most 1% was copied after 2 s. The copy then ran at 230 to 410 MB/s, mostly limited by the latency controller.
- **The catch-up** began 100,000 to 220,000 writes behind. That backlog grows with the copy's duration, so a larger partition may not amortize it.
- **The controller's comparisons are noisy on a saturated leader.** Consecutive read ratios were 9.05, 1.77, 0.46, 0.63, 4.16, 0.46 and 6.84, and the limit stayed at 130 to 190 stored MB/s.
- **The destination's new terms** were not traced. The two of the first run took under 10 ms each, and the handovers logged in the minutes around it had the cause `steal_time`.
- **The destination's ratios include the generator's delay.** One process sends both the overload and the destination's traffic. A separate generator was not tried.
- **The measured capacity is the best step of 3 s.** At 0.9 of it, and at 90% of the cores, reads already failed before the move or had a p99 over 0.6 s.

One run on the busy development machine (1.5 GB in memory, `--source-load 1.2`, 2% steal time) gave 118 MB/s, a gap of 404 ms, no new term, and destination ratios of 5.8 and 5.0.

`bench` scored every real overload 0, since over 1% of its requests fail by definition. It now compares such a source's successful requests: at most twice their p99, and at least half their rate.
The second limit mirrors the first and has no other basis. The rule changes none of the scores above.

## A leader's log at its cap

Finding 8 refused writes for 120 s for another reason. Both followers had truncated their logs, so neither saw a need to flush through the leader's slightly later checkpoint. A follower now
flushes within 1 s while its leader's log is over half of the cap. Other peers do not count: one that cannot flush would make the group flush every second.
