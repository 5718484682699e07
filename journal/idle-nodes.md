# An idle node sleeps

## Problem

An idle data node used 0.033 cores, so 1,002 of them filled a 32-core machine. Its threads were scheduled 1,250 times per second, and `perf` put half of the time in the
Go scheduler and the kernel. No task was expensive: the CPU probe woke 100 times per second, a dozen pollers 5 to 10 times each, and Raft ticked 33 times.

## Options

| Option | Result |
| --- | --- |
| Longer intervals for all | Rejected. Failover and handovers would be slower under traffic. |
| Align the timers always | Rejected. Under traffic, the tasks would run in one burst, which requests and the CPU probe would wait for. Not measured. |
| Stop the heartbeats | Rejected. A follower would need another way to learn of a dead leader, and the first write after it would wait longer. |
| **An idle state** | Chosen. After 10 s without a request, an entry, a move or a fault, the periodic tasks share one wakeup per second and the CPU probe stops. The leader ticks three times slower. |

The leader marks its heartbeats, and a follower slows its own ticks only on that mark. The first draft slowed the leader first. The gap between two heartbeats could then
reach 209 ms, against a timeout that can end after 210 ms, so the leader now slows only after it has sent the mark. The previous release ignores the mark, so a group is never idle before
cluster version 5. The factor is that of an overloaded leader, which already keeps an election within 2 s.

## Results

Each figure is the mean of nine data nodes over 10 s, from `/proc/PID/task/*/schedstat`, with all 12 nodes on four cores of a busy machine.

| Change | Cores | Times scheduled per second |
| --- | --- | --- |
| Before | 0.033 | 1,280 |
| The replica's tasks and Raft | 0.0126 | 530 |
| And the node's tasks | 0.0101 | 330 |

Three alternating runs of the first and the final code, with nothing else on those cores, gave 0.0335, 0.0316 and 0.0285 cores against 0.0077, 0.0072 and 0.0076.

In three runs, a write after the kill of a leader took 663 to 730 ms in an idle group, and 199 to 219 ms in one that had served a write 2 s earlier.

The control nodes are never idle, because they store the groups' progress. An idle node measures no delay, so a slow one hands over only once it has traffic.
