# Where a move's time goes on noisy machines

The machines are those of [time-separate-machines.md](time-separate-machines.md): sets of six data machines of 8 cores, with the node on four, and one more for the control group and the generator.
They have TLS, disks of 250 MiB/s, links of 2.5 Gbit/s through a user-space tunnel, and empty page caches. Processors differ by up to a factor of 2. Steal time is a share of busy plus stolen time.

## Before: commit 026af53f

**The question.** Where does the time of shared moves, and of one move of 16 GB, go in the build with cgo, and what do plain streams reach on the same machines?
One machine has neither steal time nor a tunnel. Three sets ran shared moves, and one ran the 16 GB. The build logged its limits twice a second. Every answer was correct.

**The limit** is a destination replica's stored bytes over the disk's 262 MB/s: 15.4 s for two moves of 2 GB each way, and 62 s for 16 GB.

| Run | Seconds | Times the limit | Slowest MB/s | Worst ratio; paired | Read p50/p99 of each group, ms: before; during | Steal time of the nodes, % |
| --- | --- | --- | --- | --- | --- | --- |
| Shared 1 | 74 | 4.8 | 27 | 1.70; 1.15 | p99 only: 43, 19; 67, 15 | Up to 53 |
| Shared 2 | 91 | 5.9 | 22 | 1.65; 1.93 | 11/27, 8/25; 13/43, 10/35 | 8 to 67 |
| Shared 3 | 80 | 5.2 | 25 | 5.60; 1.50 | 8/20, 23/97; 11/40, 19/397 | 24 to 52 |
| 16 GB | 356 | 5.7 | 45 | 0.72; none | 11/40, 15/40; 6/17, 10/27 | 7 to 67 |

The paired repetition of the 16 GB was refused for disk space, because the source had not yet deleted its copy. That of the first shared run took 204 s.

| Phase, s after the command | Shared: half, 90% and all of 12 moves | 16 GB |
| --- | --- | --- |
| 2% is copied | 1.7, 3.2, 3.2 | 9 |
| Copy | 73, 79, 79 | 334 |
| Acknowledged | 73, 81, 87 | 334 |
| Every replica is complete | 74, 90, 91 | 356 |

Cutovers took 23 to 97 ms.

| Until the acknowledgement | Busy cores: machine, node | Disk busy, % | Disk MB/s: read, written | Files MB/s: in, out | Receives waited for, %: pacing, a write, the sender |
| --- | --- | --- | --- | --- | --- |
| Shared 2 and 3, leaders | 3.1, 2.2 | 44 | 46, 63 | 49, 22 | 22, 15, 48 |
| Their followers | 2.3, 1.5 | 42 | 71, 58 | 50, 63 | 25, 6, 57 |
| 16 GB, the source's followers | 1.7, 1.2 | 29 | 28, 22 | 0, 49 | |
| 16 GB, the destination | 1.9, 1.2 | 38 | 21, 61 | 48, 15 | 58, 17, 17 |

- **The machines waited for the guard.** `limited_by` named a latency for 94% of the time in each of the three runs that I traced, and a device for at most 3%. The guard followed the hosts' noise: one limit stayed under
  50 MB/s for 45 s after two stalls, with the p99 at its baseline. In shared moves the lower of two such limits counts.
- **The last replica was the one with 67% steal time,** in both runs with a tail. It waited for its own pacing for 48 and 75% of the time, under the same limit as its peers. In the 16 GB it got 72% of its bytes by repair.
  See [last-replica.md](last-replica.md).
- **Followers in shared moves read almost every received chunk from the disk again,** to check its records, because their exports held the memory for a copy. At 135 MB/s that was up to 180 MB/s of reads, and a tenth of their CPU time.

Plain streams both ways, under as many requests, had these p99 ratios of reads in the six groups:

| MB/s for each move | 30 | 50 | 80 | 80, 25 minutes later |
| --- | --- | --- | --- | --- |
| Ratios | 0.7 to 1.9 | 1.0 to 1.7 | 0.9 to 2.2 | 1.4 to 3.2 |

