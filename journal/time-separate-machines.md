# Where a move's time goes on separate machines

One machine cannot show this: its nodes share one disk and 32 cores, loopback has no jitter, and its limits are emulated.

All runs use TLS and virtual machines whose network is a user-space tunnel on the machine's own cores, with a round trip of 2 to 3 ms. Disks and links are capped from outside at
250 MiB/s and 2.5 Gbit/s. Processors differ by up to a factor of 2 between machines. Steal time is given as a share of busy plus stolen time. Each machine's `/proc` and each node's
`bulkmover_transfer_seconds_total`, which was added for this, were sampled once a second.

## One move on seven machines

**The question.** The present pacing had never run on separate machines, where e38d108 moved at 39 to 77 MB/s, and 22 to 36 when moves shared groups.
How fast is it there, what does each node wait for, and what do plain streams reach on the same machines?

Commit 11228066, default settings, one run. Six data machines have 8 cores, of which the node has four. The move is 16.0 GB of `blobs` under the `reference` traffic, with empty page caches. Every check passed.

**It took 267 s, which is 59.9 MB/s. The limit is 61 s:** each destination replica writes 16.1 GB to a disk of 262 MB/s. Plain streams delivered 172 and 219 MB/s when asked for 180 and 240, at source p99 ratios of 1.5 and 2.0.
The destination's ratios had a spoiled baseline; its median latency rose 1.9 and 2.3 times.

| Phase | Ends, s after the command | Note |
| --- | --- | --- |
| Start | 0.6 | The first bytes have arrived |
| Copy | 251 | |
| Catch-up | 261 | It waited for one replica |
| Cutover | 261.1 | 22 ms; the write gap was 126 ms |
| Last replica complete | 267 | |
| Read-back, each replica | 332, 337, 344 | At 140 MB/s |
| Deletion at the source | 392 | |

| Node | Steal time, % | Busy cores: machine, node | Disk busy, % | Disk MB/s: read, written | Link MB/s: in, out | Its transfers waited for, % of the move |
| --- | --- | --- | --- | --- | --- | --- |
| Source leader | 27 | 2.4, 1.8 | 36 | 25, 23 | 2, 10 | It exports only changes |
| Source follower | 50 | 1.9, 1.1 | 31 | 44, 21 | 2, 66 | Pacing 24, an export 17, the receiver 51 |
| Source follower | 56 | 1.8, 1.0 | 39 | 33, 18 | 1, 47 | Pacing 42, an export 10, the receiver 39 |
| Destination | 20 | 1.8, 1.2 | 27 | 30, 73 | 62, 32 | Pacing 51, a write 2, the sender 37 |
| Destination | 29 | 1.4, 0.9 | 27 | 8, 72 | 64, 18 | Pacing 60, a write 4, the sender 30 |
| Destination | 16 | 2.2, 1.5 | 28 | 25, 72 | 62, 27 | Pacing 43, a write 1, the sender 47 |

| Reads, ms | p50 before | p50 during | p99 before | p99 during |
| --- | --- | --- | --- | --- |
| The source's other partitions | 24 | 13 | 105 | 49 |
| The destination's | 21 | 10 | 90 | 42 |

The generator's machine had 65% steal time before the move and 41% during it, so these give no ratio.

- **No resource was busy. The nodes waited for their own pacing,** and a wait for the sender was mostly one for the sender's pacing. The limits of the links and of disk reads were at 20 to 130 MB/s, on devices of 262 and 312.
- **The last replica was last** because its own limits were the lowest. It fell behind, and got 45% of its bytes from its peers, by repair.
- Four shared moves of 1.5 GB ran at 20, 16, 20 and 16 MB/s, with a worst ratio of 1.5. The two slowest were acknowledged after 57 s, and their last replica was complete after 95 s. It waited for its pacing 82% of the time.
  Plain streams of 100 MB/s each way, which is 50 for each move, had a ratio of 1.9; at 180 it was 5.5.

## What each cause costs

**The question.** Which of the capacity estimates, the bucket's credit, the window and the block size costs how much? Stalls that are imitated on one machine cost under 10%, so they do not show it.

Seven other machines had 12 to 34% steal time. A build without the guard changed its settings every 4 s by the wall clock, while a partition was copied again and again. Each row has 3 to 5 such phases.
The rate is the median replica's, and the p99 that of the median phase.

