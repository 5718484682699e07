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
