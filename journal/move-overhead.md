# Where a move loses time outside pacing

## Method

A temporary build logged the start and end of every call of the mover, and of repairs. All nodes and the generator shared four cores of a busy machine, with files in memory.
Those cores carry about 200 MB/s, so most runs are **scaled**: `reference` with a quarter of its disk and link rates, and a quarter of the sizes of chunks, change batches and memory.
Durations are then those of the full size, and rates must be multiplied by four. The disk allows 65.5 MB/s. These runs skipped the final scan, and say nothing about p99.

`bench` now prints a timeline of each move, from its status: 2, 10, 50, 90 and 100% copied, the acknowledgement, and the last replica.

## The start and the end

One move of 800 MB on `reference`, not scaled:

| Phase | Before | After | The least | What it waited for |
| --- | --- | --- | --- | --- |
| Until the first export starts | 0.05 s | 0.05 s | 0.01 s | `BeginIncoming`, the store's creation (23 ms), the write results (14 ms), the plan |
| From there to the first download | 0.49 s idle; 0.62 s with traffic | 0.02 s | | Eight exports, which shared two disks and ended together |
| From the last chunk to `MarkDelivered`, idle | 0.04 s | 0.04 s | 0.03 s | Seven commands, one after another |
| The same with 750 writes/s | 0.85 s | Not timed again | | 3 s of changes (0.23 s), cold reads of their previous values (0.35 s), a slower follower (0.15 s), the freeze (0.07 s) |
| From there to the status of the last replica | 0.06 to 0.09 s | 0.01 s | | A watch interval of 250 ms, and a poll of 100 ms |

The polls, the plan and the reports between members had been suspected. They cost under 0.15 s together. The simulator had hidden the largest part, because its exports end one after another.

