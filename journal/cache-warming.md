# Warming the cache of the replica that takes over

## The problem

On separate machines, with a hot set of 1.5 GB and 10,000 reads/s, the p99 of the destination's other partitions was 190-370 ms for
5 s after a cutover, against 17 ms later. A handover cost 150-240 ms for 2 s. Staged files bypass the page cache, and a follower
serves no reads, so the new leader read every block from its disk. The score ends at the acknowledgement, and did not see it.

## Options that were not built

- **Send the block cache's contents.** Each replica has its own files, so blocks do not correspond. Keys do.
- **Stage through the page cache.** That keeps the last gigabytes of the move, not the hot ones.
- **Record only the reads that hit the source's cache.** Pebble's `Get` does not report hits, and the page cache shows only in timing.
- **Ask the index how close two keys are** (`EstimateDiskUsage`). It counts a block of every overlapping table, and change batches overlap everything.
- **Warm once, just before the cutover.** Reading 1.5 GB takes at least 6 s, all of it added to the move.

## First design: repeat every recent read on every replica

The leader listed its reads in a ring. Each destination replica repeated them in key order with one iterator, and then followed the new
reads every second. I expected the memory limit to bound the cost, and Pebble's readahead to help.

It removed the spike, but on separate machines (8 GB, `reference` traffic) each replica read the whole partition, at 120 MB/s and 3-4 CPU s/GB,
and the move fell from about 190 to 135 MB/s. Both guesses were wrong:

- Most keys of Zipfian traffic are read once. Each costs a block of 16 KiB, which is not read again.
- Pebble treats reads of one iterator within 256 KiB as sequential, and reads ahead across the gaps. The pacer saw a third of the bytes.

My own measurement had uniform reads of a small partition, where everything is hot, so it could show neither.

A held move also counted as warm after its first round, however far pacing had since delayed it. One run in three then had a median of 110 ms after the cutover.

## The design now

- Only reads of the last minute count, and only the destination's leader is warmed, each range once as it arrives.
- A key with three reads is loaded. Other keys are loaded while neighbors share blocks. After four keys in a row that each need a block, 128
  are skipped. That finds dense ranges without any knowledge of the files, and samples about 4% of a sparse one.
- An iterator ends at each gap, and after 128 KiB. Readahead then happens in dense ranges, where it saves disk operations.
- All reads go in one request, of at most 16 MiB. Requests divided by time would each look sparse.

Listing a read cost 24 ns for a hot key and 78 ns for a new one in the first design. The present one also reads the clock.

One store of 3.1 GB on a real disk (`read_ahead_kb` 8192), with a minute of the reads of an 8 GB partition scaled by 3/8; three runs:

| Traffic | Loaded | Read from the disk | CPU | Block cache misses per later read |
| --- | --- | --- | --- | --- |
| `reference` | 84 MB | 111 MB (3.6% of the store) | 0.77-0.84 s (0.26 s/GB) | 0.43 |
| `cold`, hot set of 560 MB | 619 MB | 641-645 MB | 3.1-3.6 s | 0.12 |

The 25 MB or so that is read but not loaded is the same in both, so it is probably the opening of each table. I did not confirm that.

## Before and after

All runs shared a busy machine. "Without" is the same binary with no read listed.

A held move of 600 MB under 20,000 uniform key reads/s, `slow` profile. The moved partition's median was 5-6 ms before the cutover. From 0.2 to 2.2 s after it:

| | p50 in ms | p99 in ms | Other partition's p99 in ms |
| --- | --- | --- | --- |
| Without (three runs under the earlier pacing, one under the present) | 628, 677, 654, 627 | 980, 868, 944, 925 | 37, 67, 40, 30 |
| With | 8, 8, 8 | 14, 16, 20 | 11, 14, 9 |

`bench --profile cold --size 500MB --hot-size 400MB`, alternately. The p99 is that of the reads in the 10 s after the cutover, in ms.

| Pacing, load average | | Moved partition | Other partitions | Their cutover ratio | Seconds of the move |
| --- | --- | --- | --- | --- | --- |
| Earlier, 22-68 | Without | 1171, 1147, 1196 | 75, 51, 51 | 5.4, 4.0, 7.9 | 3.7, 4.2, 5.8 |
| | With | 16, 42, 11 | 14, 30, 10 | 1.2, 0.6, 1.5 | 6.1, 9.6, 15.8 |
| Present, 53-209 | Without | 1663, failed, failed | 270, 453, 231 | 1.8, 1.4, 9.0 | 4.6, 8.4, 5.3 |
| | With | 823, failed, 522 | 565, 1475, 217 | 5.8, 10.5, 4.1 | 9.4, 12.8, 9.7 |

The second series had steady p99s of 26-580 ms, so the machine's load dominates it, and it shows no gain. It needs repeating on a quiet machine.
One more run with warming, at a load of 94-158, had no spike: 60 ms for the moved partition and 43 ms for the others, a ratio of 0.7, in 8.9 s.

Four fifths of this partition are hot, so the warming is as large as the copy, and the cutover waits for it. That wait is at most 5 s whatever
the size. Under the earlier pacing the warming's reads probably also lowered the copy's rate. Neither was measured at 20 GB.

## The overload after a cutover on `cold`

