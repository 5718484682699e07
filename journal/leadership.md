# One rule for leadership

## The problem

Leadership moved only on an election, or on one of six separate checks, each with its own timer and its own test of a successor.

| Evidence, on the released version | Result |
| --- | --- |
| A leader's large packets are dropped while its heartbeats pass | No write for 60 s, with every node shown as `current` |
| A leader's disk reads hang | No read for 30 s; writes after 9 s |
| A leader's syncs take 150 ms | Never replaced; writes take 250 ms instead of 6 |
| A leader's standard error blocks | It logs before it hands over, so it never does |
| A leader's disk at 100 IOPS, on separate machines | 17 s of requests over 1 s; 11,900 failed |
| No fault, four groups on virtual machines | Each had a replica under which p99 was 1.7 to 4.5 times that under its best |

## What to compare

The obvious signal is the latency of requests, but only the leader has any. These alternatives were rejected without being built:

- **Let each replica lead in turn.** Every trial costs a cold cache: 280-400 ms for 3 s with a hot set of 1.5 GB.
- **Compare with the leader's own past.** A group's p99 drifts fivefold within minutes, and load looks like a slow machine.
- **Time whole reads.** One expensive scan could then depose a leader. Reads are timed at the file system instead.

So each replica measures, in the same way in either role, what its machine adds to a request: the **delay**. The difficulty is
that a leader does more work, and any signal that load can raise makes whichever replica leads look worst.

| Part | Measurement | How the role is kept out |
| --- | --- | --- |
| Steal time | Stolen share of the demanded time of the node's cores, times 100 ms | It is a share, not an amount |
| Scheduling | Lateness of a 10 ms sleep | Only the share that the process's own CPU use does not explain |
| Log sync | Mean duration, weighted by duration | Every replica syncs the same entries |
| Disk read | The same | The first 10 ms, and the bytes at 16 MiB/s, are free |
| Network | Round trip to the nearest majority | Symmetric; ignored in an overloaded process |
| Commit, apply | Time without any progress | A backlog that shrinks does not count |

The 100 ms is a fit: p99 was 7 ms without steal time, and 12, 17, 27 and 48 ms at 5, 10, 22 and 28%. A mean that is weighted by
duration was chosen over a median, which the page cache decides, and over a maximum, which grows with the number of operations.

A move makes followers busier than their leader, which favours the leader. The cost is that a good follower under bulk work may
not look good enough until the move ends.

Whatever still follows the role, such as a CPU quota or an IOPS cap, is learned: the delay that the predecessor lost and the
successor gained is subtracted twice. In the model in `rule_test.go`, such a delay of 10 ms to 2 s causes at most one handover in 30 minutes.
An exponential hold-off was rejected on paper, because it gives about 18 in that time.

## Thresholds

With 8 ms added to each side, **stalled** is 8 times the successor for every sample of a second, and **slow** is 1.5 times for
5 of 8 s. Beside a clean machine, that is 56 ms and 4 ms of delay.

- A cumulative sum of log ratios would have been one test instead of two. By estimate, independent pauses on three equal machines
  cross its threshold every few minutes, so it was not built.
- Slow first compared medians. Three equally noisy replicas (exponential, mean 20 ms) then handed over once in 30 modelled minutes.
  Five eighths of the window gave none, and costs 1 s.
- A stalled ratio of 5 would have made a one-second burst of 32% steal time cause a cold handover.
- Large reads first counted in proportion to their size. A hung read-back then held the stopwatch, counted for a fraction, and
  status blamed `apply`. An allowance fixed that.

## Deposing

A leader that cannot append cannot hand over either, since raft first brings the successor's log up to date. A `MsgTimeoutNow` that
a follower sends itself would skip PreVote, and raise the term even if its log is behind. Instead the followers agree through the status
exchange, forget the leader and ignore it for two election timeouts. They must ignore its requests for votes too: it has the longest log.

If the leader's status is lost as well, the followers first waited for the exchange's timeout and then a second, for a write gap of
2.16 s. Counting from its last answer gave 1.36-1.45 s.

## Heartbeats, and shorter timeouts

Heartbeats already had their own connection, but shared the Raft loop's queue with appends, and a `select` could take a tick while
one waited. They now have their own queue, which is emptied before each tick. That change was not measured by itself, and **it was not enough.**

Under `graph` traffic at 120% of capacity, a group went through 15 terms in 70 s. A goroutine dump of a leader showed over 850 runnable
goroutines. Go has no priorities: a goroutine that returns from the network joins the global run queue behind them.
Leaders stepped down for lack of responses, and followers timed out. Two of the changes were this rule's own handovers, for a `network` delay of 254 and 666 ms.

My wrong guess was that a timer's lateness shows that queue. A timer's goroutine runs next on its processor, so the probe now also yields.
The leader reports the result, and its group slows its Raft clock up to threefold.

| Version, at 36,000 requests/s on a shared machine | The source's changes of term, in each run of about a minute |
| --- | --- |
| The rule, and the heartbeats' queue | 15 |
| With the yield (the ramp up to that rate) | 4 |
| With a larger discount for the backlog, and a fixed timeout | 3; 1 |
| With the extended timeout | 0; 1; 1, both of them handovers and neither a timeout |
| With no round trips counted in an overload | 0; and 0 in three runs that were cut short |

The machine's load average was between 25 and 225, and changes to reads and to Raft's transport landed after the second row, so
the rows are only roughly comparable. Bounding the runnable request goroutines would remove the cause, and is not done.

**The election timeout stays at 300 ms.** At 100 ms, a paused leader cost an open-loop writer 262-287 ms instead of 319-569 ms. But a
needless election costs a cold cache for seconds, and overload caused them even at 300 ms. The price of the extension is that an
overloaded leader which then dies is replaced after 0.9-1.8 s.

## Results

`bench --profile reference --fault KIND`, 15 s each, during a move limited to 6 MB/s. One run each, on one shared machine at a load
average of 25-48, so the ratios are noisy. No request failed in any.

| Fault | Leader of | Write gap, ms | p99 within 2x after, s | p99 ratio of the last 5 s | Logged cause |
| --- | --- | --- | --- | --- | --- |
| `kill` | destination | 403 | 1.4 | 1.71 | |
| `pause` | destination | 462 | 0.5 | 1.87 | |
| `isolate` | destination | 339 | 2.5 | 2.15 | |
| `hung-disk` | source | 1,016 | 1.6 | 2.35 | `log_sync` |
| `slow-cpu` | destination | 191 | 8.6 | 2.20 | `scheduling` |
| `slow-link` | source | 44 | 7.6 | 1.83 | `network` |
| `slow-disk` | source | 30 | 0 | 1.63 | `log_sync` |
| `stolen-cpu` | source | 86 | 0 | 0.70 | `scheduling` |

Dropped large packets now cost 1.3-1.5 s, and hung reads 1.1 s. Twelve moves without a fault, over 4.5 minutes, changed no leader.

**Missed:** the goals of a 300 ms median gap, and of 2 s for a CPU or link that slows tenfold. A link of 20 ms is only slow, so it takes the
long window; a shorter one would follow every burst of steal time. **Not measured:** real steal time, for which `stolen-cpu` is a
stand-in through another signal; separate machines; and 30 minutes of moves on real processes.

[slow-node-trials.md](slow-node-trials.md) has later trials on separate machines, with elections in turns and a verdict between slow and stalled.
