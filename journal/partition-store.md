# One Pebble store per partition

All figures come from `internal/storage/partition`'s benchmarks with `GOMAXPROCS=4`, on a 32-core AMD EPYC
virtual machine that other jobs kept at a load average of 10 to 150. Variants ran alternately. Compare
figures within a table, not across tables: the same benchmark varied by a factor of two over an hour.
Stores hold 1 GB unless stated, and were loaded through `ApplyWrites` with 10% of the keys overwritten
and 2% deleted.

## The problem

An incoming partition must not slow the serving ones, must be invisible until it is activated, and must
be cheap to abort. A store of its own gives all three: no shared memtable, level or commit pipeline, and
an abort removes a directory. One shared store with key prefixes was not built. The price is that Pebble
limits nothing across stores, so the `Engine` does.

The Raft log is the write-ahead log. Every batch and every ingest writes the state key, so that a power
loss leaves a prefix of the mutations together with the applied index that belongs to it.

## The digest's cost to writes

Each write reads the old record to subtract its hash. `BenchmarkOverwrite` applies 16 overwrites of
60-byte records per call. The unit is CPU microseconds per write, compactions included.

| Variant | 1,000 hot keys | Uniform keys |
| --- | --- | --- |
| No read of the old record (wrong digest; the floor) | 9.0, 9.8, 9.9 | 15, 17, 15 |
| One iterator per worker, `SeekPrefixGE` | 42, 48, 47 | 74, 69, 74 |
| **`DB.Get` per key** | 16, 16, 17 | 66, 69, 72 |

I expected the iterator to win, because it keeps its blocks between sorted keys. But a seek positions
every level, and `Get` stops at the first that has the key, which for a hot key is the memtable. The
iterator remains better for dense batches: a load of `edges` takes 72-76 CPU s/GB with it and 84-89
without, and about 7% less time. Foreground writes decided. The digest thus adds about 7 µs to a hot
write and 55 µs to one that misses the block cache. At 750 writes/s that is at most 4% of a core; at
20,000 uniform writes/s it is a whole core.

## Bulk loads

A sorted batch of 64 keys or more first probes its key range with one seek, and skips its reads if the
range is empty. `BenchmarkLoad` with 500 MB, first pass only, MB/s:

| | `edges` | `blobs` |
| --- | --- | --- |
| Without the probe | 42, 45, 51 | 124, 203, 231 |
| With it | 54, 57, 58 | 157, 201, 227 |

The batch also finds repeated keys by sorting instead of with a map; that was not measured by itself.
In the profile of `edges`, flushes and compactions take 47% of the CPU, reads 15% and the apply goroutine
15%. A whole load writes 2.1 to 2.9 bytes per logical byte.

`Store.Get` takes 8 to 9 µs from the block cache and 21 to 36 µs from the page cache, with 3 or 4
allocations. Over 90% of that is inside Pebble. Block sizes are compared in [export-speed.md](export-speed.md).

## Little compaction of an incoming store

Chunks are disjoint, so they are ingested into the bottom level. The state table of each ingest goes to
L0, and a span policy ends every output table before the first data key, so that compacting the state
never rewrites data. `BenchmarkIncomingStore` moves 3 GB of `blobs` in three stripes (one run each):

| Uniformly chosen keys changed per 12 chunks | Bytes written per stored byte | Longest ingest |
| --- | --- | --- |
| 0 | 1.000 | 16 ms |
| 1,500 (750 writes/s at 200 MB/s) | 1.008 | 90 ms |
| 15,000 | 1.076 | 88 ms |

These are table bytes as Pebble counts them, not the kernel's figure. Every chunk went to L6 and none was
rewritten. An ingest waits for the flush of the preceding change batch, which delays only that store.

## Flushes and compactions reach the disk in 256 KiB steps

Pebble starts writeback every 512 KiB but keeps the last MiB back, so each table ends with an fsync of up
to 1.5 MiB: 6 ms at 250 MiB/s, ahead of the log's sync. `outputFile` writes 256 KiB, waits for the previous
writeback and starts the next. Log commits during a load of `blobs` on the `reference` disk
(`BenchmarkLogSyncsDuringBulkWrites`), in ms:

| | p50 | p99 | Time of the load, s |
| --- | --- | --- | --- |
| Idle | 3.3, 1.8, 1.7 | 775, 6.6, 6.0 | |
| Pebble's own writeback | 3.6, 4.1, 3.3 | 30, 17, 16 | 8.5, 10.0, 8.3 |
| **256 KiB steps** | 3.1, 2.6, 2.6 | 385, 9.0, 13 | 9.8, 8.1, 8.3 |

The first run of the first and last rows met a stall of the shared disk. An earlier set of three runs
showed no gain at all, under idle p99s of 12 to 60 ms. The gain is therefore likely but small, and wants
confirming on a quiet disk. The risk is a disk with a high latency, where one writeback at a time bounds a
flush at 256 KiB per round trip.