On separate machines with 6,000 IOPS and a cgroup of 4 GiB, the destination's ratio after the cutover was 43 and 466. I suspected the 5 s timeout and the
skipping of sparse ranges. Neither was the cause: the warming kept up with the copy and loaded about 1.2 GB, and the cutover did not wait for it.

**The block cache and the page cache held the same blocks.** The node had 1.8 GB of RSS, 1.4 GB of it block cache, and 2.25 GB of page cache. Without any move,
the source took 5,200 of its 6,000 IOPS, about what an LRU cache of 2.25 GB alone would need. Any further miss then saturated the disk.

The diagnosis used groups of one replica on machines of 6 cores, 8 GB of `blobs` and commit 6381b2d, one run each:

| `--cache-size` | Page cache, GB | Source's IOPS before the move | Destination's IOPS after the cutover | Read p99 of its other partitions in those 10 s, ms | Cutover ratio | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| Default, 1.3 GiB | 2.25 | 5,200 | The cap for 10 s, then 4,300 | 2,327 | 89 | 82 |
| 256 MiB | 3.3 | 1,950 | 2,700, then 2,200 | 14 | 2.3 | 116 |

In both runs the source's only replica had to export, which saturated its IOPS and failed reads during the move. Pacing did not prevent that.
The destination's ratios over the move were 51 and 7.4, with 0.5 to 2.3 cores of steal time.

In a cgroup, blocks now get 96 MiB plus a sixteenth of the limit, or twice the size of the indexes. Key filters can still use the rest of the share.
The cost is about 20 µs for each read that the larger block cache would have served ([partition-store.md](partition-store.md)). These were not built:

- **A large block cache with direct reads.** It must leave room for every other share at its maximum, while the page cache uses whatever is free. It also holds blocks uncompressed.
- **Shrinking the block cache once the disk is busy.** glibc does not return scattered 16 KiB blocks without `malloc_trim`, which locks the only arena.

## The held move now crosses the profile's link

On `071b936` the held move of 600 MB had a median of 5 ms before the cutover, and 27 ms in each interval of the 10 s after it. That is no cold
cache. Its client keeps calling the source's leader, which forwards. Since `c9da666` a forwarded call has the `slow` profile's round trip of 20 ms between
groups; the runs above dialed it outside the profile. Less that round trip, the median is 7 ms.

### Three runs with groups of three

Default settings, 8 GB of `blobs`, 1 GB of other data, and the change above on commit eee4404, which precedes the pacing changes of b80fe12. Pairs are reads / writes.
I destroyed the client's machine before I had checked that its files were copied, and so lost the latencies of runs 2 and 3. All three runs ended with equal digests.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| MB/s | 138 | 139 | About 160, from the source's log: 49.6 s to the commit |
| IOPS of the destination's leader in the 10 s after the cutover, mean (highest second) | 2,816 (3,493) | 3,181 (3,758) | 3,137 (4,137) |
| Cutover ratio of the other partitions | 1.07 / 1.06 | Lost | Lost |
| Destination ratio over the move | 1.92 / 1.94 | Lost | Lost |
| Source ratio over the move | **2.14** / 1.53 | Lost | Lost |
| Worst minute after, source | 0.98 / 1.10 | Lost | Lost |
| Worst minute after, destination | **1.65 / 1.57** | Lost | Lost |

Steal time during the first move was 3 to 29% on the data nodes. The machines had 45 handovers for steal time in 43 minutes, idle ones included.

### The source's deletion

Run 1 did not reproduce a worst minute of 2 to 8. The source's write p99 was 8.6 ms in the 17 s of its deletion, and 14 ms in the 20 s before.
Its baseline on `cold` includes the hot reads, which lowers the ratio, and a move of 16 GB on `reference` was not repeated.

Discards do not count against the cap of 250 MiB/s. One capped machine wrote and synced 4 KiB 500 times a second beside a deletion, once for about 5 s in each case:

| Truncation step | None, first and last | 1 MiB | 1 MiB | 1 MiB | 1 MiB | 256 KiB | 8 MiB | 32 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| MiB/s freed | 0 | 435 | 240 | 125 | 32 | 117 | 127 | 509 |
| Sync p99, ms | 10.3, 1.4 | 6.0 | 3.6 | 2.0 | 1.6 | 7.6 | 2.5 | 2.8 |

The noise exceeds the differences, so the rate is unchanged. Two other suspects appeared. The source had two or three handovers after each move. In run 1, its replicas also
wrote up to 26 MiB/s instead of 3 while the deferral of compactions decayed, probably to compact the kept copy. Neither was isolated.

## A partition with many reads

Each step of a move's warming was charged as 128 KiB, which allows about 1,500 a second. A `graph` partition with 45,000 reads a second needs many thousands of steps of one block, at 60 µs each. The warming used 0.07 cores,
fell behind the copy, and the cutover waited 2 to 5 s for it: a quarter to a third of a move of 2 GB. After the timeout, the last ranges were still cold.

The charge now falls with a request's reads, from 4,096 on, to 32 KiB at least. A warming that lags has larger requests, and so speeds up. One with ordinary traffic is unchanged.
Not built: a charge by each step's duration, which includes the wait for a core, and a lower constant, which would make the bursts of every move four times as steep.

## Left open

- The destination's followers stay cold, so an election just after a cutover has the old spike.
- Warmed blocks can be evicted, or rewritten by a compaction, before they are read. A long copy is warmed again every two minutes.
- A leader that has just been elected has no recent reads to pass on.
