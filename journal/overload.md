# Writes to a group that cannot keep up

## Problem

Under 30 MB/s of overwrites, one source acknowledged no probe for 40 s, although it kept applying writes ([promises.md](promises.md), finding 7). Its leader's disk was at its cap for a minute, and then
the machine lost about one core to its host. Reads took 7 ms on average, so the Raft loop was not stuck. The budget of 128 MiB held over 4 s of writes, and nearly every write waited in that queue past its deadline.
A cutover's commands wait in the same queue.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A smaller fixed budget | It must hold several 32 MiB batches, and any constant is wrong for some disk. |
| Drop writes whose deadline has passed | They wait in the log, where they cannot be dropped. |
| Refuse while the oldest write is over 0.5 s old | Whenever the queue empties, the clients' retries refill all of it at once. |
| **Limit the bytes to what the group completes in 0.5 s** | |

Each write gives an estimate: the bytes in progress at its admission, over its delay. A slow write lowers the limit to that estimate, and a fast one raises it. The limit
is at least 4 MiB, and ends 5 s after the last slow or refused write, so a healthy group takes bursts as before.

In a model with 1.08 and 17 times more writes than the group completes, delays stay within 0.6 s at the full throughput (`TestOverloadedGroupRefusesWritesInsteadOfDelayingThem`).
The first seconds of a sudden overload can still fill the whole budget. The limit is shared by a group's partitions.

On real processes with the leader's link limited, acknowledged overwrites rose from 0 to 15-19 MB/s, and the gap of unary probes fell from 57 s to 0.6 s. The Go client that sent the load
still had gaps of 14 s (finding 11). Its own queue of 64 MiB per node is the suspect.

## A leader's log at its cap

Finding 8 refused writes for 120 s for another reason. Both followers had truncated their logs, so neither saw a need to flush through the leader's slightly later checkpoint. A follower now
flushes within 1 s while its leader's log is over half of the cap. Other peers do not count: one that cannot flush would make the group flush every second.
