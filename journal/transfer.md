# How the data travels

## The problem

Data that travels in the destination's Raft log is written to the log, flushed and compacted, and every
other partition's writes queue behind it. A move needs a path that writes each byte once, survives the
loss of any node, and holds bounded memory.

## The design

The mover carries commands only. Files are pulled:

1. `SplitRange` plans boundaries about 32 MiB apart from table metadata. The plan affects only sizes.
2. `Export` makes the source replica with the fewest unfinished exports write one range, at one snapshot,
   into an SSTable in memory. It reads the table back for the digest. The source writes nothing to disk.
3. `StageFile` makes each destination replica download the file from that exporter, verify it and sync it.
4. Once one majority holds this file and all earlier ones, the mover proposes an `Ingest` with the
   checksums of every chunk that is ready. Each replica hard-links the files into its store.

At most 8 chunks are between steps 2 and 4. Pulling gives each receiver its own flow control, and one
call serves a move, a repair and the fetch of a missing file from a peer. A receiver that takes three times
as long as the majority, and 3 s longer, gets no files for 3 s and fetches them from its group.
[catch-up.md](catch-up.md) covers the writes that arrive meanwhile.

## Staged files against data in the log

`--log-chunks N` is the usual method: chunks of 1 MiB ride in the `Ingest` command and are applied through
the memtable. With 1, export, proposal and apply are serial. With 8, they overlap, and the chunks that are
ready share the one outstanding proposal. Only the source paces this path.

Setup: `reference`, 250 MB of `blobs`, 20 MB of other data, `--quick`, `--fixed-bulk-rate 170MB`, and per stream
1,000 reads/s and 300 writes/s, which is less than the benchmark's traffic. The variants ran alternately. Other
jobs shared the machine: its load average on 32 cores was 65 to 116 in the first round, 17 to 27 in the second
and 13 in the third. That load drove the controller to its minimum, hence the fixed rate.

| Variant | MB/s | Destination p99 ratio, writes | reads | Source p99 ratio, writes | reads |
| --- | --- | --- | --- | --- | --- |
| **Staged files** | 83.7, 82.6, 92.7 | 0.8, 2.5, 2.9 | 2.5, 2.7, 3.9 | 1.4, 2.9, 2.9 | 1.0, 2.1, 2.0 |
| Log, serial | 16.2, 17.7, 19.5 | 2.0, 2.5, 2.1 | 1.1, 1.6, 1.5 | 1.3, 2.2, 1.6 | 0.9, 1.3, 1.2 |
| Log, window of 8 | 32.2, 34.6, 39.2 | 8.2, 8.9, 16.9 | 4.9, 2.5, 4.6 | 3.0, 1.6, 3.2 | 2.3, 1.3, 1.6 |
| Staged files, one exporter | 29.3, 37.1, 37.4 | 4.7, 1.1, 2.6 | 1.9, 1.0, 2.1 | 7.3, 1.1, 3.3 | 2.2, 0.8, 1.4 |

Two baselines of 3 s differed by factors of 0.3 to 3.8, so only the windowed log's write ratio, a p99 of 160 to
186 ms, stands out from the noise. No row shows what the controller achieves.

Foreground writes hide the disk figures of so small a move, so these are from one `--idle` run each:

| Variant | Disk bytes written per stored byte | Log bytes | Destination CPU s/GB |
| --- | --- | --- | --- |
| **Staged files** | 1.00 to 1.02 | 2 kB | 11 |
| Log, serial | 3.7 | 251 MB | 32 to 42 |
| Log, window of 8 | 5.6 to 5.7 | 251 MB | 35 to 50 |

Staged files are 4.7 times as fast as the serial log and 2.4 times as fast as the windowed one. They are the default.

## One exporter against striping

The last row above used one follower, by a temporary edit. Striping over three replicas was 2.3 times as fast. An
exporter reads each byte once and sends it three times, so one exporter reaches at most a quarter of its
rate, 42 MB/s here. Without pacing, its 2.5 Gbit/s link would allow 104 MB/s.

## Why a rate of 170 MB/s does not move 170 MB/s

The guesses were exports that start late, excluded stragglers and waits between steps. A trace of each chunk showed
none: the window's exports start together, each freed slot is refilled at once, no receiver
was excluded, and the cutover follows the last chunk within 0.2 s. The causes were in the source's pacing:

- Reads and sends shared one bucket, so three exporters moved at most 3/4 of the rate, 127 MB/s.
- The bucket served the oldest stream first, and a send is newer than the window's exports. The first file was staged after 0.9 to 1.1 s.

A temporary edit gave exports their own bucket at the same rate. An idle move of 400 MB then ran at 109, 99 and
110 MB/s against 80, 94 and 73 MB/s (alternately, data in memory, load average 15 to 39). Writes, sends and reads now have a bucket
each; [pacing.md](pacing.md) has the latencies measured with them.

A repair showed the same start. At the same rate, on a machine with a load average near 80, a repair copied 301 MB in 3.5 s
(86 MB/s) after a move at 91 MB/s. A follower that returned within the 10 s retention of staged files fetched 322 MB
from its peers, one file at a time, in 3.2 s.