| Setting | MB/s | Destination's reads, ms: p50, p99 |
| --- | --- | --- |
| No bulk work | 2 | 5.6, 10 |
| The estimates, and the rule for late blocks | 158 | 8.7, 17 |
| The devices' true rates in their place | 194 | 11.4, 26 |
| True rates, and the rule for late blocks | 176 | 10.2, 25 |
| True rates, and a window slack of 10 ms instead of 2 | 204 | 10.0, 25 |
| True rates, and a credit of 10 ms instead of about 1 | 207 | 10.4, 24 |
| True rates, and blocks of 256 KiB instead of 64 and 128 | 217 | 11.8, 30 |
| True rates, and a link's window that tolerates 20 ms instead of 4 | 202 | 12.9, 32 |
| The last four together | 232 | 13.9, 38 |
| The same, capped at 150 MB/s | 148 | 8.5, 18 |
| The same, with the links estimated; with the disks estimated | 178; 233 | 10.5, 23; 16.6, 41 |

I had expected to remove the estimates of the link. But on these machines they gave the best rate for the latency, and a ratio of 2 allows only about 165 MB/s. What fails is their low end:

- At 150 MB/s, 2 to 23% of the samples had a backlog, by a lower quartile of 1.5 ms. The delays then spread over 3 ms or more, which those of a queue do not.
- One false measurement is enough. The limit is then low, a sample has six blocks, and each test of a higher rate meets another false backlog. One link stayed at 18 MB/s.
- Late timers and late blocks took up to half of a limit. It rose only while 75% of it was used, so it stayed, and the disk's limit held the link's with it.
- A read of a starved process counts as a stall of the disk, at any rate.

With the guard, six moves of 25 s on the same machines ran at 80 and 57 MB/s by default, at 180 and 127 with the four larger settings, and at 91 and 45 with only the credit and the blocks.
In the 57 and the 45, the guard lowered its limit to 30 MB/s while the p99 stayed at 13 to 20 ms; see [pacing.md](pacing.md).

| Option | Outcome |
| --- | --- |
| Scale the durations of blocks, credits, windows and tolerated queues by the group's p99 without bulk work, from 5 ms | Kept. The promise is relative to that p99, and bulk work does not change it |
| Scale them by the spread of the blocks' delays | Not built: larger blocks widen that spread, which is a positive feedback |
| Scale them by steal time | Not built: a leader with 4 to 12% of it had the same spread, from the tunnel |
| A backlog must exceed the spread of its delays, and last for 10 MiB | Kept. In a model with false backlogs in a third of the samples, a link of 312 MB/s that starts at 20 delivers at least 110 |
| A backlog near the measured capacity needs no 10 MiB | In that model the link stayed near 20 MB/s. Without any such rule, each test of a 30 MB/s link built a queue of 13 ms. The queue must now also grow in each sample |
| Stalls leave a disk 64 MiB/s, and a limit rises from 55% of use | Kept |

These changes were not measured one by one on separate machines. With them, and with the guard's rule for noise, five moves of 25 s on seven machines of four cores ran at 94, 126, 111, 72 and 108 MB/s.
No device's limit then set the rate. The last two were beside 27,600 requests/s, which showed that four cores can serve the busiest group below.

## The users' size: 240 data machines

**The question.** With the users' traffic on 80 groups, do eight moves of 16 GB, and four that share groups, each reach 80 MB/s within 2x? What do the last ones wait for, and what breaks first under more moves and more load?
One machine can run 243 processes, but not their 460,000 requests/s.

Commit 9e09b6e6, default settings, one run. Group N serves a share of 400,000 reads/s and 60,000 writes/s that is proportional to N^-0.5, on 100 MB. Groups 1 to 18 have capped machines of four cores, which also run the tunnel,
and the others have two cores. Three machines run the control group, and 30 the generators. Eight partitions of 16.0 GB, each with 1,150 more requests/s, move from groups 1-8 to groups 9-16 with empty page caches.
A disk of 26 GB cannot hold two of them, so the shared moves are smaller: two of 4 GB each way between groups 17 and 18. All twelve began within 2 s. Steal time was 10% at the median and 76% at most.

Every history was linearizable, every key matched the model, and the moved partitions' replicas verified. No request failed during the moves.

