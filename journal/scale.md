# Many moves on many nodes

## The problem

Users run 80 groups at 400,000 reads/s and 60,000 writes/s. Until these runs, the control group had met only fake groups at that size
(control-group.md).

All runs on separate machines used TLS and virtual machines whose network is a user-space tunnel on the machine's own cores. It took a third
to a half of a busy leader's CPU. Steal time was about 1% at the median and up to 43%, so the slowest of many moves often measures the worst
machine. Moving partitions are `blobs`. A figure is from one run unless stated.

| Goal | Result |
| --- | --- |
| Eight moves that share four groups: 90 MB/s each inside the p99 limit | **Missed:** slowest 9 MB/s, and the limit is exceeded |
| 240 machines serve the users' traffic, lose a machine, and answer correctly | Met |
| Eight moves there: 80 MB/s each inside the p99 limit | **Missed:** 10 of 16 reach it; some sources exceed the limit |
| 1,002 nodes: 100 moves under faults complete and verify | Met, twice |
| 80% of linear throughput on unshared machines | Met without pacing; **missed** with it (71-73%), and by the slowest move in both |
| Control leader under one core; `status` under 1 s | Met: at most 0.96 cores and 0.81 s |
| Reads, writes and moves continue without the control group | Met |

## On one machine

Real processes, on 16 cores at a load average of 27 to 77.

| Check | Result |
| --- | --- |
| Idle data node among 9 nodes; among 243 | 48 MB of RSS and 23 descriptors; 49 MB (at most 55) and 23. 3-6% of a core. |
| Control leader among 9; 243; 1,002 nodes (separate machines, with moves) | 50; 81; 220-320 MB. It has connections to every group, so it exceeds 60 MB. |
| Two groups swap three partitions each way | Four moves run and two queue. All complete. Two that shared a fixed budget took 49.72 and 49.68 s. |
| Directory lookups caused by those six cutovers under traffic | 0 |
| 1,000 partitions of 500 kB in one group, all written | Peak RSS 1.5-2.0 GB, 9,000-10,000 descriptors; 0.65-0.97 GB after a restart |
| All nodes killed and restarted, until every one of those partitions answers | 1.4-3.1 s (4 runs); 4.2 and 5.8 s after 390,000 writes |

A node has no single memory limit. That peak is the sum of its parts' limits, which docs/deployment.md now lists. On three 2-core machines the
1,000 partitions served 5,000 reads/s and 750 writes/s at a p99 of 178 ms. A first local attempt at twice that rate failed 78% of its requests, with
the generator itself 7.6 s behind on the overloaded cores.

## Eight moves that share four groups

Twelve 4-core machines, limited from outside to 250 MiB/s and 2.5 Gbit/s with 1 ms of delay. Each move is 2 GB. Each group serves 10,000 reads/s
and 1,500 writes/s, half of them on 2 GB of other partitions. Every answer was correct.

| Setting | MB/s of the eight moves | Source p99 ratio | Destination p99 ratio | Longest write gap |
| --- | --- | --- | --- | --- |
| Default, `9301f7d`, run 1 | 9.2-18.5 | 1.9-16.5 | 1.5-7.2 (two groups) | 854 ms |
| Run 2 | 8.6-28.9 | 1.6-2.3 | 1.5-2.4 | 145 ms |
| Run 3 | 9.3-26.7 | 2.2-4.3 | 1.5-2.3 (first 70 s) | 423 ms |
| The same without traffic | 60-99 | | | |
| Default, `a2cc8ed`, one generator | 7.0-13.9 | 1.9-3.3 | 1.3-2.4 | 682 ms |
| `--fixed-bulk-rate 2GB`, one generator | 28-49 | 13-27 | 11-14 | over 1.1 s |

- One 8-core generator could not send all of the traffic (send delay p99 28 ms). The first three rows use `bench --other-size 0` and four
  `bench traffic` machines, so their source ratio covers only the moving partitions. Two of those four started late in run 1, which lowers its
  baselines. In run 3 they scanned their partitions and restarted in mid-move. Run 2 is the clean one.
- **The bottleneck is each leader's CPU.** Without a move it is 60-70% busy, against 20% for a follower, and the baseline p99 is 16-55 ms in run 2. The
  process's profile is flat: point reads 34%, system calls 21%. Unpaced, one replica of each group fell behind and needed a repair.
- Every move needs the budgets of two groups, so the slowest leader limits four moves: in run 2 the four moves of one group ran at 8.6-8.8 MB/s and the others at 22-29.
- The controller does not hold the limit here even at these rates. It acts on the typical p99 of short samples, which may be why. This is not fixed.

## 240 data nodes on 240 machines

Commit `c798fc5`, default settings, no imposed limits. Group N gets a share of the traffic proportional to N^-0.5: 28,000 requests/s for the first, 3,100
for the last, on 100 MB each. The 16 busiest groups have 4-core machines and the others 2 cores. Eight partitions of 1.5 GB, each with 1,150 more requests/s, move from
groups 1-8 to groups 9-16 and back. Twenty machines ran one `bench traffic` per group, and two shards for group 1.

Over 380 s the cluster served 399,905 reads/s and 59,995 writes/s. The median group's p50 was 8 ms and its p99 24 ms.

