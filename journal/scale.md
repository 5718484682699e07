# Many moves on many nodes

## The problem

Users run 80 groups at 400,000 reads/s and 60,000 writes/s. Until these runs, the control group had met only fake groups at that size
(control-group.md).

All runs on separate machines used TLS and virtual machines whose network is a user-space tunnel on the machine's own cores. It took a third
to a half of a busy leader's CPU. Steal time was about 1% at the median and up to 43%, so the slowest of many moves often measures the worst
machine. Moving partitions are `blobs`. A figure is from one run unless stated.

| Goal | Result |
| --- | --- |
| Eight moves that share four groups: 90 MB/s each inside the p99 limit | Inside the limit in three runs of three; the rate is **missed:** slowest 19-27 MB/s |
| 240 machines serve the users' traffic, lose a machine, and answer correctly | Met |
| Eight moves there: 80 MB/s each inside the p99 limit | Met at `f2ab32e` in one run, with noisy baselines. **Missed** at `8deeaee`: 19 of 24 reach it; one destination in each run exceeds the limit |
| One move of 20 GB or more: 80 MB/s inside the p99 limit | All six reach the rate; **three exceed the limit** |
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

## Eight moves that share four groups, on 4-core machines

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
- The controller does not hold the limit here even at these rates.

## The same eight moves, with the tunnel on other cores

Twelve 8-core machines, each node confined to four cores with `taskset`. The guest shows no hyperthread siblings. The caps were the same, with no added delay, because the round
trip was already 2 to 4 ms. Each move is 3 GB. Leaders were put on the machines with the least steal time, which moved between 0 and 19% within minutes; a test at the start did not predict it.
One data machine was replaced for it (17%), and one generator (56%). After the first runs, transparent huge pages were `always` instead of `madvise`.

| Run | MB/s of the eight moves | Source p99 ratio | Destination p99 ratio | Worst ratio of 5 s windows | Longest write gap |
| --- | --- | --- | --- | --- | --- |
| `70fddac`, one generator, `madvise` | 20-35 | 1.33-1.76 | 1.10-1.54 | 3.1 | 195 ms |
| `3c61b14`, one generator; by mistake three moves left one group | 23-38 | 1.20-1.99 | 1.20-1.98 | 2.5 | 91 ms |
| `06e4681`, five generators, run 1 | 19-43 | 1.08-1.49 | 1.15-1.74 | 4.3 | 157 ms |
| Run 2 | 21-65 | 1.37-1.67 | 1.29-1.92 | 3.6 | 103 ms |
| Run 3 | 27-45 | 1.10-1.81 | 0.79-1.85 | 2.3 | 66 ms |

The last three checked every answer and key. Their baseline p99 was 9-20 ms, the ratio of two baselines 0.74-1.20, the ratio in the 20 s after at most 1.5, and the generators' send delay p99 0.6-2.4 ms.
Only run 1 began with empty page caches. The source ratio joins the histograms of `bench` and `bench traffic`.

### The roofline is the tunnel's latency

Every node's rate was stepped through 2, 100 and 180 MB/s by the wall clock, 3 s each. **A leader's typical p99 rose by about 80% per 100 MB/s that it received**, so a ratio of 2 permits
about 60 MB/s per move. In a run whose client traffic had collapsed (see below), another process measured each resource. Figures are the median machine's p50 / p98 in ms.

| Load on all twelve machines | UDP round trip | Direct 4 KiB read | Wake-up on the node's cores |
| --- | --- | --- | --- |
| None | 2.7 / 4.3 | 0.4 / 0.7 | 0.2 / 0.4 |
| Eight moves, about 140 MB/s per node | 4.6 / 10.7 | 0.4 / 1.3 | 0.2 / 1.1 |
| No moves; evenly paced TCP streams into direct-I/O files, at most 180 MB/s | 5.6 / 29 | 0.3 / 0.9 | 0.2 / 0.6 |

Plain streams at the goal's rate thus add at least as much delay as the moves do. That test included the machine that was later replaced, and a client's scan.

Changes to the bulk path hardly alter the slope. Each figure is the mean of four leaders in one 36 s run:

| Change | Rise per 100 MB/s |
| --- | --- |
| None, first and last run | 86%, 105% |
| CUBIC instead of BBR | 81% |
| Window per file of 128 KiB; of 256 KiB | 79%; 77% |
| The leader exports nothing; a full share | 77%; 87% |
| 28 KiB sends, and a third of the bucket's burst credit | 74% |