Compaction writes also wait for `CompactionPacer`. Flushes never do, because a late flush stalls writes.
Pacing ends while any store has a backlog: 12 sublevels of L0 or 3 GiB of debt. The first version asked
Pebble each time. Pebble's figure omits the inputs of running compactions, so one large paced compaction
could hide a deep L0; the flag now stays set until the store's compactions end. A store in a transfer may have a larger
backlog; see [large-values.md](large-values.md).

## A thousand stores

`BenchmarkThousandStores` opens 1,000 stores, 16 at a time, and writes 1 MB to each. Three runs:

| | |
| --- | --- |
| Time to create; to reopen | 4.1 s; 1.6 and 1.4 s |
| RSS before; after opening | 27 MB; 158 to 187 MB |
| RSS after the writes; 15 s later | 1.2 to 1.5 GB; 0.76 to 1.17 GB |
| Goroutines; file descriptors | 2,008; 8,000 to 8,800 |

The budget is `CacheBytes` + `MemtableBytes` + 256 KiB per store, 1.07 GB here, plus the cost of opening.
Stores that are being written may use twice `MemtableBytes`. An idle node with one store has 50 MB of RSS.

- Pebble never shrinks a memtable, so the engine flushed and reopened idle stores above the limit.
  [memtable-shrinking.md](memtable-shrinking.md) replaced that.
- Pebble subtracts every memtable from the block cache, and a reopened store held 768 KiB. A thousand of
  them left the cache no capacity. The engine now adds each open store's base memtable to the capacity.
- Two thirds of those 768 KiB came from replaying the empty write-ahead log that Pebble creates despite
  `DisableWAL`. Removing it before opening lowered the idle RSS from 1.13-1.45 GB to the figures above.

## What the tests found

| Fault | Found by |
| --- | --- |
| Pebble reports the flush of an empty memtable as an error. After one failed flush, `Flush` failed until the next write. | `TestFullDiskDelaysButLosesNothing` |
| A truncated table or a missing format marker made `Open` fail without `ErrDamaged`, so no repair followed. | `TestDamagedStoreGivesErrorOrEarlierState` |
| Pebble creates the manifest's marker before it syncs the directory. A power loss that kept only the marker left a store that could not be opened. | `TestPowerLossDuringMove` |
| Pebble panics on a malformed footer of an old table format. Transfer files must now have the current one. | `FuzzReadChanges` |

The power loss tests take three disk images before each file operation that changes the disk, about 1,500
in all: with only synced data, with half of the unsynced blocks, and with the unsynced removals. Each image
is restarted and its log replayed without a peer.

## Each rule, broken on purpose

| Change | Tests that failed |
| --- | --- |
| Ingest as a flushable, without the flush before it | `TestIngestIsDurableAndOrderedAfterEarlierBatches`, `TestPowerLossDuringMove`, `TestTransferMatchesModel` |
| Ingest as a flushable, with that flush | None: the flush empties the memtable, so the option is a second guard |
| Write the state after the ingest instead of in it | `TestPowerLossDuringMove`, `TestPowerLossDuringRepair` |
| Ingest the staged file instead of a link | `TestIngestKeepsStagedFile` |
| Set the applied index before a command's change batch | `TestPowerLossDuringMove` |
| Export a range outside the coverage | `TestExportRequiresCoverage` |
| Label a chunk with the store's index instead of the snapshot's | `TestExportReadsOneSnapshot` |
| Export changes from below the floor | `TestChangeIndexIsTrimmedAndRefusesIndexesBelowItsFloor`, `TestRepairAdoptsPeerStateAndRaisesFloor` |
| Export changes past the snapshot | `TestExportReadsOneSnapshot`, `TestTransferMatchesModel` |
| Accept such a batch | `TestChangeBatchPastItsSnapshotIsRejected` |
| Accept a chunk older than `changes_through` | `TestChunkOlderThanSkippedChangesIsRejected`, `TestTransferMatchesModel` |
| Accept a chunk that overlaps the coverage | `TestDuplicateChunkOpensNoFileAndRestoresNothing` and three more |
| Apply changes outside the coverage | `TestTransferMatchesModel` and four more |
| Compare digests below `max_export_index` | `TestCheckpointBehindExportIndexIsNotComparable` |
| Finish a repair below `max_export_index` | `TestRepairCannotFinishBehindItsData` |
| Finish a repair with another digest | `TestRepairRequiresEqualCoverageAndDigest` |
| Finish a repair without raising the floor | `TestRepairAdoptsPeerStateAndRaisesFloor` |
| Finish a repair without a flush | `TestPowerLossDuringRepair` and two more |
| Remove a store without renaming it first | `TestPowerLossDuringCleanUp` |
| Stage without the file's sync, or without the directory's | `TestPowerLossDuringMove` |
