# Choosing moves

## The problem

The obvious rule, "move the hottest partition of the hottest group to the coolest group", fails on the skewed load of a graph
database: when one predicate is most of a group's load, the destination becomes the hottest group and the next round moves it again.
A move costs up to terabytes, so a plan is judged by its peak load and by its bytes.

## Experiment

8 groups, 200 partitions placed at random, Zipf loads with exponent s, log-normal sizes (median 1 GB) independent of load; means of
200 seeds. Peak is the highest group load over its lower bound, the larger of the mean and the hottest partition. It starts near
1.4 (s = 0.5) and 1.6 (s = 1). Replan is the number of moves proposed after the plan has completed, with 5% noise on each load.
Each row changes one thing from the first greedy version. The loads are synthetic; no production trace was available.

| Variant | s = 0.5: peak | moves | GB | replan | s = 1: peak | moves | GB | replan |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The obvious rule, at most 16 moves | 1.10 | 7.1 | 32.6 | | 1.36 | 16.0 | 50.8 | |
| Greedy: tolerance 10%, gain >= 1/4 of the load, smallest partition with 80% of the best gain | 1.074 | 4.1 | 9.0 | 0.12 | 1.094 | 12.8 | 31.9 | 0.47 |
| Best gain, ignoring size | 1.074 | 4.1 | 12.0 | 0.12 | 1.094 | 12.7 | 38.2 | 0.43 |
| **Smallest partition with 50% of the best gain (chosen)** | 1.080 | 4.8 | 4.9 | 0.15 | 1.094 | 14.1 | 23.8 | 0.47 |
| Any positive gain | 1.074 | 4.1 | 9.0 | 0.12 | 1.094 | 12.4 | 30.5 | 0.47 |
| Gain >= the whole load | 1.077 | 4.3 | 9.8 | 0.14 | 1.094 | 15.5 | 43.0 | 0.51 |
| Tolerance 0 | 1.010 | 8.4 | 11.5 | 1.42 | 1.000 | 29.0 | 85.5 | 0.59 |
| Tolerance 20% | 1.156 | 2.2 | 5.3 | 0.07 | 1.185 | 5.6 | 15.0 | 0.24 |
| No stop near the group's hottest partition | 1.074 | 4.1 | 9.0 | 0.12 | 1.000 | 25.7 | 78.4 | 0.30 |

The gain of a move is the fall in the higher load of its two groups. Of the obvious rule's 16 moves at s = 1, 7.9 left the
destination at least as loaded as the source had been.

## What was learned

- The first guess for "similar gain", 80%, was too strict. 50% moves 25-45% fewer bytes for 10-17% more moves, and bytes are the cost.
- The minimum gain of a quarter gains nothing on these layouts, and costs 5% more bytes at s = 1. It is kept for the case that it was
  written for: with loads 900, 60 and 60 beside an empty group, any positive gain permits moving the 900, which helps little and moves the hot partition.
- The last 10% of balance costs up to 2.7 times the bytes, and at s = 0.5 makes the planner react to noise.
- Sizes were first compared as bytes on disk. An end-to-end test then moved the larger of two partitions: both were still in memtables, at 0 bytes.
  The choice now uses logical bytes, and only the space check uses bytes on disk.

`go test ./internal/server/rebalance -bench .` measures the chosen version. With 80 groups and 2,000 partitions at s = 0.5 it takes the peak
from 2.00 to 1.10 in 63 moves; with 333 groups and 100,000 partitions, building and planning take 0.2 s.

On a real cluster of 3 groups with 3,700 requests/s on group 1, three moves under checked traffic gave 1,070, 1,316 and 1,293 requests/s.
The next plan was empty.

## Wrong inputs and failed drains

Six reproductions showed plans that were right for their inputs, and wrong for the cluster. `Window` now turns samples into those inputs, without I/O.

| Fault | Rule | Rejected |
| --- | --- | --- |
| A slow group completes few requests, and so looked idle | A slow, saturated or recently leaderless group is degraded, and only a drain's last resort | `slow_reason`, which compares a group's nodes with each other, and misses three slow disks |
| An outage, an election or a move counted as no load | A sample counts once the same leader has served the partition at the two before it | The move's end time, which needs two clocks to agree |
| Four reads caused a move | A minimum load for the source | A price for each copied byte, which needs the hardware's rates |
| A greedy drain failed although its partitions fit | Best fit by size follows, with up to 10,000 revised choices | An unbounded search |
| All empty partitions went to one group | Shares of the fullness and of the partition count, added | A fixed size for an empty partition, which suits one scale |
| Two drains filled each other's groups | The mark precedes the measurement | |

## Not built

The automatic balancer came later; see [balancer.md](balancer.md).

- **One cost that combines reads, writes and bytes.** Its weights would depend on the hardware. `--by` selects one measured quantity.
- **Swaps, or an exact solver.** The greedy plan is within 10% of the bound, which is near the noise of a 10 s window.
- **Planning in the control group.** The command plans from two existing read calls, and a plan is a file. Its random ID makes each
  move's request ID, so `apply` is safe to repeat with no new replicated state. The cost is that a drained group is not marked as such.