Faster switches were regressed against each 0.1 s, at 100 MB/s, over four leaders and one or two runs. Small sends changed p99 by -4%, and the shorter burst by -2%. Pacing the receiver per 32 KiB, the export per
64 KiB, or its read-back, and omitting the staged file's sync, each changed it by 4% or less. GOMAXPROCS of 4 instead of 8 added 15%, and 16 added 5%. None was kept.
A garbage collection adds 30 to 70% to its interval, but comes every 3 s with or without moves. With huge pages a leader without moves used 1.7-2.1 cores instead of 2.2-2.5, in a run that also had a warmer page cache.

### The controller reaches half of that roofline

A trace showed the rate fall from 97 to 24 MB/s within two seconds, and then take 30 s to return. The fast gain began after 0.8 s above the target, which at a steady rate happens by chance.
Latency depends so weakly on a low rate that little pulls it back. **The fast gain now needs latency 22% above the target.** Alternating runs of 36 s gave:

| Controller | Slowest move, MB/s | Mean, MB/s | Worst ratio | Kept |
| --- | --- | --- | --- | --- |
| `77c61b5` | 10, 14 | 18, 34 | 1.77, 1.04 | |
| The same with `madvise` | 16, 10 | 27, 23 | 1.63, 2.21 | |
| Small sends and bursts, and no exports by the leader | 25, 16 | 34, 24 | 1.36, 1.29 | No |
| The threshold, and no ceiling | 19, 20 | 30, 34 | 1.55, 1.49 | No: a disk cap needs the ceiling |
| `ef305bc` | 22, 15 | 27, 27 | 1.52, 1.53 | |
| The threshold | 20, 24 | 30, 33 | 1.51, 1.06 | Yes |
| Also small sends and bursts, and a target that falls only above 1% of slow requests | 26, 30 | 37, 38 | 1.32, 1.66 | No: not tried at high rates or on `slow` |

Those are source ratios from one generator, whose stalls inflated several baselines, and the differences are near the noise. A model of the ring with drifting latency agreed: the threshold raised the slowest move
by 18 to 22%, and the worst ratio by 0.06. A quick return to the rate before an overload added only 5% more, and was not kept. Without probes after a cut, the slowest move lost over a third.

Not fixed:

- Each move gets the lower of two groups' noisy rates, and the worst machine limits four moves.
- The moves end at different times. Until then a group has up to 1.5 times its baseline's traffic, so the ratios do not quite compare equal traffic per group.
- At a fixed 180 MB/s the busiest replica, which is the leader, was sometimes left behind and repaired.
- Twice a generator on slow memory or a slow host stalled at its start, and did not recover: 14,000 goroutines waited for the client's mutexes. `bench` now ramps its traffic and touches its heap first. [request-path.md](request-path.md) describes the removal of two of those mutexes.
  Its collections, 15 ms every 2.6 s, also delayed nearly 1% of requests, so with four groups it now collects a third as often.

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

### Again, with larger moves and more cores

Commit `8deeaee`, with the same traffic from 26 machines. The 16 busiest groups had a leader with 8 cores and followers with 6, all with huge pages; the others had 2, 1 and 1. Each move is 5 GB, and has its own `bench`.
Over 480 s the cluster served 400,044 reads/s and 59,993 writes/s, at a median group's p50 of 8 ms and p99 of 23 ms. Each ratio covers its own move. Columns are in the order of groups 1 to 8.

| Run | MB/s | Destination p99 ratio | Source p99 ratio | Longest write gap |
| --- | --- | --- | --- | --- |
| Into groups 1-8 | 135, 65, 91, 107, 90, 91, 73, 92 | 1.29, 7.54, 1.06, 1.15, 0.82, 0.91, 1.55, 2.00 | 0.54-1.27 | 107 ms |
| Back | 108, 72, 86, 105, 106, 88, 86, 85 | 1.13, 1.00, 1.20, 1.35, 0.89, 1.27, 2.80, 1.61 | 0.67-1.52 | 128 ms |
| Into them, with group 1's leader destroyed after 12 s | 93, 83, 98, 101, 81, 100, 65, 73 | 2.30, 1.35, 1.15, 1.08, 1.29, 1.08, 1.40, 1.29 | 0.80-1.27 | 327 ms |

