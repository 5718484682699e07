# The time of each feature through each interface

## Problem

Each feature had been tuned on one or two shapes, through one interface. A slow path elsewhere would have gone unnoticed.

## Method

A `dev` cluster of two data groups without limits, its files in memory, and the command shared four cores. The machine's load average was 100 to 270, which slows everything about twofold.
Compare figures only within a table. The inputs were generated for this:

| Shape | Keys and values | Size |
| --- | --- | --- |
| `tiny` | Random decimal keys, and values of one byte | 60 MB |
| `url` | 70-byte URLs with long common parts, and numbers | 300 MB |
| `text` | Random keys, and 2 KB of prose with quotes, line breaks and accents | 400 MB |
| `blob` | Random binary values of up to 256 KiB, in base64 | 400 MB |
| `sorted` | Ascending keys, and 96 hexadecimal digits | 300 MB |

## The command line

Seconds before and after the changes below, one run each, in this order. The partition from `export` on was built by `import`, whose compactions were still running.

| Command | `tiny` | `url` | `text` | `blob` | `sorted` | 100 KB of `text`, ms, median of three |
| --- | --- | --- | --- | --- | --- | --- |
| `load`, JSON Lines | 5.8, 5.0 | 3.1, 2.2 | 3.3, 2.1 | 2.9, 3.4 | 2.7, 2.7 | |
| `load`, CSV | 3.1, 2.0 | 2.2, 1.7 | 2.5, 1.5 | 2.5, 2.5 | 2.1, 1.8 | |
| `load`, gzipped CSV | 3.3, 2.1 | 2.3, 1.9 | 2.2, 2.1 | 3.5, 4.0 | 2.2, 2.5 | 108 |
| `import` | 22.7, 18.7 | 17.1, 18.9 | 6.6, 6.4 | 2.8, 3.1 | 5.7, 6.3 | 66 |
| `export` to a file | 3.9, 2.4 | 3.1, 2.9 | 3.0, 2.9 | 2.0, 2.1 | 2.1, 1.7 | 47 |
| `export --no-snapshot` | 3.6, 1.5 | 5.1, 2.2 | 2.3, 2.8 | 1.3, 1.9 | 3.1, 1.5 | |
| `scan` as text | 3.3, 1.5 | 4.5, 1.9 | 4.7, 4.3 | 15.4, 10.8 | 2.2, 1.6 | 35 |
| `partition verify` | 1.5, 1.1 | 1.3, 0.9 | 1.1, 1.1 | 1.9, 1.5 | 1.0, 1.0 | 41 |
| `backup create` | 0.7, 1.3 | 0.7, 0.6 | 0.5, 0.7 | 1.0, 1.0 | 0.5, 0.7 | 157, with gap 2 |
| The same again | 0.04, 0.05 | 0.04, 0.04 | 0.04, 0.04 | 0.05, 0.05 | 0.03, 0.04 | |
| `backup verify` | 0.8, 0.8 | 0.9, 0.5 | 0.5, 0.5 | 0.5, 0.5 | 0.4, 0.5 | |
| `backup restore` | 1.3, 1.5 | 1.4, 1.4 | 1.6, 1.4 | 2.4, 2.2 | 1.5, 1.9 | 94 |
| `move start` | 0.7, 0.8 | 1.1, 0.7 | 0.7, 0.6 | 1.3, 1.2 | 0.6, 0.7 | 79 |
| `partition split` | 0.5, 0.4 | 0.4, 0.5 | 0.6, 0.4 | 0.4, 0.4 | 0.3, 0.4 | 286 |
| `partition merge`, at once after that | 1.5, 1.6 | 1.6, 1.6 | 1.5, 1.6 | 2.8, 2.0 | 1.7, 1.7 | 752; 109 if 2 s later |

The restore raised its group's measured limits, which the move then inherited. The first `load` of `tiny` includes gap 3 both times.

`version` takes 21 ms. `put` and `get` take 42 ms, or 139 and 63 ms for 4 MiB. With 1,000 partitions, `status` takes 60 ms, `top` 39 to 53 ms, `partition list` 90 to 120 ms, `backup list` 0.3 to 0.4 s,
`backup verify` 0.7 to 1.0 s and `backup prune` 0.8 s. `top --keys` samples for 1 s. The command line has no batch with conditions.

## The Go client and plain gRPC

Median milliseconds of one call at a time, after the changes. The three columns took turns. Plain gRPC is Go's generated client; "any node" is a control node, which forwards reads and writes.
`load`, `backup`, `import` and `top` exist only as commands.

| Call | Go client | gRPC to the group's leader | gRPC to any node |
| --- | --- | --- | --- |
| `Put`, 100 bytes; 4 MiB | 1.1; 45 | 1.2; 46 | 1.7; 63 |
| `Get`, 100 bytes; 4 MiB | 0.7; 9.9 | 0.8; 8.0 | 1.2; 23 |
| `Batch`, 4 keys; 5,000 | 1.2; 25 | 1.3; 27 | 1.8; 32 |
| `ConditionalBatch` with a condition on each | 1.4; 29 | 1.5; 25 | 2.0; 31 |
| `MultiGet` of those | 0.9; 31 | 1.0; 28 | 1.6; 33 |
| `Scan` of 20 records | 0.9 | 1.1 | 1.5 |
| Every page of `url`, by `Scan` | 1,580 | 2,470 | 3,750 |
| The same by `ScanSnapshot` | 840 | 1,400 | 2,300 |
| `GetStatus` | 0.5 | 0.9 | 0.5 |
| `VerifyPartition`, 2 records; `url` | 3.0; 390 | 3.4; 370 | 2.8; 360 |
| A move, a split and a merge of 2 records | 24, 33, 29 | 32, 35, 28 | 24, 36, 28 |

An earlier run, at twice the load average, took two to four times as long for each read and write.

## The gaps

| | Gap | Cause | Result |
| --- | --- | --- | --- |
| 1 | Long scans and exports | A message for each record in the client, and in the node unless it was a snapshot | [Fixed](export-speed.md#pages-of-a-scan) |
| 2 | `backup create --all` of 1,000 partitions of 100 records took 31.7, 31.4 and 32.5 s | Each waited 100 ms for its last change batch, and four ran at once | Without the wait: 8.5, 9.1, 9.8 s. With 16 small ones at once too: 6.4, 4.6, 5.9 s |
| 3 | The first `load` of a new cluster took 4.0 s for 100 records | Its early check of the name waited until an empty directory may deny one | It omits that check while the status has no partition: 0.09 s, one run each |
| 4 | `load` of small records | Decoding, sorting and merging | [Fixed](bulk-load.md#half-the-cpu-time) |
| 5 | A restore has half of a move's rate if only the CPU limits both | A node checks each record of an upload | [Open](backup.md#the-protocol-of-a-move-in-both-directions) |
| 6 | `import` of `tiny` runs at 3 MB/s | [Each key is read, logged and compacted](random-order-loading.md) | Open; `load` is nine times as fast |
| 7 | `scan` prints binary values at 37 MB/s | `strconv.Quote` | Open; `--json` and `export` use base64 |

Pages from `Scan` took up to twice as long as a snapshot's in the second table, and about as long in the command. Each needs a ReadIndex round, which is the probable cause; it was not profiled.
A split waits for its exact digests, and a merge right after it probably does too.