**Small first chunks** had been [tried and removed](pacing.md#a-guard-of-small-steps) for lack of a gain. They do gain, but pacing's own search hid it: with the guard, the first 32 MB took 2.2 s to download.
A chunk is now at most a quarter of what the session has exported, and at least 2 MiB. Faster growth leaves the links idle, because the partly exported chunks hold about half of a window.
The cost is about 20 more tables, so a partition under 256 MiB starts with full chunks.

During the last window, change batches and the warming now follow every arrival. Neither has a figure of its own.

Not built: downloading a chunk during its export. The file's checksum is its name, and it would save about 15 ms more.

## Shared moves

Four moves, two out of and two into each group. A group sends six times a move's rate R whatever the routing, so the best is 2R from each node.

The model had the followers at 2.33R. Real processes were much worse: **the source sent over two copies of each chunk**, and the destination's leader almost nothing. Eight chunks share a receiver's link, so at
100 MB/s each takes 2.7 s. A receiver gave its forwarder 3 s in all, including the time in which the forwarder itself waited. Receivers that fell back then lagged, and got their next files from the exporter too.

| Change | Why |
| --- | --- |
| The forwarder's timeout is the time of 12 chunks, and at least 3 s | It matters below 134 MB/s, which includes every move that the guard holds down |
| Uncommitted chunks are those of one second, 4 to 8 | The others only wait, in an exporter's memory |
| The leader forwards half of the chunks while its followers export | Each link then carries 2R |
| Chunks may take 320 MiB of a node instead of 384 | With change batches and blocks, the buffers end near 390 MiB, which leaves room for garbage |

| Scaled, idle | The slowest move, MB/s | Sent by a leader; a follower, MB |
| --- | --- | --- |
| Before, one run directly after the load | 13.1 | 54 to 205; 528 to 707 |
| After, two runs, with the cores 86% busy | 18.5, 23.8 | 294 to 455; 315 to 653 (the first run) |
| The model at full size, before | 113 to 117 | 152; 275 MB/s |
| The model, after | 117 to 123 | 253; 243 MB/s |

At full size on a quiet machine, under traffic, three runs of four moves of 1.8 GB then added 329 to 479 MiB to a node, besides its block cache. It had been 578.

The changes were not timed one by one. Two wrong turns:

- The window first followed the majority's present rate. A stall lowered that rate, which shrank the window and lowered it further: the model kept 0.69 to 0.76 instead of 0.9. It now follows the fastest receiver's peak of 10 to 20 s.
- The source's leader had a handicap of eight chunks, so in a smaller window it never helped its only follower. The fault runs below found that; the model then kept 0.50 of the rate, and 0.88 with the handicap equal to the window.

Not built: buffers outside the Go heap. They would make the memory exact, but the race detector would not see them.

## One slow or failed node

Scaled and idle, 1.1 GB, with a fault of 11 s from 20% on. Moves without a fault ran at 45 to 58 MB/s in all, so differences under 10% are noise. Each row is one run, before the fixes below.

| Fault | Node | MB/s before | First 5 s | Seconds 5 to 11 | Acknowledged; last replica, s |
| --- | --- | --- | --- | --- | --- |
| None | | 59 | 62 | 57 | 19.1; 19.1 |
| `kill` | source leader | 55 | about 52 | 54 | 20.4; 20.4 |
| `isolate` | source leader | 58 | **31** | 52 | 21.9; 21.9 |
| `kill` | source follower | 51 | 48 | 52 | 22.8; 22.8 |
| `slow-disk` | source follower | 59 | 48 | 50 | 23.6; 23.6 |
| `slow-link` | source follower | 60 | 42 | 50 | 21.9; 21.9 |
| `slow-cpu` | source follower | 57 | 45 | 50 | 21.4; 21.4 |
| `kill` | destination leader | 58 | about 61 | 62 | 17.9; **39** |
| `slow-link` | destination leader | 56 | 47 | 63 | 30.6; **41.9** |
| `pause` | destination follower | 59 | 51 | 59 | 30.0; **37.7** |
| `slow-disk` | destination follower | 51 | 23 | 47 | 35.6; **39.6** |
| `slow-link` | destination follower | 60 | 40 | 56 | 31.1; **41.8** |
| `slow-cpu` | destination follower | 58 | 42 | 61 | 30.4; **35.7** |

From the fifth second on, every row keeps over 80%. Two things were bad:

- **A replica that was left behind fetched one file at a time,** at 15 to 45 MB/s, until its peers had deleted the files and it needed a repair. It now fetches six. With `slow-link` on a destination follower, alternately, the last replica was complete
  after 41.8 and 40.0 s before, and 31.3 and 30.4 s after. Its disk allows about 30 s.
- **The leader's handicap,** above. With `isolate`, the first 5 s then gave 43 MB/s and the next six 57.

On separate machines a lagging replica also received almost nothing for 16 s, while it applied small change batches. The first 256 previous values of a batch were read by one worker, so with reads of 1 ms it applied 750 writes/s
hardly faster than they came. Such batches now get up to four workers after 8 keys. That cause is from reading the code, and the gain is not measured.

The cutover also [waited 10 s](cutover-wait.md) for a replica that could not finish. It now skips the wait if the replica lacks over 1.25 times what the copy's best rate delivers in 10 s. A rule by the replica's own rate would
skip more, but a replica often recovers once the copy ends.

**What remains.** A slow receiver stops the window for about 2 s before it is left behind. With a smaller lag the cutover still waits, so a move of under about 15 s, or one with a late fault, can take 10 s more.

## Heavy overwrites

Scaled: `large`, overwritten at 7.5 MB/s, with 3 MB/s of other writes and a fixed rate of 58 MB/s. The trace showed two limits, and the one worker of the catch-up was not among them.

- **One exporter sent three copies of each change batch,** so a catch-up ran at 19 to 24 MB/s, which is twice the writes. A batch of 4 MiB or more is now forwarded like a chunk. The final one is not, because a forwarder can stall.
- **A batch that ended at a chunk's snapshot did not count as a backlog,** so the next one waited 2 s, and the copy ended 3.3 s of writes behind. The interval is now the time in which the writes fill a batch.

Both together, alternately, with 500 MB and a new load for each run. The four cores were about 85% busy, so these are lower bounds.

| | MB/s, scaled | From 100% copied to the acknowledgement, s | The destination's peak disk use per logical byte |
| --- | --- | --- | --- |
| Before | 29.8, 24.1, 28.4 | 5.8, 7.3, 4.9 | 1.44 to 1.52 |
| **After** | 34.8, 29.4, 30.0 | 2.9, 4.7, 5.0 | 1.34 to 1.45 |

That stands for 118 to 139 MB/s, against a goal of 150. The receivers take 1.3 times the partition, so the fixed rate allows about 45, or 180 at full size. No run at full size was made. One earlier pair, on
stores that were still sweeping and a more loaded machine, gave 15.3 before and 21.3 after.

The reserved space is 1.1 times the partition, and is exceeded. At 150 MB/s the changes alone add a seventh, and removing them as they arrive would rewrite the store several times.

A held move of 300 MB, which required 338 MB, peaked at 756, 632, 814 and 803 MB on a saturated machine. In the last run one replica stayed seconds behind. Its peers deleted applied files only once it had reached their
present index, so they kept 20 s of them, about 200 MB. They now delete those that it has applied. The next three runs peaked at 613, 618 and 639 MB; none is known to have had such a replica.

**Exports of changes.** On separate machines, a follower that fell behind during a load was repaired at 50 MB/s, with its receiver mostly idle. Each key of a batch was a point read. Neighboring keys now share an iterator:
4.1, 4.1 and 4.2 CPU s/GB against 6.7, 6.7 and 6.5 (`BenchmarkExportChanges`, `blobs`, alternately). A first version sought each key and gained nothing, because a seek with a limit loaded its block again. Scattered
small records still take 60 s/GB on one core. A switch to a full copy was not built: such a repair starts with a small lag, so no ratio of sizes would trigger it.

## The read-back

Unchanged. One scaled move of 10.8 s was cleaned up 18.5 s after its end, against a goal of the move's own duration. The read-back takes three quarters of the disk's rate, and the deletion follows it. Even at the whole
rate, the two take 1.27 times a move of 220 MB/s on `reference`. Only reading back during the copy would meet the goal, and that would miss damage that arises before the cutover.

## Two bounds that did not hold

- **The minute before an abort.** A move aborts once every destination replica has been blocked for a minute, and each new mover started that minute again. Each replica now reports its own blocked time. The mover's timer
  remains for a replica that is down, which may have been able to advance until a moment ago.
- **The log.** Its cap refused only writes, while movers repeat `Ingest` and `BeginIncoming` without a limit. Seed 627 of `TestRandomSplits` had 1,477 entries against a bound of 1,400. A leader now refuses both at the cap.
  On the commit that had the failure, that rule alone makes the seed pass.

## A later trace of the start and the end

The mover's calls were logged again after [the check of chunks](chunk-check-cost.md) had become cheap.

- **The 0.7 to 0.9 s until 2% is copied are the guard's search.** The first export starts after 20 to 40 ms. Every export and download then runs at the starting limit of 32 MiB/s, and the limit rises in every second window.
  First moves of 2 GB on `fast`, alternately: with that start, 2% took 0.66 and 0.74 s, and the moves ran at 365 and 446 MB/s with ratios of 1.66 and 1.54. With four times the starting limits, of the guard and of the devices,
  it took 0.45 s twice, at 451 and 491 MB/s and ratios of 1.93 and 1.90.
- **From 100% to the acknowledgement,** single moves of `blobs` take 0.1 s or less. `edges` took 0.2 to 0.9 s: the check of the last chunks, which now runs during their download, and up to 0.7 s of warming at a low limit of the guard.
- **A partition of 100 MB takes 3.1 s** on four shared cores, with this code and before it. It starts with full chunks, so the destination's search begins only after 0.7 s. First chunks of a sixteenth of the partition overlap the two searches: 2.4, 2.1 and 2.4 s against 3.1, 4.3 and 1.9, alternately. That is within the spread and made 11 tables instead of 4, so it was not kept.
  A nearly empty one takes 0.2 s, and one of 1 MB 0.3 to 0.4 s.

## Forwarded blocks

A forwarder kept every block of a file until the download and all readers had ended. With 4 GB on `fast`, those blocks were 229 MB of a follower's 558 MB of allocations. Each was also written to memory that had left the CPU's caches, and counted against the memory for exports.

The request now says how many receivers will read the file. Once they have all opened it, each block is freed when the slowest of them and the disk have passed it. A further reader gets the staged file, or falls back to the holder.
An earlier release sends no count, and the forwarder then keeps the blocks as before.

| Idle, 800 MB of `blobs` on four cores; one run each | RSS that the move added to each forwarder, MiB |
| --- | --- |
| Before (`fast` at a fixed rate) | 135, 142 |
| After (`reference`) | 52, 67 |

Under four shared moves the followers' added RSS did not change visibly: 377 to 451 before, and 341 to 442 MiB after, in two runs each. Their exports then take the memory that is freed.

## What a receiver's CPU time consists of

`perf` on a forwarding follower, with the check during the download but before the change above: 800 MB of `blobs`, idle, on `fast` with TLS at a fixed rate, and files in memory. It took 2.4 s/GB, and the leader 1.2.

| Work | CPU s/GB |
| --- | --- |
| The kernel's write to the file system in memory | 0.48 |
| The sockets' system calls | 0.37 |
| AES, in both directions | 0.36 |
| Copies in TLS and in the emulated link | 0.17 |
| The scheduler's search for work | 0.14 |
| The copies into the write buffer and into the send buffer | 0.10 |
| The check: its copy, checksums and hashes | 0.12 |

The rest is in parts of 0.06 or less. **The goal of 2 s/GB is met by the leader and the exporters, and not by a forwarder.** Under traffic, 5 GB with TLS added 3.5 s/GB to each forwarder, 1.0 to the leader and 0.8 to each exporter (one run, 4% steal time).
Without TLS and without the guard, 4 GB added 2.2, 0.9 and 1.0, at 724 MB/s and a ratio of 6.5. Removing the two copies would gain 4%, so they stay. Shared moves without the guard ran at 80 to 90 MB/s with ratios of 2.4 and more, so latency limits both cases before CPU time does.
