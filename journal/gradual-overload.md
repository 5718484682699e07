# An overload that grows slowly, or lasts

## The problem

A [fair share's](fair-shares.md) baseline and normal rate were both medians of the last five seconds. A load that grew by under 25% in 3 s was therefore never limited: each step became the partition's
normal rate, and the latency beside it the neighbors' baseline. In the simulation their p99 ended at 4 to 48 times its first value.

**A sudden overload escaped too, once it lasted.** No benchmark had run for over 8 s. If the neighbors stayed slow for 3 s at the lowest window, their latency became their baseline. The window is proportional to the baseline,
so it grew, and the same happened again. On real processes with one core for each node, a window of 1.4 ms was 23 ms after 55 s, and the read p99 had gone from 5.9 to 34 ms.
In the simulation, with four fifths of the work unmeasured, it went from 7.4 to 704 ms in two minutes.

## What tells load from another cause

Rates cannot. A partition that has just reached the node's capacity, and a steady one whose disk has become slow, both have a constant rate beside slow neighbors. These were considered:

| Signal | Verdict |
| --- | --- |
| The node's CPU use | A one-core leader used 0.45 cores at 1,200 requests a second, 0.80 at 7,200 and 0.93 at 22,000. The bottleneck can also be a follower or the disk. |
| The work in progress | By Little's law it is the usage times the latency in both cases. |
| Stop the partition briefly, and measure the p99 | A p99 needs seconds of samples, and each probe is an outage of the partition. |
| Reduce it by 30%, and compare the p99 before and after | The p99 of one second varied from 7 to 40 ms at one load. A wrong verdict would widen the window for good. |
| A baseline that only falls | A lucky five seconds would become the baseline, and a neighbor whose own calls grow would be slow forever. |
| **The load at which the baseline was measured** | Chosen. A baseline follows the latency while the other partitions use at most 1.25 times their lowest usage. That lowest usage grows e-fold in a day. |
| **The p10** | Chosen. In those real runs it stayed within 2.5 to 4.5 ms while the p99 reached 320. A slow disk or peer shifts it in full, and so does a queue that never empties, which a cut to 0.75 of the rate then ends. |

A normal rate now rises only while the neighbors are not slow, so a steady partition keeps its credit on a noisy host, and a growing one stops. The leader tells its followers how slow its neighbors are, since their credit
had the same flaw.

## What failed

| Tried | Result | Now |
| --- | --- | --- |
| A delay with another cause decays in 20 s, so that its end is noticed | Under a lasting delay the partition got 0.25 of the node instead of over half | It expires after 60 s beside a lent window |
| That delay widens the window | By reasoning, the next measurement is then taken beside a wider window, which is the old flaw | It only raises the threshold of a slow call |
| Only the p10 can show another cause | On a host that stalls, an overloaded partition would stay at the lowest window for good | A p99 over 2.5 times the baseline counts too, at the lowest window |

Among 1,002 nodes on saturated machines, the earlier code had refused partitions with 130 writes a second, because their measured time included the wait for a core. Up to 250 writes a second for each core are now never limited.
That was tested only in the simulation.

## Results

The simulation, with a baseline p99 of 4.2 ms, once the load has reached 1.2 times the capacity:

| The load grows each 5 s | Neighbor's p99 before, ms | Now | The hot partition's part of the node |
| --- | --- | --- | --- |
| Gets, by 10% | 68 | 6.0 | 0.95 |
| Gets, by 1% | 68 | 6.0 | 0.95 |
| Cheap gets, by 10% | 18 | 6.0 | 0.95 |
| Scans, by 10% | 135 | 5.8 | 0.88 |
| Writes, by 10% | 201 | 5.9 | 0.85 |

The cost: when a delay of 20 ms begins and stays, a partition with half of the node has 0.3 to 0.5% of its calls refused in the first 15 s, and none later. Before, it had none.

On real processes, each node of the group had one core, and both generators shared a fourth. The neighbor sent 1,200 requests a second. Commit 41fd96b4 alternated with 764cf5dc, which also has
[the low priority for writes](hot-sources.md#a-low-priority-for-writes). The figures are from the last six intervals of 5 s, and no request of the neighbor failed.

| `graph` load | Build | Median ratio of the read p99 | Worst interval | The hot partition's requests a second | Its writes |
| --- | --- | --- | --- | --- | --- |
| From 3,000 to 40,000 a second, by 20% each 5 s | Before | 6.4, 17, 47 | 21, 36, 73 | 15,100, 14,200, 28,700 | 3,800, 4,200, 8,500 |
| | Now | 1.6, 1.4, 2.0 | 4.2, 2.8, 4.8 | 17,700, 20,500, 14,300 | 1,800, 2,300, 1,800 |
| 60,000 at once, for 60 s | Before | 2.7, 2.3, 2.7 | 4.1, 4.8, 3.5 | 13,300, 9,200, 14,500 | 4,000, 3,200, 2,900 |
| | Now | 1.5, 1.4, 1.6 | 2.7, 2.3, 3.9 | 13,100, 16,900, 20,200 | 1,200, 1,200, 1,700 |

The protection costs the hot partition over half of its writes, which it used to take from its neighbor. In a traced run, the worst intervals came as often as the leader's garbage collections.

## What remains

- A load that takes days to grow still becomes normal, by design.
- A neighbor whose first calls meet a node that is already over 80% busy, without a limit, takes that load as its lowest. The last 20% then escape.
- A partition that has long doubled its neighbors' p99 is now limited when it grows further. That is the promise, but it lowers what `bench` finds as a group's capacity beside neighbors.