One way, they had at most 1.3, 1.6 and 1.5 at 100, 180 and 240 MB/s, against a noisy baseline; the median phase had 1.6, 2.2 and 2.5.
[foreground-beside-bulk.md](foreground-beside-bulk.md) has what else was tried at a fixed rate.

## The guard that holds the typical delay

**The question.** What rate and paired ratio does it reach in shared moves, and does a higher target on noisy hosts help? Each cell is one paired run without the final checks: the slowest MB/s, the worst ratio, and the worst paired ratio.

| Build | First set | Second set | Third set | Steal time of the nodes, % |
| --- | --- | --- | --- | --- |
| 03d5bf89, with a lagging follower's exemption | 39, 2.1, 7.1 | 72, 4.6, 30 | 29, 2.3, 3.3 | 5 to 56 |
| c94a2608, which counts the clients' round trip; other machines | 21, over 1% failed, 1.6 | 57, 2.7, 4.9 | 38, 4.1, 11 | 3 to 83 |
| The same with a target of 0.7 to 0.8 on noisy hosts | 44, 21, 6.1 | 24, 3.6, 2.0 | 33, none, 6.3 | Not summed |

The higher target was not kept. These ratios mostly measure the hosts. In the run with 30, the leader lost 3 to 5 cores to steal time for 18 s, in the pauses too, and its p99 reached 2 s while it received 30 MB/s.
In the one with 21 MB/s, a follower's disk served under 10 MB/s for most of a minute, and the other group's baseline p99 was 72 ms. In the one without a ratio, the generator sent its requests up to 9 s late.

## After

**The question.** Do three paired runs each of 16 GB and of shared moves reach 80 MB/s within 2x, or what plain streams reach on the same machines? Does the last replica end within a tenth of the move's duration?
Each run has its own set of machines.

The nodes and the generator ran the release build of commit ba0b31a5, with default settings. The control group and the load had c94a2608. The number of runs was fixed beforehand. Every answer was correct.
No request failed during a move. In the third 16 GB run, 5,164 failed in the warm-up and the baselines. Each cell of plain streams is their worst pooled ratio, before the run and after it.

| Run | Seconds | Times the limit | Slowest MB/s | Worst ratio; paired | Noise | The last replica's lag, s | Plain streams: 16 GB at 80, 130, 180 MB/s; shared at 30, 50, 80 for each move |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 GB 1 | 112 | 1.8 | 142 | 12.1; 1.88 | 7.6 | 0 | A stall in the baseline; 1.8, 1.4, 1.8 |
| 16 GB 2 | 117 | 1.9 | 137 | 3.42; 1.17 | 8.9 | 0 | 1.8, 1.4, 1.7; 1.3, 1.7, 5.1 |
| 16 GB 3 | 206 | 3.3 | **78** | 1.10; 1.15 | 4.8 | **125** | 1.5, 1.6, 1.5; not repeated |
| Shared 1 | 30 | 1.9 | **67** | 1.30; 1.61 | 1.5 | 0 | 4.5, 2.4, 1.5; 1.3, 1.8, 2.4 |
| Shared 2 | 44 | 2.9 | **45** | 2.82; 1.46 | 1.3 | 0 | 2.0, 2.0, 3.4; 1.8, 2.2, 2.7 |
| Shared 3 | 50 | 3.2 | **40** | 1.46; 1.09 | 7.1 | **5.4** | 1.2, 1.2, 1.4; 1.2, 1.3, 1.5 |

Some senders of the streams fell short of the highest rate, by up to 40%. The paired repetitions ran at 94, 114 and 84 MB/s, and at 29, 24 and 48; their lag was at most 0.1 s, and their longest write gap 633 ms.

| Read p50/p99 of each group, ms | Before the move | During it | Steal time of the nodes, % |
| --- | --- | --- | --- |
| 16 GB 1 | 4/8, 5/8 | 6/23, 7/39 | 4 to 24 |
| 16 GB 2 | 5/40, 6/11 | 8/151, 9/26 | 8 to 69 |
| 16 GB 3 | 20/754, 16/198 | 12/61, 15/124 | 1 to 78 |
| Shared 1 | 8/33, 10/35 | 10/30, 12/34 | 1 to 15 |
| Shared 2 | 4/7, 5/8 | 6/12, 6/13 | 1 to 46 |
| Shared 3 | 11/475, 8/64 | 16/116, 13/74 | 2 to 66 |