**The eight moves took 257 s. The limit is 61 s,** which is 16.05 GB at the disk's 262 MB/s. The p99 limit permits about 165 MB/s on such machines, which is 97 s. The shared moves took 119 s, against a limit of 31 s.

| Phase, s after the command | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- |
| Start: the first bytes have arrived | 8 moves | 0.6 | 0.6 | 0.6 |
| Copy: a replica has received 99.5% | 24 machines | 158 | 246 | 253 |
| Catch-up and cutover: acknowledged | 8 moves | 153 | 257 | 257 |
| Every replica is complete | 8 moves | 163 | 257 | 257 |
| Read-back | 24 machines | 249 | 470 | 567 |
| Deletion at the source | 24 machines | 288 | 583 | 599 |

The cutovers took 24 to 143 ms, and the write gaps 54 to 321 ms; those of the shared moves were up to 396 ms. The read-backs that had not ended after 345 s ran beside the overload below and the benchmark's scans.

| Mean, during its move and up to the 90% | Steal time, % | Busy cores of four: machine, node | Disk busy, % | Link MB/s: in, out | Its transfers waited for, % of the time |
| --- | --- | --- | --- | --- | --- |
| Source leader | 4 | 2.4, 1.6 | 28 | 2, 18 | No file 86 |
| Source follower | 16 | 1.8, 1.2 | 29 | 1, 89 | Pacing 7, an export 18, the receiver 59 |
| Destination leader | 8 | 2.1, 1.3 | 35 | 96, 21 | Pacing 59, a write 5, the sender 28 |
| Destination follower | 21 | 1.7, 1.0 | 36 | 96, 40 | Pacing 66, a write 4, the sender 23 |

The 186 other data machines used 0.8 of their two cores at the median.

| All groups, in the 206 s from the command | Per second | p50, ms | p99, ms | p99 of the median group; of the worst |
| --- | --- | --- | --- | --- |
| Reads | 399,945 | 7.7 | 42 | 23; 106 |
| Writes | 60,000 | 8.1 | 43 | 23; 98 |

| Move | MB/s | Destination's read p99, ms: 30 s before, during, later | Ratio: destination, source | Why it was slow |
| --- | --- | --- | --- | --- |
| 8 to 16 | 143 | 55, 35, 131 | 0.64, 0.80 | |
| 7 to 15 | 111 | 11, 68, 102 | **6.3**, 0.83 | |
| 1 to 9 | 105 | 115, 42, 16 | 0.40; a spoiled baseline | |
| 2 to 10 | 98 | 38, 84, 82 | **2.2**, 0.24 | |
| 3 to 11 | 87 | 23, 14, 29 | 0.62, 0.48 | |
| 4 to 12 | **77** | 17, 57, 30 | **3.5, 2.8** | The guard; then 10 s of catch-up |
| 5 to 13 | **64** | 44, 100, 27 | **2.3**, 0.49 | One replica had 76% steal time. It got 97% of its bytes by repair, and was complete 99 s after the acknowledgement |
| 6 to 14 | **62** | 9, 14, 13 | 1.50, 1.49 | The guard, at a ratio of only 1.5 |
| Shared | **39, 38, 34, 34** | 25, 64, 8 and 13, 34, 8 | **2.7 to 3.0** | The guard of both groups |

"Later" is 30 s from 276 s after the command, when some read-backs and scans ran. These ratios mostly measure the hosts: two baselines of 15 s differed by up to 4 times on the destinations. Among the 62 groups without a move,
the same ratio was 0.17 to 2.1. Group 1's generator had 73% steal time, and failed 106,663 reads at its own limit in seconds 3 to 9 of its traffic, before any move.

**The machines mostly waited, for the destination's guard.** It set the rate of all eight moves. There is no long tail of machines behind the 90%, because whole moves were slow. Eight of the 24 destination replicas got over 5% of their bytes by repair.

### More moves and more load

Groups 19 to 80 then made 62 moves of 700 MB at once, one each way within each pair, twice. Every move completed, and every check of all 80 groups passed. I fetched too late to keep the reports of ten generators, so the figures cover 50 groups and 22 moves.