| Run | MB/s | Destination p99 ratio | Source p99 ratio | Longest write gap |
| --- | --- | --- | --- | --- |
| From the busiest groups | 46, 78, 82, 89, 91, 94, 101, 107 | 1.0-1.7 | 0.8-1.8 in six groups; 2.5 and 3.1 | 162 ms |
| Back, with a machine destroyed | 38, 55, 66, 68, 88, 92, 97, 98 | 0.7-1.4; 9.0 in the group that lost its leader | 0.9-1.3; the moving partitions 1.1-2.4 | 357 ms |

The ratios cover the time until the slowest move ended. Over the first 20 s of the first run, the destinations were at most 1.6 and the sources at most 4.7.

The busiest group's leader was destroyed 20 s into the second run. 928 writes in flight failed, and no read. The move completed on the two other replicas. A new
machine with an empty disk was a voter 23 s after its start, under the same traffic. Every key matched the model, and the moved partitions' replicas verified.

- Group 3 failed 30,981 reads in the first seven seconds, before any move, at the generator's limit of requests in flight. That generator's machine was 80% busy and the leader's 32%.
- **The merged history of group 1 first failed the check**, at the default `--clock-skew` of 5 ms. The two generators' clocks were then measured 44.6 ms apart. I
  subtracted that constant, and it still failed. Seven more measurements showed a steady drift of 31 ppm, so 25-37 ms during the run. With that line subtracted, all 90,079
  operations are linearizable with no tolerance at all. The merge's error now names its assumption about clocks.
- These moves are several times as fast as the shared ones above. Each group has one move instead of four, its data fits its cache, and it has no imposed delay. Those causes were not separated.

## 1,002 nodes

333 groups, four to six nodes per machine, and three 4-core control machines. All groups share 16,000 reads/s and 2,400 writes/s. Each moving partition gets 230 more requests/s,
the write probe and a history. Up to 32 moves share no machine, and all of theirs have 2 cores; 100 moves do share. Only the run of 100 has faults: a random node is killed or paused for 2-8 s.
The sum adds each move's own rate, and the overall rate is all bytes over the slowest move's time. Rates are MB/s.

| Setting | Moves | Sum | Of linear | Overall | Slowest | Control leader's cores | `status`, median and longest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Default, `c798fc5`, 500 MB, 240 machines | 1 | 18.5, 23.7 | | | | 0.41 | 92, 104 ms |
| | 8 | 120 | 71% | 93 | 11.7 | 0.62 | 96, 106 ms |
| | 32 | 494 | 73% | 240 | 7.5 | 0.79 | 99, 113 ms |
| | 100, 88 faults | 1,333 | 63% | 450 | 4.5 | 0.87 (0.96 over 10 s) | 107, 713 ms |
| `--fixed-bulk-rate 2GB`, `f2dc413`, 1 GB, 192 machines | 1 | 54, 32, 56 | | | | | about 310, 808 ms |
| | 8 | 409 | 94% | 162 | 20.2 | 0.45 | 347, 600 ms |
| | 32 | 1,743 | 100% | 699 | 21.9 | 0.49 | 328, 611 ms |
| | 100, 136 faults | 2,200 | 40% | 820 | 8.2 | 0.84 | 540, 734 ms |

Every move completed, every key matched the model and every history was linearizable. Three rescans of the unpaced series failed because a node was killed during them, and passed when repeated.

- With pacing, the moving partitions' p99 ratio was 2.2-2.4 at the median, against baselines of only 4 s.
- With pacing, two of the 100 write gaps exceeded 2 s (5.9 and 6.5 s). In both, two nodes of the source were down together. The next longest was 1.35 s.
- Unpaced, two exceeded it (2.3 and 2.8 s) with one fault or none. Their logs show repeated election timeouts, on machines that carried three or four unpaced moves.
- A group with a silent leader makes `status` wait for 600 ms.

**Without the control group.** In the unpaced cluster, all three control nodes were killed for 80 s with 94 moves open, about half of them of partitions under traffic. The nodes' logs
show all 94 decisions within the outage. No request failed. Three seconds after the restart, `move list` showed them all completed.

## Fixed

- **`status` polled every group whose report was over 250 ms old**, and so waited for the slowest of 333. The permitted age now grows with the cluster, and from
  about 200 groups the periodic polls suffice. The median fell from 310-540 ms to about 100 ms between the two series above. They show no gain in CPU, but are not
  comparable in that: the later one had 16 benchmark processes polling their moves instead of 8.
- **A move without a rate was polled ten times a second**, like one about to end, so 100 stalled moves would have caused 1,000 polls/s. Found by reading; not measured by itself.
- **The start of 100 moves caused 13 leadership handovers** for "a flush of the stores has stalled". A new store briefly lowers its replica's durable index, and the stall was timed from the last
  checkpoint instead of from the request to flush (`TestNewFlushOfOldCheckpointIsNotStalled`).

## Not fixed

On these machines a request costs by the packet. A 2-core leader was 70% busy at 3,450 requests/s (p50 8-12 ms) and 78% at 23,000 (27-44 ms), where requests share packets.
A generator that spread 4,600 requests/s over 83 groups used two cores, as much as for 46,000 to two groups.
