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

The check of a write with a low priority, and each worker of its apply, take a read slot of its range. They are never refused, and an apply goes before the range's other reads, which wait for it anyway.
The wait is not charged to the partition.

The trial held one slot for the whole apply, with two workers. That was not kept: a commit can stall for a flush while it holds the slot, and two workers cannot keep up with a disk that takes 1 ms for each read.
