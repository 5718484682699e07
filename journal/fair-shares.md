# A fair share for each partition

## The problem

One overloaded partition delayed every other partition of its group, and took that overload along at a cutover. An `import` raised a neighbor's p99 from 2.6 to 249 ms.
The goal: beside five times the group's capacity, the neighbors keep their p99 within 2x and see no error, and a partition alone keeps its peak rate.

## Where a neighbor waited

The third release, profile `reference`, with the cluster and both generators on four cores of a busy machine. The neighbor sent 1,000 requests/s. The last
column is from an execution trace of the leader over 1 s, in which the neighbor made about 830 reads.

| Overload | Neighbor's read p99, ms | Write p99, ms | Its reads were blocked |
| --- | --- | --- | --- |
| Scans of 200 records | 4.4 to 343 | 4.8 to 93 | 12 s. The read queue held 1,380 s of all waiting, and ReadIndex rounds 52 s |
| Small writes | 4.3 to 112 | 4.9 to 130 | 7.5 s. ReadIndex rounds held 9.3 s of waiting, and the store's apply 0.7 s |
| `import` of edges | 4.4 to 101 | 5.1 to 156 | 5.0 s. ReadIndex rounds held 5.6 s, and the apply 0.7 s |

Only the scans' delay was in a queue that a fair order could fix. Under writes, a read waited for its round, and so for the Raft loop, the followers and the cores.

## The first design: a rate limit

