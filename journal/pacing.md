# Pacing bulk work

## Problem

A move must keep foreground p99 within 2x on both groups, with no bandwidth to configure. Unpaced it does not: at a fixed
270 MB/s on `reference`, a 3 GB move ran at 179 MB/s and raised the destination's p99 5.4 times for reads and 4.7 times for writes.

Two kinds of limit had to be handled. A FIFO device gets slower gradually. A token bucket, such as a cgroup or cloud disk cap,
costs nothing until it is exceeded. On a machine capped at 250 MiB/s, with 256 KiB direct writes beside a synced log:

| Bulk rate, MB/s | 0 | 200 | 240 | 280 |
| --- | --- | --- | --- | --- |
| Log sync p99, ms | 0.9 | 1.4 | 1.6 | 55 |
| Log sync maximum, ms | 3.7 | 1.9 | 44 | 82 |

## Signal

The starting design listed log sync time, peer round trips and scheduler delay on every node. They were not built. A 256 KiB write
ahead of a sync raises the sync's latency by half and a client's by a quarter, so a limit on each part would be either too strict or
arbitrary. A slow follower also harms nobody while the other is fast. The leader's own handler latency contains all of them, in the
proportions that matter.

A p99 cannot be estimated in 100 ms from 75 writes, but it can be controlled: p99 is within a factor of the baseline exactly when at
most 1% of requests exceed that threshold. The controller integrates the excess over that allowance into the logarithm of the rate.

The leader does not see the time between the client and its handler. On the test machines that was over half of the client's p99
(8 ms against 21 ms), which makes the controller stricter than the promise there.

## Attempts

All on separate 4-core machines, with 250 MiB/s disks and 2.5 Gbit/s, `blobs`, 10,000 reads/s and 1,500 writes/s at the source and
half of that at the destination. Each row is one run of 20 to 55 s. The machines' speed varied by up to 2x between runs (steal time
reached 55%), so only large differences mean anything. Ratios are the worse of reads and writes, at the client.

| Change | MB/s | Source | Destination | What it showed |
| --- | --- | --- | --- | --- |
| Threshold 1.35x; each probe replaces the baseline | about 50, falling to 20 | 1.52 | 1.28 | Stalls come in bursts, so a 1.2 s probe usually holds none and underestimates the p99. Each probe then lowered the rate further. |
| Threshold 1.6x; a probe replaces the baseline only if it is slower | 81 | 1.22 | 1.55 | |
| No controller, 200 MB/s | 156 | 1.93 | 4.41 | |
| One rate per group, set by its leader; excess is repaid (new machines, TLS from here on) | 36 | 1.15 | 1.10 | Compactions counted as bulk work, so the baseline omitted every flush and compaction, and the move was blamed for them. |
| Compactions count in the baseline; a limited leader exports nothing | 66 | 1.19 | 1.70 | The destination now limits. |
| No controller, 150 MB/s, 1 MiB window per file | 139 | 1.69 | 3.21 | |
| The same with a 128 KiB window and 32 KiB frames | 119 | 1.81 | 1.92 | Bursts matter more than the rate. |

On one machine with `reference`, the second row's rule failed the other way: a probe that caught a stall raised the threshold for a
minute, and destination ratios reached 2.7 to 3.8. Now a probe only joins the 15 s baseline, unless the request rate has changed 2.5
times. In the same runs each member had its own controller; their rates drifted apart, and the slowest was left behind as a straggler
and fetched 356 MB of a 1.3 GB move from its peers. Hence one rate per group.

A wrong guess: that per-chunk fsyncs and ingests caused the destination's tail. A separate process on the same machines measured its
own UDP round trip and fdatasync before and during a 150 MB/s move. The round trip's p99 rose from 3.8-4.1 ms to 7.3-9.6 ms, and the
sync's from 1.1-2.2 ms to 2.6-5.3 ms. The network, a user-space tunnel there, is the larger part. Each file began with a burst of one
flow-control window, so the window is now sized from the measured round trip (256 KiB up to 4 ms). A constant small window would
have limited a 20 ms link to about 100 MB/s.

## Whole moves

| Controller | Setting | MB/s | Worst ratio |
| --- | --- | --- | --- |
| First row above (`ecae854`) | One machine, `native`, 5 GB, alternating with the next row | 93, 58, 69 | 4.8, 1.04, 5.1 |
| 1.6x, one rate per group (`1427b54`) | The same | 39, 144, 27 | 2.1, 1.45, 1.54 |
| The same (`22df7be`) | Separate machines, 20 GB | 18 | 1.45 |
| 1.8x, a 40 s baseline, no repayment | One machine, `native`, 5 GB | 91 | 5.9 |
| 1.7x, a 15 s baseline, recovery to 80% at 25%/s | The same, stopped at 71% | from 110 down to 20 | not reported |
| The same, recovery to 92% at 60%/s (`43bd387`) | Separate machines, 20 GB | 59 | 2.07 |
| The same at 1.5x, which is the present default | Separate machines, 20 GB | 42 | 1.32 |
| The same | One machine, `native`, 5 GB, a tenth of the reads and a quarter of the writes, other tests running | 66, 41 | 1.44, 1.57 |

The 18 MB/s move began at 90 MB/s and was worn down: the threshold stayed near 12 ms, while the rate wandered between 11 and 82 MB/s with
the excess never repaid for long. Each stall of the shared hosts cut the rate by up to a quarter per interval, and it regained at most 3% a
second. The controller now returns quickly to the rate that it had sustained. The 40 s baseline was a mistake: it included the cold caches after the start, which
put the write threshold at 33 ms on the destination, where the p99 had settled at 7.6 ms.

The threshold went back to 1.5x because 1.7x broke the limit of 2, and the move is the side that must yield.

**The controller is not good enough yet.** It has no evidence of whether a cut helped, so it follows the baseline's errors in both
directions. On one machine the p99 of two consecutive baselines differs by up to 5 times, without any move. At 25 MB/s there, about 1%
of writes still exceeded the threshold, and the cause was not found. The candidates are the log's checkpoint every 30 s, with
its flushes and compactions, which a probe holds back; and the file system's journal commits for each chunk, which all nine nodes share.
The next design to try compares interleaved periods at two rates, so that drift cancels and a cut is kept only if it lowers the pressure.

A source pays for one read and three sends from one bucket, so its rate must be 4/3 of the move's. At a fixed rate, a separate bucket for
exports gave 109, 99 and 110 MB/s against 80, 94 and 73; its effect on the source's p99 was not measured, and it is not shipped.

## The controller in a model

`internal/pacing/budget_test.go` closes the loop around two device models, at capacities of 30, 262 and 2,000 MB/s, five seeds each.

| Device | Share of capacity | p99 ratio |
| --- | --- | --- |
| FIFO queue | 83-85% | 1.45-1.51 |
| Token bucket | 95-98% | 1.11-1.14; 1.55-1.77 at 30 MB/s, which is below the initial rate |

The gain is high (70%/s) only after seconds without pressure, and stays at 3%/s until any excess has been repaid, so the controller
meets a token bucket's limit rarely and slowly.

## Order within the budget

Equal shares for a move's eight files would make them all finish together, with the window then empty while eight exports run.
The bucket therefore serves jobs in turn and, within a job, the oldest file first. This was not measured by itself.

`--fixed-bulk-rate` replaces the controller, for measurements like those above.
