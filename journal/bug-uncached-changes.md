# A backlog of uncached changes was never caught up

**Found by** a model-run tester. At 1 ms for each table read and 2,500 writes/s, a follower or a resumed move received about 1 MB/s,
and fell further behind. A follower that had missed a whole load took 7 to 12 times as long as one with an empty disk.

## Causes

1. An exporter read the values of a change batch one at a time, and a transfer has one such export at a time.
2. Pebble's semaphore for block reads has one unit for each 256 MiB of memory, because a block can have 16 MiB. A node of 1 GiB read four blocks at once,
   its clients' included. More workers alone would only have queued in front of the clients.
3. A repair used changes whenever a peer listed them, even if they were the whole partition.

## Fix

- **Parallel steps** (`internal/storage/partition/parallel_reads.go`). The exporter and the receiver read a batch in key order, in steps of about 12 disk latencies. While the reads mostly wait for the
  disk, the workers double as long as the latency stays within 1.4 times the batch's lowest, and halve above 1.8 times. They stay within 32 for each node and three quarters of the cores, but a batch can always have four. Cached
  batches keep their single iterator. The exporter is paced after each step, and its workers hold at most 4 MiB of values.
- **Small reads release their unit** while they wait for the disk, as long as such workers run. They take it again before the block is decompressed, so the bound on large blocks is unchanged.
- **The leader is spared.** A repair takes its change batches from the other peer while that keeps up.
- **A full copy** replaces the changes if the partition has grown to 11 times the follower's copy, and by 32 MiB, and both copies fit. That sends at most 1.1 times what was missed.

## Measurements

Six nodes and the clients shared four cores of a busy machine. Each node had 1 GiB of memory, a cache of 32 MiB, and 1 ms for each table read. The follower had at least half of the
records, so none of these took the full copy. Each figure is one run. Rates are MB/s received over the whole repair, and "-" marks a repair that had not ended after 20 s.

| Missed writes | Writes/s | Before | Up to 64 workers | Full copy of the partition |
| --- | --- | --- | --- | --- |
| 100 MB of 1 KB, scattered | 2,500 | 0 - | 16 | 71 |
| The same, in key order | 2,500 | 5.7 - | 23 | 107 |
| 100 MB of scattered overwrites | 2,500 | 0 - | 13 | 75 |
| The same, in key order | 2,500 | 5.1 - | 17 | 32 |
| 30 MB of 100 B, scattered | 2,500 | 4.4 | 15 | 44 |
| 200 MB of 100 KB, scattered | 2,500 | 10 - | 8.2, in 35 s | 18 |
| 200 MB of 16 MB | 0 | 105 | 111 | 233 |
| 300 MB of 1 KB, in key order | 0 | 12 - | 76 | 304 |

Under writes the guard sets the rate: it began at 33 MB/s, and the batches in key order reached only 26 MB/s without any delay. No node's resident memory exceeded 410 MiB, or 555 MiB with values of 16 MB, as before.

The next table has 100 MB of scattered records, no writes, and 500 uncached gets/s at the leader. The leader and the client had two cores, and all other nodes the other two.

| Option | MB/s | The gets' p99 in ms, before and during |
| --- | --- | --- |
| One reader, on four shared cores | 0.9 - | 3.3, 3.8 |
| 64 workers | 15 | 7.5, 14.0; with 200 MB 4.2, 10.8 |
| 64 workers within a quarter of the cores | 16 | 4.6, 6.5 |
| 16 workers | 15 | 3.4, 4.7 |
| **32 workers, and the leader spared** | 16, 17 | 3.2, 3.4 and 4.2, 5.7 |

On four shared cores, the chosen option received 18 MB/s of scattered records, and 57 MB/s in key order. With 2,500 writes/s on the `reference` profile, the p99 was inconclusive: 13 and 43 ms with it, 6 and 11 ms or 25 and 144 ms with 64 workers, and 113 and 129 ms
before the fix. A full copy had 6 and 12 ms.

With the full copy, a follower that had missed 200 MB under 2,500 writes/s needed 7 s, and one that had missed a load of 500 MB took 1.1 times as long as an empty one.

A move that was resumed after 150 MB of scattered writes, under 2,500 writes/s, was ready after 7.7 s. Before the fix it was not ready after 40 s.

| Not built | Why |
| --- | --- |
| A full copy by the backlog's written bytes | They can be overwrites of a few keys. The growth is a lower bound on the distinct bytes. |
| Workers that only fill the block cache | A small cache evicts the blocks before the single reader arrives. |
| An iterator for each worker | Each holds a block of every level, of up to 16 MiB. |

## Two bugs of the preferred full copy

**Found by** a model-run tester.

**It discarded unflushed records.** A follower replayed its log into its memtable, and installed a snapshot, which discarded that log. The full copy then closed the store without a flush, and deleted it if it
had no table. A record that the peers had damaged was lost. Every other full copy had the same mistake, and so had the installation of a clone, and a store that is kept after a missed split or merge.
All now call `flushKeptStore`. The cost: an intact store whose flush fails, as on a full disk, is not superseded until a flush succeeds. A damaged or removed one is closed regardless.
A crash between the snapshot and the flush still loses the follower's instance of those records.
Tests: `TestSupersededStoreHasItsUnflushedRecords`, `TestKeptSourceOfAMergeHasItsUnflushedRecords` and `TestFullCopyWaitsForTheFlushOfAnIntactStore`.

**It compared only logical bytes.** A follower with 40 MB of incompressible values, which had missed 440 MB of zeros, received 40.7 MB instead of about 0.7 MB. The peer's stored bytes must now also be 11 times the follower's
logical bytes. The follower's stored bytes would omit its memtable. The cost: with compressible records, the full copy starts at a higher factor. Test: `TestCopyThatLacksOnlyCompressibleRecordsGetsChanges`.

## What remains

Changes still take 2 to 6 times as long per byte as a full copy. A scattered key costs a block of 16 KiB and about 40 µs of CPU on each side, and a batch's change index is read serially. The receiver
writes every record through its memtable. A follower whose partition was overwritten, without growing, gets changes. A backup uses the same readers, and was not measured.

## Tests

`TestUncachedChangesAreReadInParallel` counts concurrent reads. `TestParallelReadsOfLargeBlocksKeepTheirLimit`, `TestPrefetchedValuesAreBoundedInBytes`, `TestWorkerLimitFollowsTheDiskAndTheCPU` and
`TestCopyThatLacksNearlyEverythingIsCopiedInFull` cover the bounds and the decisions. `BenchmarkExportUncachedChanges` has the rate.