Only the last row was built, together with a fair read queue. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Fair queues alone | They keep the node saturated. The log, the Go scheduler and the garbage collector stay shared. |
| A fair queue for block reads | The read slots already keep that queue at a few reads. |
| A small fixed window for a partition's writes | Its rate falls with the latency, so a slow disk would refuse normal traffic. |
| A target for the node's CPU use | Batching makes that use a poor measure: [2.7 cores at 11,500 requests/s, and 3.5 at three times as many](foreground-cost.md). |
| A limit whenever neighbors are slow | A noisy host would cause refusals. |
| **A rate limit in measured time, for a partition that has a backlog, exceeds its usual traffic, and slows its neighbors** | It was built, missed the goal, and was replaced by [a window](#the-second-design-a-window). |

Each flow of a limited partition has a next start time, so a call is delayed or refused at its arrival, and no queue is kept. The time of a read is that for which it holds a slot, and
that of a write is the store's check and apply. Both are wall-clock times: they include waiting for the disk and for a core, and count parallel reads of a batch once. The time outside the store
is a constant of 5 or 10 µs for each call or KiB. `used_cores` divides the process's CPU time by the same figures.

A batch is one log entry and one apply, so no rate makes a large one harmless. The node therefore suggests 16 KiB beside other partitions, and `import` divides its batches.

### What failed

The first five were found by the simulation in `fairshare`, whose cores have one queue, and the others on real processes.

| First design | Result | Now |
| --- | --- | --- |
| A limit ends when no partition is light | The neighbor's own backlog made it heavy, so the limit ended every 150 ms. Its p99 stayed near 100 ms, from 4.2. | A limit ends when no unlimited partition is active |
| Cut while the average of slow calls is high | The average outlasted the harm: the partition got a third of the node | Each slow call is paid for once, by a cut and a later rise |
| Writes may wait for 250 ms | A cut took effect that late: p99 10 to 12 ms | 40 ms, unless few are waiting |
| Learn a missing baseline as soon as the limit begins | It was 42 ms, from the draining backlog | The drain is excluded |
| Act only on measured harm | The first wave delayed the neighbor by 130 ms | A sudden backlog is paced at once: 17 to 33 ms |
| Turn that pacing into a limit | A harmless jump to half of the node had 18,000 refusals | The pace doubles every 70 ms until there is harm: 0 to 140 refusals |
| An idle partition keeps its usual traffic | An earlier burst became the lowest limit, and an `import` left a p99 of 30 ms | It falls to 0: 13 ms |
| Relearn the baseline whenever the limit is at its lowest | It crept from 4.0 to 7.1 ms | Only while the neighbors are slow |
| The client counts attempts when they end, and forgets after 250 ms | Its refused calls returned together | It counts at the start, and forgets after 1 s |
| Calls are unary until the stream is open | A new client could send thousands, each many times as costly | After 8, they wait up to 100 ms for the stream |

### Its results

`bench overload --profile reference` on a quiet machine of 32 cores, one run each, over the first 8 s of five times the capacity. This build had only the first four changes of the table
above and the seventh. No request of a neighbor failed.

| Overload | Neighbors' read p99, ms | Write p99, ms | The overloaded partition's goodput |
| --- | --- | --- | --- |
| `gets` | 5.5 to 126 | 5.8 to 101 | 28% |
| `scans` | 5.6 to 72 | 6.1 to 41 | 41% |
| `writes` | 5.4 to 80 | 5.9 to 71 | 32% |
| `import`, five at once | 5.7 to 10.8 | 6.1 to 11.5 | Overstated: it counts buffered input |
| `graph` | 5.9 to 62 | 6.5 to 62 | 6% |
| `graph`, from a cutover | 5.6 to 159 | 6.1 to 135 | 4% |

## The second design: a window

### Where the neighbors still waited

The same benchmark, with one core for each replica and a fourth for both generators. The neighbors sent 1,000 reads and 200 writes a second.

| Overload | Read p99 without it, ms | In its first second | In each later second | Goodput |
| --- | --- | --- | --- | --- |
| `gets` | 4.6 | 46 | 5.0 to 7.0 | 21% |
| `scans` | 4.8 | 21 | 4.7 to 17.7 | 12% |
| `writes` | 4.6 | 103 | 4.2 to 10.0 | 5% |

The generator's send delay was 0.12 ms, and it has its own process and connections, so neither was the cause. The first second alone set the p99 of all eight.
It had three causes:

- The limit needed measured harm, and the pacing before it began only above 10 ms of backlog, at a rate that doubled.
- `GetWritePosition` used no share, and each write of a burst made that call by itself: 20,586 of them in one run. A burst now shares one, and the run had 16.
- A new client's calls waited 100 ms for its stream, and then became unary calls all at once. They now do so 0.25 ms apart.

The controller then paid for that second with a cut to its lowest limit, from which it rose by 15% a second. It did the same after one stall to a partition that had just
moved, and so had no usual traffic.

### Why a window

A rate that is slightly too high fills every queue, so it has to be found by feedback. A window is a bound on those queues by itself: if the cost of a call is
underestimated twofold, a neighbor waits twice as long, and the partition's rate falls by itself. It needs no trigger, and a stall changes nothing in it.

The first design had rejected a window because a slow disk would make it refuse normal traffic. So a call may also start on a credit that grows at 1.25 times the partition's usual rate.
The window is proportional to the neighbors' baseline, because the promise is. Feedback remains only to lend, and to take at most half.

| Tried | Result | Now |
| --- | --- | --- |
| Equal windows for two overloaded partitions | 46% and 49% of the simulated node: a rate is a window divided by a latency | A weight makes their usages converge |
| Learn a baseline once the backlog from before the window has drained | A neighbor's first calls ended in the same interval. Its baseline was 135 ms, and the window as large. | They are ignored for 60 ms more |
| No credit without a usual rate | After a cutover on the `slow` profile, a partition with its neighbors' traffic had a median read of 21 to 37 ms for 5 s, instead of 6. The simulation gave a p99 of 144 ms. | See the next row |
| Twice its neighbors' calls up to 60% of the cores, and a lowest window of a quarter | It passed the simulation, and two real moves were worse, with a p99 of 1 to 7 s. The guesses: measured time includes waiting, so no cores seemed spare, and the client sent the source's percentage of reads to the destination's cold followers. | Gets and writes at 1.5 times the neighbors' rate always pass, a percentage belongs to one leader, and the lowest window is a half. No real move has measured this. |
| A client's stream waits up to 3 ms between messages while it is slow | A neighbor that shared the hot partition's client had a median read of 5.9 ms beside writes, and 3.5 with its own | Not beside a light partition: 3.7 to 3.8 ms |

## Results

`bench overload --profile reference` on a quiet machine of 32 cores, one run each, over the first 6 s of five times the capacity. No request of a neighbor failed. The capacity includes
[follower reads](follower-reads.md), and the search for it can end early, so a goodput can exceed it. This build had a lowest window of a half, and a slow call took 1.6 times the baseline.

| Overload | Capacity | Neighbors' read p99, ms | Worse of the read and write ratios | Goodput |
| --- | --- | --- | --- | --- |
| `gets` | 188,000/s | 6.7 to 10.6 | 1.59 | 138% |
| `scans` | 92,000/s | 5.9 to 10.6 | 1.84 | 90% |
| `writes` | 47,000/s | 5.8 to 9.9 | 1.75 | 48% |
| `import`, five at once | 9 MB/s | 5.6 to 10.1 | 1.86 | 59% |
| `graph` | 112,000/s | 5.5 to 13.3 | 2.41 | 70% |
| `graph`, from a cutover | 109,000/s | 5.9 to 14.5 | 2.48 | 40% |

The first second no longer differs from the others.

With a lowest window of a quarter and a slow call at 1.45 times the baseline, on a host that stole CPU time, `graph` gave 3.12 and from a cutover 2.20. `writes` gave 1.68, with a goodput of 11%.
[Later work](hot-sources.md) found causes of the `graph` ratio, and lowered it to 2.17.
