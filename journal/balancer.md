# The balancer

## The problem

Nobody plans moves by hand for 1,000 groups. A balancer must relieve a hot group soon, but a move can take hours, so a wrong one is costly. Other systems' reports show five ways to fail: repeating
a move that always aborts, chasing a load that alternates, overshooting while moves are open, merging what was just split, and filling small disks. Each is a test in internal/server/balancer.

The tests run the real worker against a model of a cluster with a virtual clock, so a day takes about 2 s. `bench balance` runs it on real processes.

## What counts as load

| Option | Verdict |
| --- | --- |
| The leaders' CPU time alone | Rejected. A leader used 0.13 cores at 100 requests/s, most of it fixed. That does not move with a partition, and a move's own work adds to it. |
| Fixed costs for reads, writes and bytes | Rejected, as in [rebalancing.md](rebalancing.md): they depend on the hardware. |
| **Requests, with CPU time ahead of them once a leader uses 60% of its cores** | Requests add up exactly. CPU time is precise where it is scarce. |

A range's load is the median of about 20 periods, or the lowest period if that is a third lower, beyond the noise of random arrivals. The minimum alone is biased by noise, more for a small rate than a large one.
The mean alone lets a jumping hot spot through. What exceeds that load is "transient": it counts against a destination and in the targets, but never against a source.

The history has one period more than the window, so a load that lasts 95% of the window misses one entirely. That extra period was first half cold after a step, and the balancer acted on 57% of the
new load, split for that, and split again 10 s later. It now waits one period if the oldest is the outlier.

The design said to use only cached polls. Those list 32 ranges for each group, and no idle ones, so they cannot fill a group by size. The options were longer polls, a cache of listings by ownership digest,
or **a full listing in each round, with rounds 0.1 ms apart for each range**. The last has no invalidation, and sizes change without the digest.

## Weighing the resources

One sum of squared deviations would settle on a compromise in which a hot group stays hot because shedding makes its disk too empty. The resources therefore have an order, and a later one may not take a group
beyond an earlier one's limits. The sum only selects among the candidates. The price is uneven sizes: a group whose every partition is seven times as hot ends with a third to a half of the mean bytes.

The model, with 6 to 8 seeds for each row; figures are the worst. "Growth" is 20 to 25 groups with four splittable partitions each, and "hot" is one splittable partition that makes one of 8 groups four times the mean.
Bytes are multiples of the necessary ones. Time is the share of the allowance beyond the window: 60 s, and 1.3 times the copy. Each row adds to those above it.

| Change | Growth: bytes | splits | Hot: bytes | time |
| --- | --- | --- | --- | --- |
| The first version | 5.13 | 118 | 75.8 | 4.13 |
| Groups that await a split's parts are left alone; wait out a half-cold period; later resources use 70% of the tolerance; split rather than move cold bytes | 1.22 | 221 | 2.49 | 0.82 |
| Splits compete with moves by cost, and wait for open moves unless a group is hot; no passing on while receiving | 1.01 | 33 | 4.61 | 2.15 |
| The cost is divided by the amount to the power of 0.7, not 1 | 1.09 | 27 | 3.46 | 2.19 |
| Parts fill a destination to 100%, not 102.5%; no filling while a split is planned; a split competes by the cost of a unit | 1.03 | 38 | 1.84 | 0.81 |

- The first version reserved a part's load at its destination, which then looked hot and shed its own partitions for a load that had not arrived.
- A wrong guess was that slack in a part's size would save splits. Sampling errs by a few percent of a target, so a part sized for 102% often fitted nowhere and was split again: 1.58 times the bytes became 3.78.
- The power of 0.7 halved the number of moves without splits (111 to 58 with 20 partitions in each group), at equal bytes.
- Without splits, growth moved 0.90 to 1.06 times the necessary bytes in every version. Under 1 is possible because it stops at 10%.