| Phase, s after the command | Shared: half, 90% and all of 12 moves | 16 GB: each of three |
| --- | --- | --- |
| 2% is copied | 1.5, 1.6, 1.9 | 3, 9, 4 |
| Copy | 29, 42, 43 | 105, 116, 81 |
| Acknowledged | 30, 45, 46 | 112, 117, 81 |
| Every replica is complete | 30, 50, 50 | 112, 117, 206 |
| Read-back and deletion have ended | Not awaited | 247, 237, 424 |

Cutovers took 20 to 86 ms.

| Until the acknowledgement | Busy cores: machine, node | Disk busy, % | Disk MB/s: read, written | Files MB/s: in, out | Receives waited for, %: pacing, a write, the sender |
| --- | --- | --- | --- | --- | --- |
| Shared, leaders | 3.3, 2.3 | 45 | 73, 114 | 106, 78 | 28, 1, 51 |
| Shared, followers | 3.0, 2.0 | 53 | 94, 113 | 107, 121 | 17, 8, 58 |
| 16 GB, the source's followers | 2.1, 1.6 | 48 | 88, 17 | 0, 102 | |
| 16 GB, the destination | 2.4, 1.5 | 44 | 26, 159 | 149, 68 | 35, 13, 47 |

`limited_by` named a latency for 76 to 96% of the shared moves' time, and for 84, 62 and 35% of the single ones'. The disk's limit had up to 23%, and the outgoing link's up to 16%.

The hosts were not those of the first table, so the gain of each run is uncertain. The slowest shared move went from 22 to 27 MB/s to 40 to 67, and 16 GB from 45 to 78 to 142.

## What stands in the way

- **The machines' own latency under bulk traffic.** On two of three sets, plain streams reached a ratio of 2 at about 60 and 45 MB/s for each shared move, and the moves ran at 67 and 45. On the third, streams stayed within 2x at 80,
  and the moves were acknowledged at 43 to 67. One way, streams stayed within 2x at 180 in three series of four, against 137 and 142 for the moves without a tail. Neither [rotating the leadership nor any setting](foreground-beside-bulk.md) raised that bound.
- **A replica that its host starves.** In the third 16 GB run it had 78% steal time: 1.3 cores were busy, and about 4.7 stolen. It received 102 MB/s and waited for pacing for 4% of the time, while its peers copied at 198 and were acknowledged after 81 s.
  After the cutover it also served the moved partition's writes, and received about 65 MB/s. In the third shared run it had 66%, and the cutover of two moves waited the whole 10 s for it. Only a slower move would shorten these lags, and would end no sooner.
- **A leader whose disk stalls.** The ratio of 12 comes from about 2 s in which the destination's leader waited for its disk, at under 50 MB/s of writes, until it handed over.
- **A leader that its host starves.** The guard's baseline then rises with the noise, so it does not yield, although the move still multiplies the p99. This table has the seconds of the paired shared runs, by the cores that the leader lost in them.
  Each cell is the pooled read p99 in ms with the moves active, and paused; then the share of the seconds. The builds ran on different hosts or at different times, and 026af53f never met a starved leader for long.

| Build | Under 1 core | 1 to 2 | Over 2 |
| --- | --- | --- | --- |
| 026af53f | 45, 34; 94% | 36, none; 4% | 98, 44; 2% |
| 03d5bf89 | 47, 20; 56% | 50, 27; 27% | 297, 97; 17% |
| c94a2608 | 124, 72; 55% | 897, 92; 20% | 197, 285; 25% |
| ba0b31a5 | 25, 22; 93% | 20, 13; 7% | 30, none; 1% |

The next trial would lower the limit while the leader's own steal time is high, whatever the baseline says.