| Traffic | Requests served | Read p99 of the median group | MB/s: slowest, median | Longest write gap | What broke |
| --- | --- | --- | --- | --- | --- |
| 1.5 times, for 100 s | 99.98% | 77 ms | 10, 23 | 122 ms | One group of two cores failed 8,273 requests as over their share of the node |
| 3 times, for 60 s | 95.2% | 383 ms | 15, 27 | 273 ms | Group 1 served 39,000 of 84,000 requests/s; its generator was 2.7 s behind. Nine more groups failed some |

`status` took 133 and 236 ms, and a control node used at most 0.41 cores. The hard cases:

- **A follower that falls behind a load catches up slowly.** In 3 of the 8 loads of 16 GB, at 60 to 70 MB/s, one fell past the log's 256 MiB. Its repair by change batches ran at 50 MB/s, with its transfers idle for 75% of the time.
  I emptied two of those nodes instead of waiting, and their full copies ran at 270 MB/s. Open.
- **Leadership follows steal time back and forth.** The 80 groups handed over 197 times in 340 s, and 409 times in the 270 s of overload. No request failed from it under the users' traffic. Whether it helped was not measured.
- **A scan of 16 GB beside the overload** took up to 400 s instead of 150.

## The guard did not count the clients' round trip

Move 6 to 14 shows it. The leader's p99 is about one round trip to a follower, and a client's is two, but the guard added only 1 ms for the client. Its 1.7 was therefore about 1.45 for clients 2.3 ms away.
The leader now reads the kernel's lowest round trip of its busy client connections, and counts up to 5 ms of the nearest. A peer's round trip would have been simpler, but clients can be nearer than peers.

Moves of 25 s alternated on seven machines, whose destination had up to 65% steal time:

| | MB/s | Destination's read ratio |
| --- | --- | --- |
| 1 ms | 35, 41, 65, 11, 31 | 1.00, 1.09, 1.30, 1.75, 1.93 |
| The round trip | 38, 62, 36, 155, 66 | 0.73, 1.62, 1.33, 0.97, 2.80 |

It was faster in four pairs of five, which is no proof at this noise. Both rows were far below the earlier trial, which led to the next section.

## A limit that sets the rate seemed unused

**The question.** Do five moves of 16 GB, and three runs of four shared moves, each reach 80 MB/s within 2x? Those numbers were fixed beforehand. The five had seven machines each, so that they ended within the hour.
The machines and the traffic are those of the first section.

The first series, of cb2cfeb1, failed. I ended it during its paired repetitions, and so did not finish their final scans, nor that of the third shared run. Ratios are the destination's, and then the source's.

| Run | MB/s | Ratios | Paired ratios | Noise | Steal time, % of all CPU time |
| --- | --- | --- | --- | --- | --- |
| 16 GB | 65 | 0.54, 1.39 | | 2.0 | 22 |
| | 53 | 0.91, 1.60 | | 1.4 | 38 |
| | 80 | **2.01**, 1.06 | 1.56, 0.75 | 1.6 | 30 |
| | 82 | **49**, 1.46 | 1.41, 1.78 | 1.2 | 37 |
| | 100 | 1.05, 1.02 | **3.42**, 1.19 | 1.7 | 23 |
| Shared, 2 GB each; the slowest | 31 | **2.96, 3.06** | **14, 14** | 1.2 | 20 |
| | 23 | 1.42, 1.45 | **2.00, 2.06** | 1.2 | 21 |
| | 37 | 1.60, 1.81 | | 1.1 | 8 |

In the 49, the leader's disk was twice fully busy for 1 to 2 s while it wrote under 5 MB/s. It handed over, and both times got the leadership back after 9 s, for its successor's steal time.

I first blamed the hosts for the rates. But the destinations waited for their bucket for up to 90% of the time, while they received only 60 to 80% of its rate: late timers and the rule for late blocks took the rest.
Since the run on 240 machines, the guard had come to raise a limit only below 1.2 times the usage, and to cut it to that after a slow window. That is right on a quiet machine, and here it lowered the limit step by step.
Time in which work waits for a bucket now counts as used.

| Moves of 25 s, alternating on seven machines | MB/s | Destination's read ratio |
| --- | --- | --- |
| 9e09b6e6 | 108, 81, 61, 127, 127 | 0.5 to 1.0 |
| cb2cfeb1 | 56, 42, 93, 86, 75 | 0.5 to 0.8 |
| cb2cfeb1 again, later | 59, 103, 88, 80, 96 | 1.05 to 1.24 |
| Waiting counts as use | 90, 111, 105, 101, 88 | 1.06 to 1.37 |