The only failed requests were 975 writes of group 1. All histories (4.9 million operations) were linearizable, every key matched the model, and the moved partitions' replicas verified.

- The ratios of 7.5 and 2.8, and four of the five moves under 80 MB/s, involve groups 2 and 15, whose leaders had up to 21% and 33% steal time. The cause of the 7.5 was not isolated.
- The checks took longer than I had planned. The second run's moves therefore began up to 64 s apart, and not all overlapped. Several of its source baselines, soon after those scans, are high.
- I interrupted four scans of the second run and two early starts of the third, to start all eight together. The third run scanned the same keys. Its baseline is only 5 s, and the other traffic ended 60 s into it, before its two slowest moves.
- `bench` does not check answers while a node is down, so the destroyed node was removed from its group first.

### Trial of the third series on 24 data nodes

Commit `84ae51b`, default settings, no imposed limits, one run. Eight of the 80 groups (1, 4, 9, 12, 17, 33, 49 and 65) had their share of the traffic: 68,103 reads/s and 10,205 writes/s.
No request failed, and every check passed. Steal time is a share of a machine's busy time. It was 7% at the median.

| Move of 5 GB | MB/s | Destination ratio, reads / writes | Its baseline, ms | Its worst 5 s | Source ratio | Write gap, ms | Steal time, %: source; destination; generator |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 to 9 | 187 | 1.61 / 1.47 | 10.5 | 6.4 | 0.90 | 45 | 36, 20, 6; 19, 31, 15; 4 |
| 4 to 12 | 183 | **2.10 / 2.08** | 8.7 | 3.7 | 1.02 | 30 | 3, 15, 2; 5, 30, 12; 33 |

The sources' second baseline was only 0.70 to 0.85 of their first, perhaps because of the load's compactions, so the full series waits 25 s after the load instead of 12.

### The third series

Commit `f2ab32e`, default settings, TLS, huge pages, no imposed limits, and the same skewed traffic on 100 MB per group. Groups 1-3 had 8-core machines, groups 4-16 had 6 cores, and the others 2, 1 and 1.
Only those others had their leaders chosen with `leader transfer`. Three 2-core machines ran the control group. Each pair of moving groups had an 8-core generator, and sixteen 4-core generators served the rest.
Each move is 4 GB, not 5, to save time, and its partition has 1,150 more requests/s. The 16 groups' page caches were dropped before each run, but the sources' block caches still held 3 to 4 GiB in the two groups that I looked at.

**Three runs were planned, and only the first was measured completely.** The machines' budget ended the second before its reports were written.

During the first run's 36 s of moves, the cluster served 400,136 reads/s and 60,011 writes/s, and the moving partitions 7,743 and 1,166 more. The median group's p50 was 6 ms and its p99 17-18 ms; the worst group's p99 was 78 ms.
No read or write of that traffic failed. All histories (1.0 million operations) were linearizable, every key matched the model, and the moved partitions' replicas verified.

The moves began within a second. Each ratio covers its own move, against the 15 s before it. Pairs are reads / writes; the baseline and the noise ratio are those of reads. Steal time is a share of busy time: 9% at the median of all machines.

| Move | MB/s | Destination ratio | Its baseline, ms (noise) | Its worst 5 s; 1 s | Source ratio | Its baseline, ms (noise) | Write gap, ms | Steal time, %: source; destination; generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 to 9 | 125 | 1.50 / 1.54 | 17.3 (1.61) | 2.6; 3.4 | 1.37 / 1.42 | 17.5 (0.71) | 60 | 20, 44, 73; 36, 36, 17; 44 |
| 2 to 10 | 135 | 1.75 / 1.70 | 9.6 (0.80) | 2.6; 3.1 | 1.22 / 1.29 | 9.0 (0.46) | 42 | 20, 9, 59; 27, 19, 33; 12 |
| 3 to 11 | 115 | 0.73 / 0.69 | 47.1 (1.28) | 1.4; 2.1 | 0.82 / 0.81 | 43.0 (1.02) | 91 | 36, 12, 11; 43, 55, 10; 59 |
| 4 to 12 | 180 | 0.62 / 0.62 | 42.2 (1.42) | 1.5; 2.2 | 0.76 / 0.78 | 38.9 (1.13) | 88 | 19, 4, 9; 21, 5, 27; 60 |
| 5 to 13 | 154 | 1.18 / 1.21 | 8.3 (0.72) | 1.3; 1.8 | 0.57 / 0.61 | 16.5 (1.33) | 31 | 23, 25, 2; 6, 19, 18; 9 |
| 6 to 14 | 157 | 1.28 / 1.25 | 17.7 (0.25) | 1.4; 1.6 | 1.13 / 1.07 | 13.8 (0.05) | 47 | 20, 21, 21; 30, 46, 26; 17 |
| 7 to 15 | 169 | 1.30 / 1.38 | 9.0 (0.84) | 3.1; 4.5 | 0.87 / 0.92 | 20.5 (0.61) | 44 | 32, 10, 37; 44, 2, 19; 17 |
| 8 to 16 | 198 | 1.29 / 1.26 | 9.9 (0.72) | 1.9; 1.8 | 1.01 / 1.05 | 10.2 (0.58) | 53 | 18, 4, 8; 27, 11, 22; 28 |

