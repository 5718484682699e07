# Where the time goes with 1,002 nodes

**The question.** The only run of 1,002 nodes predated the safety fixes, the present pacing and the balancer. Do 100 moves at once complete under random kills and recorded traffic,
with every answer right? What does the control leader use, what do the last moves wait for, and what breaks first under harsher faults?
One machine of 32 cores holds 1,002 idle nodes, but not their traffic: a node with any uses about 0.08 cores.

## Method

Commit 376e59e8, TLS, and default settings but for `--memory-limit 1GiB`. Each figure is from one run. The 999 data nodes were spread over 99 virtual machines of four cores, 10 or 11 on each, and no group had two on one.
The three control nodes had four cores each. The network is a user-space tunnel on the machines' own cores, with a round trip of at least 2 ms, and processors differ by up to a factor of 2.

Ten generators of three cores each ran `bench` on a tenth of the groups, with ten moves of 1 GB. Each moving partition had 200 reads/s, 30 writes/s, the write probe and a recorded history. Each group's other partitions had 46 requests/s.
That is 59,000 requests/s. A seeded schedule picked two data nodes a second, and killed, paused, or killed and emptied each for 2 to 8 s. A separate client timed a status each second and five lookups.

A trial with a tenth of the nodes came first. It found two faults in the scripts, and its machines were saturated at 115 requests/s on each group's other partitions.

## 100 moves under random faults

In 120 s there were 158 kills, 55 pauses and 25 emptied disks, one at a time in a group, and two kills of the control leader. They hit 62 of the moves. All 100 completed.
The 2.2 million recorded operations were linearizable, every key matched the model, and every replica verified. Of 9.9 million other requests, 838 failed.

**The moves took 176 s. The limit is about 29 s:** they added 4,700 core-seconds in the first 124 s, and the traffic left 162 cores idle. Disks and links would permit less: each machine received 3 GB.

| Phase, s after the command | Of | Half had finished | 90% | The last |
| --- | --- | --- | --- | --- |
| Start: 2% are copied | 100 moves | 2.2 | 3.2 | 5.2 |
| Half is copied | 100 moves | 48 | 80 | 140 |
| Copy | 100 moves | 81 | 122 | 175 |
| Catch-up and cutover: acknowledged | 100 moves | 85 | 123 | 176 |
| Every replica is complete | 100 moves | 86 | 124 | 176 |
| Read-back | 300 nodes | 107 | 150 | 213 |

| Mean of the 99 machines | Busy cores: machine, nodes | Stolen cores | Idle cores | Disk busy, % | Link MB/s in |
| --- | --- | --- | --- | --- | --- |
| Before the moves | 2.2, 1.6 | 0.1 | 1.6 | 21 | 1 |
| Up to the 90% | 2.6, 1.8 | 0.2 | 1.2 | 28 | 27 |

Up to the 90%, a destination replica waited for its pacing 46% of its move's time, for a sender 35%, and for a write 7%. A source replica waited for a receiver 38%, for an export 16%, and for its pacing 7%.

| ms | Typical | Slowest 1% | Longest |
| --- | --- | --- | --- |
| A read, before; during the moves | 7.7; 12 | 45; 180 | |
| A write, before; during the moves | 10; 15 | 61; 344 | |
| A cutover | 76 | 397 | 453 |
| A move's write gap | 304 | 1,975 | 8,942 |
| A lookup | 3.9 | 182 | 707 |
| A status | 30 | 1,810 | 2,050 |

The control leader used 0.80 cores at the median and 1.09 over the worst 10 s, and 619 MB. That includes about 11 statuses and 500 polls of moves a second, from the benchmarks and the timing client.
Of 176 statuses, 14 took over 200 ms. The two longest met a new control leader, and six waited 0.6 s for a group without a leader.

**The machines mostly waited, for the guard.** It limited the moves in 74% of their samples, and the ten slowest in 88%. Those ten had no more steal time than the ten fastest (16% against 14% on the worst machine),
and no more faults a minute than the average move (0.5 against 0.7). One waited 6 s for a repaired replica. Each node shares its cores with nine others, whose moves and restarts raise its latency, so its guard slows down for delays
that it has not caused. It still did not hold the limit: the read p99 ratio was 3.0 on the median destination and 3.9 on the median source, with the faults included. A budget for each machine would be the next step; nodes have none.

- **The gap of 8.9 s** was a group's second fault. One node was still copying 1 GB onto its emptied disk when another was killed for 6.3 s. The next longest, 1.97 s, followed three rounds of an election.
- **747 of the failures** were writes that a node refused as over their partition's share, at only 130 writes/s. 693 of them were in one group without a fault, whose machines were short of CPU time. Open.

## Harsher faults

The partitions then moved back. For 60 s, three faults a second could hit a majority, and one in 25 took a whole machine: 163 kills, 36 pauses and 20 emptied disks.
The control group was down for 15 s, and a third of the machines were cut off for 15 s. After 72 s, with 64 moves open, all 1,002 nodes were killed, and started 3 s later.

Every move completed, after 91 s at the median and 154 s at most. The 1.4 million recorded operations were linearizable, and every key and replica verified. All groups had a leader 8 s after the kill.

**But writes waited 7 to 20 s, and 119,000 requests failed.** The generators' cores were saturated until up to 25 s after the kill. Each waiting call retried every 20 ms for 3 s, and tens of thousands of them starved the client's own TLS handshakes.
Each call in a backoff now adds 0.1 ms to that of the others, up to 1 s and a quarter of their age. New calls therefore still notice a recovery at once.

| One client of two cores, 8,500 requests/s on 33 groups; every node is killed for 3 s | Failed requests, in three alternating pairs | Its send delay p99, s |
| --- | --- | --- |
| Before | 12,217, 9,583, 51,037 | 8.5, 5.0, 12.2 |
| The longer backoff | 2,903, 124, 18,580 | 4.6, 3.8, 6.8 |

That ran alone on a machine of 32 cores. On four shared cores, at 3,000 requests/s on three groups, the runs differed more than the binaries, and the new one was the slower in two pairs of three.
The client still falls seconds behind. Calls that wait for their group's connection, instead of retrying, would remove the rest.

## The balancer on 333 groups

2,664 more partitions of 5 MB got 40,000 skewed requests/s, and the 100 large ones an atomic prefix. The balancer had a window of 30 s and up to 100 moves. There were 40 more faults, and a kill of the control leader.

It brought the loads to 0.83 to 1.15 times their targets with 0.95 GB, except for ten groups whose hottest partition had no atomic prefix. Once the large partitions' wait after an operator's move had ended, it took 210 s to bring the sizes from
0.09 to 3.27 times their targets to 0.88 to 1.09. That took about 1,500 splits and 73 GB, where 70 were necessary. All 1,237 moves completed, no request failed, and every key matched the model.
The control leader used 0.70 cores at the median, and at most 0.98.

- **Steal time made the control group hand over nine times in 19 minutes,** and each new leader measured the load for a whole window again. With the default window the balancer would rarely have acted.
  That group now keeps a leader that is merely slow. Passing the history on would also cover elections, but needs a new call and its cluster version. The change was tested in the rule's model, and not run at this size.
- **Each such handover also ended the cooldowns of the spreading of leaders,** which then returned leaderships that had left a slow machine: 2,106 handovers for balance, beside 1,764 for slowness.
- **The status blamed the wrong cause** while the large partitions waited after an operator's move. Fixed.
- **The last 1% is serial.** A group just below its limit gets one split in each round, so the status was not yet "balanced" 40 s after the sizes were within 12%.
