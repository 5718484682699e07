# Where the check of a chunk runs, and what it costs

## The problem

Since [every receiver checks each chunk's records](bug-unchecked-chunks.md), 1 GB of `edges` on `reference` moved at 179 to 210 MB/s instead of 223 to 257. A temporary switch that
omitted the check confirmed the cause: on the same data, alternately and under a profiler, 133 and 237 MB/s with it, and 261 and 317 without. The first of those runs was a first move.

In the profile, the check took about 1.5 CPU s per logical GB on each receiver. It runs after the download, for 60 to 140 ms without a break, on up to half of the cores. On the
destination's leader that delayed the clients, so the guard lowered the rate.

## The leader does not need to check

The check is a function of the file's bytes, and each receiver verifies those against the same 128-bit checksum. One successful check therefore holds for every copy. The three checks
were never all required: a chunk was proposed once a majority had staged it, and the third replica could fetch it unchecked.

The session now states that rule itself: **no receiver counts as holding a chunk until one has checked it.** Both followers check, so a chunk still has a check when one of them fails, and every majority
contains one. With fewer than two other receivers, the leader checks too. A repair has one receiver, which checks.

| Option | Result |
| --- | --- |
| Only one follower checks each chunk | Not built. It halves the followers' cost, but a slow follower would then delay half of the chunks. |
| **The followers check** | Chosen. |

## A cheaper decoder

`blocktable.Scanner` replaces Pebble's iterator, which spent as long on each record as the hash. Pebble's reader still checks the footer and the properties. The scan refuses whatever would
make Pebble return something else: key suffixes, external values, sequence numbers and other kinds. It also refuses an entry that is marked obsolete, which the earlier check accepted. Bounds are compared once for each block.

`BenchmarkComputeChunkSummary` with `-store-bytes 60000000`, all variants at the same time on a busy machine, in CPU s/GB:

| | `blobs` | `edges` | `graph` |
| --- | --- | --- | --- |
| Pebble's iterator | 0.41, 0.52, 0.57 | 1.30, 1.79, 1.88 | 1.20, 1.63, 1.33 |
| **`Scanner`** | 0.41, 0.45, 0.49 | 0.86, 1.19, 1.00 | 0.80, 1.19, 0.80 |
| It decodes a block's keys first, and compares them in a second pass (not kept) | 0.46, 0.48, 0.49 | 1.29, 1.02, 1.12 | 1.19, 1.07, 0.99 |
| The second pass, and at most one yield in 75 µs | 0.39, 0.39, 0.43 | 0.91, 1.23, 1.12 | 1.02, 1.17, 0.89 |

The second pass was to avoid a wait for the CPU's stores, and cost as much as it saved. A scan yielded after each 16 KiB, which is every 8 µs for `blobs`; that was a tenth of its profile. The limit on yields is kept, for every scan.
By itself, in three later pairs, it took the check of `blobs` from 0.42, 0.55 and 0.52 s/GB to 0.39, 0.48 and 0.44, and their read-back from 0.32, 0.39 and 0.40 to 0.31, 0.34 and 0.36. Exports did not change.

## Whole moves

All three changes together, with the command in [the record of the cost](cost-of-safety-fixes.md#the-fixes-for-cluster-version-6), alternately on 32 cores. Three of the six runs had much steal time.

| | MB/s (worst ratio; steal time) | Added CPU s/GB of the leader | Of each follower |
| --- | --- | --- | --- |
| Before | 185 (1.62; 0%), 23 (4.69; 37%), 180 (1.68; 0%) | 5.2, 7.3, 5.0 | 7.7, 14.3, 7.3 |
| After | 130 (1.62; 19%), 250 (1.68; 0%), 143 (1.84; 17%) | 2.6, 2.0, 1.5 | 6.7, 5.6, 6.7 |

## The check during the download

I first rejected this, because the profile promised only 0.25 s/GB on the followers. Shared moves on separate machines then showed that the followers read nearly every chunk back from their
disks, at 130 to 180 MB/s and one file at a time: their own exports held the memory for the copies. The copy also left 60 to 140 ms of checking after a move's last download.

A table's index is at its end, so a receiver cannot find the blocks of a partial file.

| Option | Result |
| --- | --- |
| Copies go ahead of waiting exports | Not built. It brings back [the regression](bug-unchecked-chunks.md#a-regression-the-copies-blocked-exports) in which slow downloads stopped exports. |
| The receiver first fetches the end of the file from its holder | Not built. It needs no new field, but adds round trips to each chunk, and that fetch would wait behind the holder's older streams. |
| A length before each block | Not built. It changes the stored tables and the files of backups. |
| **The exporter reports the sizes of the data blocks** | Chosen. They take about 3 bytes for each block, pass through the session, and reach no log. |

The sizes are not trusted: the check fails unless the table's index starts with exactly those blocks. The decoder runs as a coroutine of the goroutine that writes the file, on the bytes that this then hashes. It
needs no CPU slot, because the download is paced and one write takes under 0.5 ms to decode. The copy, its accounting and its second hash are gone. A file that is staged already, or whose exporter reports no sizes, is still read from the disk.
That is a cost: with an exporter of an earlier release, or a host that sets no `Buffer.BlockSizes`, every chunk is now read back, one at a time. It was not measured.

A restore's chunks are no longer checked by each replica. The replica that receives the upload computes the summary from the file, which is that check.

800 MB of `blobs` with TLS, idle and at a fixed rate, on four cores; one run each, the first with 10% steal time:

| | A follower's CPU time over the leader's | Its added RSS, MiB |
| --- | --- | --- |
| With the copy | 2.2 | 243, 232 |
| During the download | 2.0 | 135, 142 |

The tests are `bulk.TestCheckOfADownloadNeedsNeitherExportMemoryNorAReread`, which replaces `TestCopiesLeaveMemoryForAnExport`, `bulk.TestChunkStreamRefusesReadsThatItCannotServe`,
`transfer.TestNoReceiverHoldsAChunkBeforeItsCheck`, `transfer.TestReceivingLeaderChecksChunksOnlyWithoutTwoFollowers` and the `blocktable.TestScan` ones.