A move's last 5 s window extends past its end. In the second run all eight partitions moved back, at 177, 174, 108, 133, 143, 167, 186 and 139 MB/s, with cutovers of 16 to 75 ms. **Its ratios, write gaps and final checks are missing.**

- **The ratios of moves 3 and 4 say little.** Their generators had 60% steal time and baselines of 39-47 ms, which would hide a move's effect. The trial's 2.10 shows that the limit does not always hold at such rates.
- The 16 groups handed over their leadership 59 times in about 200 s, always with `cause=steal_time`, and often back to the previous leader within 10 to 30 s. Whether that helped was not measured.
- At least three source replicas fell behind during the load, at 99-125 MB/s, and were repaired for 51, 86 and 150 s. The last, in group 1, was still in repair throughout its move.
  Three destination replicas received 40, 110 and 863 MB by repair.
- The script lost 90 s. It sent 89 `partition create` commands while the groups were still registering, and repeated each until it succeeded. Only five ever reported success, although all the partitions then existed.
  Probably a first attempt failed after its partition was recorded, and the later ones were refused as duplicates. The error messages were not kept.

## One large move

Six 8-core machines for each shape, with nodes on four cores, the `reference` caps and traffic, 1 ms of delay and huge pages. The `blobs` machines were six of the twelve above with little steal time. One machine of each cluster was lost and
replaced, while no move ran. Only the first runs began with empty page caches. All runs overlapped the start or the traffic of the 240 nodes, which may have shared their hosts.

| Run | MB/s | Destination ratio | Source ratio | Minute after | Events |
| --- | --- | --- | --- | --- | --- |
| 20 GB of `blobs`, `2bc8577` | 115 | 1.37 | 1.85 | 1.44 | A destination follower was repaired for 48 s. |
| Run 2 | 86 | 2.68 | 1.27 | 10.0 | Steal time on the destination's leader rose from 1% to 28%. |
| Run 3 | 80 | 1.58 | 1.88 | 10.3 | A destination follower was repaired for the last 114 s. |
| 25 GB of `edges`, `06e4681` | 122 | 1.16 | 2.14 | 0.79 | The source's leader had up to 19% steal time. A destination follower was repaired for the last 75 s. |
| Run 2 | 179 | 1.86 | 1.14 | 1.39 | |
| Run 3 | 83 | 3.06 | 1.40 | 1.60 | Steal time on the destination's leader rose from 1% to 26%, and it was repaired for the last 268 s. |

The first two `edges` runs checked each read, but omitted the history and the scans; the third scanned every key. A 28 GB partition had 21.8 GB of files after its load, and its move was refused for lack of space.
On 4-core machines, an earlier commit moved `blobs` at 101, 92 and 96 MB/s (worst ratios 1.31, 2.77 and 1.57), and 28 GB of `edges` at 130 MB/s (1.95).

Not fixed:

- **A replica that is left behind tends to stay in repair until the move ends**, and a leader keeps leading meanwhile. Handing over the leadership of a slow machine would address both that and its latency.
- **Deletion is not under the controller.** For the 40 s after two `blobs` moves, which is 20 GB at 512 MiB/s, the source's p99 was 80 to 510 ms instead of about 20. After the other it was so for 9 s. Putting it under the controller showed no gain ([pacing.md](pacing.md)).
- A follower that fell behind during the load of `blobs` at 67 MB/s did not catch up until minutes after the load had ended.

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