The last row also has the other commits of those 20 minutes. The baselines of the first two rows followed a restart too closely.

The second series, on the same machines, gave 152, 138, 107, 149 and 125 MB/s at paired ratios of 1.3 to 1.7, and 34, 32 and 31 for the slowest shared move. [performance.md](../docs/performance.md#a-move-on-separate-machines) has every run.
Two of the five went in the other direction, and the hosts' noise had changed, so the alternating rows above are the better measure of the gain. No replica was complete later than the acknowledgement.
The machine with the 49 stalled again, about every 34 s and also in a baseline. I did not find the cause. The change was not measured on a quiet machine.

## What stands in the way

- **One move takes 1.7 to 2.4 times the disk's limit,** and the p99 is what bounds it. On four of the five sets of machines, plain streams had a ratio of 1.2 to 1.6 at 100 MB/s, and over 2 at 180. The moves are in that range.
  Every packet passes through a user-space tunnel. More would need foreground packets to pass bulk ones there, which a node cannot arrange.
- **The guard leaves some room.** Its paired ratios are 1.3 to 1.7, and it aims at 1.7 from the leader's side with only the lowest round trip of the clients.
- **Shared moves take four times the limit, and are below plain streams.** Those gave a read p99 of 15 ms at 50 MB/s for each move, and 32 ms at 90, where the benchmark's baselines were 10 to 25 ms. So about 60 should be possible.
  The leaders' machines keep 3.6 to 4.1 cores busy, and have 11,500 requests/s where the streams' test has 5,750. In the last two runs the followers' sends waited for pacing 42 to 75% of the time:
  the guard gives sends and receives one limit, although a follower there sends up to 1.6 times what it receives. The next trial is a separate limit for followers' sends, which cross no leader's link.
- **The tail is a replica with a starved machine.** It can be complete long after the acknowledgement, and its repair costs its peers an export.

## A limit of their own for the followers' sends

**The question.** Do shared moves get faster within 2x if a follower may send and read 1.7 times the guard's limit? One machine has no tunnel, whose delay sets that limit here.
Three sets of seven machines each run both binaries, in different orders, and then plain streams under the same traffic.

Each cell is one paired run of four moves of 2 GB: the slowest move's MB/s, the worst ratio, and the worst paired ratio. The second set ran the first two binaries in the other order. Steal time was 14 to 57%.

| Binary | First set | Second set | Third set |
| --- | --- | --- | --- |
| 2453f1f3 | 49, 5.5, 2.1 | 50, 9.1, 2.5 | 22, 2.3, 1.9 |
| The same, and followers may send and read 1.7 times the limit | 52, 5.9, 5.1 | 28, 3.9, 3.1 | 62, 13.8, 2.8 |
| dc32d376, whose guard holds its limit while slow requests exceed their share; with a debug log | 17, 2.6, 1.5 | 39, 4.7, 1.4 | 47, 14.5, 1.6 |
| dc32d376 again, without that log, which has a line for many Raft entries | 75, 3.9, 1.4 | 32, 4.9, 3.9 | 30, 5.1, 1.5 |
| Plain streams under 11,500 requests/s for each group: the worst ratio at 30, 50 and 80 MB/s for each move | 1.1, 1.3, 2.0 | 1.7, 2.2, 3.3 | 1.9, 2.6, 3.2 |

**The limit of their own was not kept.** Its paired ratio was worse on all three sets, and its rate was higher on only two. Under the benchmark's request rate, plain streams allow 30 to 80 MB/s, not the 60 of the earlier estimate.

**A move starts at the rate of the previous read-back.** In most runs, the first one or two seconds had a read p99 of 100 to 450 ms, against about 20 before. In the run with 14.5, one group's ratio was 9.2, and 2.7 without its first three seconds.
The debug log shows why. A read-back uses only the disk and delays nobody, so the guard raised its limit from about 260 MB/s to over 1,000 within seconds of the cutover. Five groups of six began their next moves with a limit of 400 to 740 MB/s,
and the one that I traced needed a second to cut it. This is [fixed](bug-read-back-raises-limit.md). The paired ratio hides this, so it flatters short moves.

The tables of later commits are in [time-noisy-machines.md](time-noisy-machines.md).
