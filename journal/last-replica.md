# The replica on the machine with the most steal time

## The problem

On [separate machines](time-noisy-machines.md), a destination follower with about 65% steal time fell behind, was repaired, and was complete up to 22 s after the acknowledgement. Its peers' cutover first waited up to 10 s for it.
It waited for its own pacing for 48 to 75% of the time, although such a machine can receive 90 MB/s and more.

I expected the measured device limits to be the cause, as in d82e904a. In 27,000 logged limits of 026af53f, no send, receive or read limit was under 60 MB/s. Write limits were, on five nodes of 24, for up to 4% of the time and down to 5 MB/s.
Send limits were between 60 and 150 MB/s for up to 14% of a node's time. Most of the loss came from the guard's limit, in the first two ways below.

## The causes, and what each change gains

The figures are from the models in `starved_node_test.go`, before and after.

| Cause | Change | Model, MB/s |
| --- | --- | --- |
| A follower that was behind had the same limit as the others, so it could never catch up | Once it has waited 0.5 s for committed files or a repair's, only its devices and the pauses limit its downloads | 50, then its devices' 200 |
| A late block counted twice against the bucket. A starved node's blocks are late at any rate, so it got half of the guard's limit | The pause is the block's duration at the link's limit | 15 of 30, then at least 26 |
| For the same reason it used under 55% of its link's limit, which then never rose | Time in which work waits for the bucket counts as use | 34, then over 134 |
| A write's size followed the lowest duration of a write. On a starved machine the mean is many times that, so two slots delivered less than the limit. That passed for a backlog, and each reduction made the writes smaller | The size follows the mean of the writes that run alone. During a backlog, one write in each sample takes both slots | 32 of 100, then 98 to 100 |
| One slow receiver's delays measured its sender's link | A block's delay is the lower of its own and that of the latest other receiver. A backlog with only one receiver holds the limit, and does not lower it | A limit of 117 to 129, then all of 200 |
| Stalls that held a disk's limit at its floor counted as repeated measurements, so it stayed there for up to 32 s after them. I saw 17 MB/s on a disk that had recovered | The floor is held for 1 s | 65, then over 250 within 3.5 s |

The exemption is safe for the clients in three ways. A leader never has it. It ends when the follower has what the majority has, so it does not raise the move's rate. And the senders, who are the only other members that it loads, keep their limits.

| Tried or considered | Result |
| --- | --- |
| Discard the samples of a process whose heartbeat is late | A heartbeat hardly sees steal time: at 35 to 39%, only 5% of the ticks had one that was 4 ms late, against 1 to 4% on quiet machines. Each wake-up is a little late instead |
| Discard the samples of a machine with steal time | Not built. Most of these machines have over 20%, and their disks' caps still stall the clients |
| The mean of the writes that happen to run alone | 59 and 43 MB/s in the model, because a backlog has none |
| The exemption from the first moment of a wait | The last replica always waits briefly, so both followers can have it at once. On `slow`, on a busy machine, that build ran at 43, 49, 55 and 39 MB/s against 85, 60, 59 and 72. A second series had 51, 71 and 71 against 77 and 71. The noise was as large, so the cause is only likely |
| A higher limit for every follower | Not built. The leader would become the straggler |
| A credit of 10 ms, blocks of 256 KiB, or no device limit during the exemption | The trial showed nothing, because no replica lagged in it. Not kept |
| End the cutover's wait when the replica's own rate shows that it cannot finish | Not built. That rate recovers within seconds when the steal time moves, and the wait is what gives the move three complete copies. The cutover already skips a replica that could not finish at the best rate |

## On separate machines

Four shared moves of 2 GB ran with a fixed limit of 130 MB/s in place of the guard's, alternately on three sets of machines, without the final checks. The new build lacked the write that takes both slots, the change to the floor, and the 0.5 s.

| Build | Slowest MB/s | The last replica's lag after the acknowledgement, s | Longest catch-up, s | Highest steal time of a node, % |
| --- | --- | --- | --- | --- |
| Old | 45, 28, 54, 55, 47, 37 | 0, **28.6**, 0, 0, 0, 0 | 3.2, 1.1, 2.3, 1.6, 5.2, 2.6 | 38, **68**, 48, 43, 56, 48 |
| New | 47, 49, 54, 46, 41, 34 | 0.1, 0, 0, 0, 0, 0.5 | 1.2, 2.9, 0.6, 3.0, 3.2, **10.3** | 40, 47, 48, 47, 45, **62** |

Below 60% of steal time neither build has a tail, and only one run of each had more, so this is weak evidence. With the guard, seven later runs had a lag of at most 0.2 s and catch-ups of at most 5.8 s.
In one of them, a follower with 62% steal time kept up with 16 GB at 105 MB/s, and fetched 8% of it from its peers. Before, that machine had needed a repair of 72% at 45 MB/s.

**What remains.** With 83% steal time a replica was complete 31 s after the acknowledgement. It received 57 MB/s and waited for pacing for 3% of the time: it got one core, and 5 were stolen. A write took 5.5 ms.
In the catch-up of 10.3 s, the replica received 78 MB/s while its node's four cores were busy or stolen for about 80% of the time. It also served its group's writes and exported a third of two other moves.
[The final runs](time-noisy-machines.md#after) had lags of 125 s at 78% steal time and 5.4 s at 66%, and none in the other four, whose destinations had up to 47%.