Misses that remain in the model: with four large partitions in each group, one seed of six left a size 20% from the mean before the balancer made [swaps](#why-growth-ended-over-15-from-the-mean). With three hot partitions, or parts for 24 destinations,
relief takes up to 1.36 times the allowance. A partition above the mean that may not be split keeps its group hot.

## Not repeating itself

| Option for the history | Verdict |
| --- | --- |
| A record of its own for each range | Rejected. It needs its own bound, and a write that is atomic with the move. |
| **The move records, which are replicated and bounded already, and one list of 256 other actions** | A move has only one new field, its reason. Operators' moves are in the same history, so yielding to them is the same code. |

The move history holds 10,000 moves. With more than that in a day, the byte limit and the waits forget the oldest.

Every wait is a multiple of the window, or of the move's duration if that is longer, so there is one setting, and slow moves wait longer. The memory is 300 windows because that just exceeds a day at the default.

The balancer queues nothing. Queued moves would be chosen from old load, and would stand before an operator's. A round therefore follows the end of each move.

Splitting for appends is caught twice. Two samples of the keys must agree, which refuses a split at once if the keys advance quickly. Slowly advancing keys pass that test, so the fourth split of the same keys backs off.

A leader transfer is offered only towards a host with fewer leaders. Any other would be undone by the spreading of leaders.

## Bugs that the tests found

- An empty group that was backing off after aborts had no target. The others then looked even, and the status said "balanced" without a note.
- An empty group's first unanswered poll made it count as degraded, so filling it began 30 s late.

## What the real runs changed

The first runs shared their cores with other work. One moved 48 times the necessary bytes to relieve one hot partition, and another 4.4 times to relieve a hot group; the former took 1.02 times when it was repeated undisturbed.
Those runs had no list of moves, so the causes are inferred: the model gave such figures once it had slow groups and stalls. It had 6 groups and 20 seeds; figures are the median and the worst multiple of the necessary bytes.

| Disturbance, with one hot splittable partition | Before | After | Change |
| --- | --- | --- | --- |
| None | 1.0, 2.2 | 1.1, 2.3 | |
| Two groups are slow during the relief | 35, 86 | 3.4, 6.5 | The others' targets include the room of a group that can receive nothing. The hot parts had found no room, so the cold partitions left instead. |
| Stalls of 2 s | 1.4, 21 | 1.0, 2.5 | One low period between others is ignored. It had cut the lasting load to 40%, and the parts were sized for that. |

Both changes were made together, but each disturbance exercises only one.

Three more changes together lowered the worst of 40 seeds without splits from 3.15 to 2.48 times the necessary bytes, which includes evening out the sizes afterwards:

- A move for size may not take its destination beyond the limit, unless the source is far beyond its own. Groups at 113% had been passing bytes around.
- A move that adds to the total imbalance needs a source above 112.5%.
- A range may make a second move at once. A hot range that had overloaded its destination had to stay, and ten cold ones left in its place.

The benchmark's first measure of relief searched backwards for the last window of 4 s above 115%. It reported "never" for a group that ended within 2% of the mean, probably after one noisy sample. It now takes the first such window
at or below 115%, provided that the final 10 s are too, and skips a status in which a group has not answered. docs/performance.md has the runs with that measure.

## Open

- Growth from 20 to 25 groups was run only with saturated cores: 78 nodes use about 7 cores with any traffic at all. Those two runs ended with loads of 0.79 to 1.30 and 0.43 to 1.82 times the mean; the first predates
  the changes above, as do the runs of a hot key and of appends. Whether the load ends within 15%, and every p99 within 2x, is unknown. From 4 to 5 groups, one run of three had 2.06.
- The cost of the listings was not measured with the balancer. [control-cost.md](control-cost.md) has 284 ms for all partitions, which would add 0.03 cores.
- Leader transfers are tested only in the model, because a local cluster has one host.
- `load` and `backup restore` still need `--group`. They resume by finding their unfinished copy in that group.

## An independent test

A model that wrote none of the balancer ran it once for 200 s on real processes, with a window of 1 s and the checks of [merge.md](merge.md#independent-tests). A node was killed about every 2 s, and an operator
pinned, drained, moved and merged at random. Every answer was right, and the status was balanced 45 s after the traffic had ended. The faults and the operator's moves left the balancer only three splits and three moves,
so the run says little about its decisions.

A second run had two bursts of traffic, no operator, twelve kills of data leaders and two of the control leader. Each burst was split and moved, and merged again once idle. An idle partition of twelve ranges became one.
Both partitions matched their models, and the status ended as balanced.

## Growth with idle cores

Three later runs of 20 groups growing to 25 had 24 cores, of which the traffic used 9 to 11. Each was balanced after 44 s, moved 0.95 to 0.96 times the necessary bytes, and failed no request.
Two met every limit. The other ended with a load of 1.16 times the mean, and had a p99 ratio of 2.25 against the lowest baseline, 1.5 ms. Other work was running on the machine.

## Why growth ended over 15% from the mean

The model was given the benchmark's figures: a window of 30 s, and 12 partitions without an atomic prefix in each of 20 groups. The table counts the seeds, of 100, in which some group was over 15% from the mean
14 s after the first report of a balance. "Counted" adds the random error of the benchmark's 10 s of requests to the true load. The tests of growth had only two seeds, and the default window.

| Planner | True load, at 100 requests/s | Counted load | Size, at 100; 400; 5,000 requests/s |
| --- | --- | --- | --- |
| Before | 12 | 54 | 7; 31; 55 |
| A higher cost for filling a destination beyond its target | 12 | 53 | 17; 45; 58 |
| A cost for a destination whose load and size differ | 42 | 72 | 28; 95; 97 |
| The cost divided by the amount to the power of 1, which makes 69 moves instead of 40 | 19 | 50 | 8; 22; 30 |
| **Swaps** alone | 11 | 51 | 0; 0; 0 |
| **An allowance for random arrivals** alone | 6 | 24 | 8; 32; 54 |
| Both | 2 | 21 | 0; 0; 0 |
| Both, and a least deviation of 5 requests/s instead of 10 | 1 | 15 | 0; 0; 0 |

There were three causes.

- **The benchmark's count.** A group with 80 requests/s has 800 in 10 s, an error of 3.5%, and the worst of 25 groups has twice that. The report now also has the offered load, which follows from the placement.
- **One low period excused a hot group.** A group was unloaded only if every period was above 105%, but a period of 2 s errs by 8% at that rate. The comparison now allows for the expected extreme of the periods.
- **The new groups reached their load before their size.** Any further move then exceeded the load's limit. This was worse with more traffic, where no noise hides the load, and no real run had shown it.
  I expected a cost on that difference to cure it. It did the opposite, and I did not find out why. A swap is the last resort, so it changes no plan that succeeded before.

The allowance has a price. Applied in full to underused groups too, it caused a move in an even cluster within 5 minutes in 43 seeds of 100, against none before. With half of it on that side there were 3.
A range with one low period at an end had also lost the rest of its load, so that its group looked emptier; that rest now counts as transient. The final code, with 200 seeds at 100 requests/s, had needless moves in 3,
a true load over 15% in 6, and none a minute later. It moves 0.95 times the necessary bytes at the median, and at most 1.07. The lower least deviation was not kept, because short windows would chase noise.

The first swaps followed a jumping hot spot (34 to 42 moves in 12 h), and repeated a move that always aborts. A group with a transient load, and a range whose last move aborted, now take no part.

**The question for a separate machine.** Does growth now meet every limit in three runs of three? The 78 nodes need more idle cores than a machine that others use has, so one machine of 32 cores runs it alone.
At commit b68b3e7e, all three were balanced after 45 to 46 s, with 61% of the cores idle. The offered load ended at 0.87 to 1.07, 0.89 to 1.06 and 0.90 to 1.12 times the mean, and the counted one at 0.84 to 1.09, 0.90 to 1.08 and 0.83 to 1.15.
The worst p99 ratios were 1.30, 1.93 and 1.54. A group's baseline has only about 200 writes, so its write p99 is its second slowest.

## The hot scenarios with swaps

Commit 5bdbae75 ran six groups at 100 requests/s each on four cores. A group at four times the mean was relieved after 45 and 51 s by moves, and after 47 s twice by splits; 91 to 108 s were allowed. A jumping hot spot moved nothing.

Swaps have a cost that the model's tests do not bound. Beside one hot key, which no move can relieve, the balancer made 18 moves of 416 MB, 35% of the data. Several swaps lowered the hot group's load by 1% each, and one
partition entered and left that group within a second. Appends caused 14 moves of 21%. Open: a swap should need a gain in proportion to its bytes.
