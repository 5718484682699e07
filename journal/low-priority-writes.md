# The reads of a busy partition's writes

## The problem

Beside a `graph` partition at five times its capacity, the neighbors' p99 was 2.2 to 3.6 times its baseline, also at the lowest window. A move off such a partition scored 0 in some runs, for the destination's p99.

An execution trace of an overloaded leader had all four processors busy for 41% of the time, and at most one for 18%. Clients' reads have three slots. But each write also reads its keys' previous records, in the leader's
check and in every replica's apply, and those reads had up to 16 workers each, outside the slots. They were 0.4 cores of the leader and 0.3 of a follower, in slices of up to 0.7 ms.
Go [polls the network](hot-sources.md#where-the-time-went) only when a processor finds no goroutine, so each such burst delayed every Raft message.

Three more causes had the same effect, and were found by reading after a destination's median had risen from 5 to 10-17 ms during a catch-up:

| Cause | Now |
| --- | --- |
| A change batch took a read of over 100 µs for a wait for the disk, and then used 16 workers. Decompression and the page faults of a growing cache take that long too, and more workers made it longer. | Only the time measured in the file's read counts. Otherwise a batch has at most three quarters of the cores, and yields every 150 µs instead of every 16 keys. |
| Only eight concurrent yields could wait for the poll. A ninth stayed runnable, so the network was polled every 10 ms. | All share one wait. With 32 workers on one processor, a pipe's reader ran promptly in 0 of 50 rounds before. |
| The read slots grew by one for each block that was being loaded, even while it was decompressed. With a cold cache, as after a cutover, they hardly bounded anything. | They grow only during the file's read. |

## The design

The check of a write with a low priority, and each worker of its apply, take a read slot of its range. An apply goes before the range's other reads, which wait for it anyway.
The wait is not charged to the partition. They [lose the slot after 1 ms](bug-writes-hold-read-slots.md).

The trial held one slot for the whole apply, with two workers. That was not kept: a commit can stall for a flush while it holds the slot, and two workers cannot keep up with a disk that takes 1 ms for each read.

**The first version starved the partition's reads.** Its checks never left the queue, while a client's read is refused after 20 ms of a lasting backlog. Beside a lent window, a group then served 23,000 to 30,000 writes
a second and, in four of seven runs, refused many or nearly all of the reads. A check now runs without a slot where a read would be refused, as it did in the trial. With the window fixed at 32 times the ordinary one, the first version served no read (2 GB), and the corrected one 22,000 to 37,000 a second (300 MB), one run each on a busy machine.

## Results

A quiet machine of 32 cores, `bench overload --kind graph --capacity 100000`, one run for each figure.

| | Neighbors' ratio | Served a second |
| --- | --- | --- |
| Before | 3.63, 2.18 | 57,000, 69,000 |
| The trial | 1.88 | 66,000 |
| The first version | 1.97, 2.11 | 83,000, 72,000 |
| **The overload in another group than the neighbors** | **2.10** | 85,000 |
| At 60,000 offered: before, and the trial | 2.06, 1.82 | 55,000, 60,000 |
| Not kept: two read slots, with the trial | 1.76 | 65,000 |
| Not kept: a write counts 0.4 times in the window | 2.38 | 55,000 |
| Not kept: twice the lowest window | 2.20 | 94,000 |

So on one machine an overload doubles the p99 of a group that it does not touch. The neighbors' generator alone has a send delay of 1.4 to 2.7 ms at its p99. A lower ratio can be shown only on separate machines.

`bench relief --size 1GB --capacity 72000`, with writes counting 0.4 times, served 42% before the split and 72% after the move, at ratios of 2.0 to 2.3. Its generator's send delay was 31 ms, so the generator is a limit too.
