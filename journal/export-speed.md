# The cost of exporting a chunk

The machine and the stores are those of [partition-store.md](partition-store.md). It was busy, so compare
figures only within a table.

## The problem

A move of 200 MB/s asks 67 MB/s of each of three source replicas, which have 4 cores and a disk of
250 MiB/s and also serve clients. An export must fit into that without taking the foreground's cache or
its turn at the disk.

## Where the time goes

`BenchmarkExportChunk` runs one export at a time from the page cache, including the read-back digest.

| Shape | MB/s | CPU s/GB | Cores at 67 MB/s | File bytes per logical byte | Allocated per GB |
| --- | --- | --- | --- | --- | --- |
| `blobs` | 245, 284, 272 | 4.8, 4.6, 4.7 | 0.3 | 1.00 | 74 MB |
| `edges` | 93, 85, 89 | 13.6, 15.0, 14.0 | 0.95 | 0.66 | 34 MB |
| `mixed` | 310, 447, 418 | 3.0, 2.7, 2.9 | 0.2 | 1.00 | 1,050 MB |

For `edges`, Pebble's table writer takes 36% of the CPU (7% is compression), its merging iterator 33%, the
read-back 14%, and waking the writer's goroutine for each block 8%. The garbage of `mixed` is Pebble's
column encoder allocating anew for large blocks. None of the variants below removed much of this without a
cost elsewhere, and all three shapes fit, so the exporter is unchanged.

## Table format and block size

Each variant exported a store, and a second store ingested the result and served point reads. Medians of
three alternating rounds; export in CPU s/GB, reads in CPU µs.

| Format | `edges` export | uniform read | cached read | `blobs` export | uniform read | cached read |
| --- | --- | --- | --- | --- | --- | --- |
| Columns, 32 KiB | 13.3 | 24.6 | 6.9 | 2.7 | 24.7 | 5.8 |
| **Columns, 16 KiB** | 11.3 | 16.6 | 4.9 | 2.7 | 17.5 | 8.0 |
| Columns, 8 KiB | 13.9 | 18.2 | 5.6 | 3.3 | 20.0 | 7.3 |
| Rows, 16 KiB | 8.6 | 24.7 | 8.6 | 1.8 | 23.6 | 10.0 |
| Rows, 8 KiB | 8.8 | 19.4 | 6.5 | 2.4 | 21.0 | 9.0 |
| Rows, 4 KiB | 8.8 | 15.5 | 8.3 | 2.3 | 16.2 | 8.4 |

The row format exports for 15 to 35% less, which is 0.17 cores on `edges` for the duration of a move. The
destination then pays for as long as it keeps the files: slower reads at 16 KiB, or four times the index at
4 KiB. The row format's footer also has no checksum. Rows of 4 KiB are the first thing to try if source CPU
ever limits a move.

Compression, one run each on `edges`: MinLZ 15.2 CPU s/GB and 0.66 file bytes per logical byte, Snappy 14.1
and 0.68, none 11.3 and 0.93. Disk and network are scarcer than that CPU, so MinLZ stays. On `blobs` the
three are within 10%.

## Readahead

By default Pebble hands a sequential scan to the kernel's readahead. This machine's `read_ahead_kb` is
8,192, so a paced export reached the disk in bursts of many MiB. With `SysReadahead` Pebble asks for at most
256 KiB at a time. `BenchmarkReadsDuringExport` makes uncached point reads on the `reference` disk during an
export at 67 MB/s:

| Mode | p99 without the export, ms | p99 with it, ms |
| --- | --- | --- |
| Kernel readahead | 34, 11, 20 | 56, 46, 77 |
| **256 KiB** | 32, 12, 18 | 17, 15, 14 |

The baseline is high and uneven because the disk was shared. The export's CPU is the same in both modes
(4.4 to 4.6 s/GB).

## The block cache

I expected exports to evict the foreground's blocks, because a Pebble iterator cannot bypass the cache, and
planned a merging reader of our own. The measurement says otherwise: Pebble's CLOCK-Pro policy keeps blocks
that are read again. In `BenchmarkCacheHitsDuringExport`, Zipfian reads miss 0.215 blocks each without an
export, and 0.218 while 3 GB pass through a cache of 320 MiB. Eviction from the kernel's
page cache was not measured: this machine has too much memory for it.

Exports did fill a cache that had room, which was up to 575 MiB of the RSS that a move added to a source node. Pebble 2.1 reads without
filling the cache only if a read has a buffer pool, and no public option gives one to a database's iterator. Only the last option was built:

1. `NewExternalIter` has a pool, but reads neither memtables nor tables with sequence numbers.
2. `Cache.Reserve` can stop the cache from growing during a scan, but stops it for the foreground too.
3. A fork of Pebble needs a few lines, and a merge for each upgrade.
4. `scanUncached` sets the pool by reflection on two private fields. The version is pinned, and a test fails if an upgrade changes them.

Chunk exports and verification use it. They also save the allocation and eviction of each block. `BenchmarkExportChunk` on 600 MB, in three alternating rounds:

| Shape | CPU s/GB through the cache | With a buffer pool | MB/s through the cache | With a buffer pool |
| --- | --- | --- | --- | --- |
| `blobs` | 4.9, 4.4, 3.8 | 2.5, 2.6, 2.9 | 273, 299, 350 | 504, 495, 439 |
| `edges` | 10.7, 10.3, 12.1 | 9.6, 8.8, 8.3 | 114, 122, 103 | 126, 143, 149 |
| `mixed` | 3.1, 2.9, 2.8 | 2.2, 2.0, 2.6 | 416, 428, 441 | 577, 635, 490 |

Change batches still read through the cache.

## File reuse

The idea is to send a bottom-level table unchanged, with a small overlay from the upper levels. The prototype
measured its floor: it read every table of the store, computed its checksum and scanned it for the digest. It
did not build overlays or correct the digest for the records that they replace. One run each:

| Shape | Reuse, CPU s/GB | Rewriting | Bytes sent, against rewriting | Bytes in L6 | In L6 with zero sequence numbers |
| --- | --- | --- | --- | --- | --- |
| `blobs` | 0.7 | 4.4 | 1.09 | 78% | 35% |
| `edges` | 1.9 | 12.8 | 1.16 | 75% | 34% |
| `mixed` | 1.3 | 2.8 | 1.08 | 78% | 44% |

Only the last column can be ingested. A table that Pebble moved to L6 without rewriting keeps its sequence
numbers, and a load in key order produces mostly those. So reuse would save at most 30% of the export's CPU,
not 85%. It would also send and write the dead records of the files that it reuses, and for `blobs` the
receiver's disk is the limit: 200 MB/s is already 76% of it. And it needs a chunk with two files and an apply
in two steps, because overlapping files cannot share an ingest. It was not shipped.

## Merging blocks

The figures above no longer sufficed once the goals were 400 MB/s of small records. Their cost is per record: Pebble's merging iterator, its table writer and its table reader took
a third, a third and an eighth of it, for range keys, suffixes, block properties and a goroutine that an export does not need.

Package `blocktable` decodes and encodes the data blocks with Pebble's public column types. Pebble's iterator still reads the memtables, with every table made to look empty by the
hook that bulk scans already had. That hook also names the tables of the view's own version. Sequence numbers order them, so no level is needed, and old snapshots and cut tables work too.

`BenchmarkExportChunk` and `BenchmarkComputeSummary` on stores in memory with 10% overwrites, in CPU s/GB, one run each on four cores of a busy machine:

| | `graph` | `edges` | `blobs` |
| --- | --- | --- | --- |
| Export through Pebble | 8.1 | 9.4 | 2.6 |
| **Merged** | 4.2 | 4.5 | 1.1 |
| Digest through Pebble | 2.7 | 2.9 | 0.6 |
| **Merged** | 1.7 | 1.7 | 0.5 |

- The digest is still computed from the finished, compressed blocks, at about 0.5 s/GB. Hashing the input instead would let a fault in the encoder reach every replica.
- The merge handles no damage. It ends at the last key that it has passed, and the tolerant scan continues from there, so no test of damage changed.
- The pacer is charged the bytes that are read from files, and at least a quarter of the decompressed ones. It was charged logical bytes, which for `graph` is 2.3 times what the disk delivers.
- Reads of a fixed 252 KiB failed the test of repeated scans, whose steps are 128 KiB. They now grow with the bytes read so far.
- A first index had each block's whole last key, which would have doubled a table of 16 KiB keys. It has Pebble's short separators.

### In real nodes

Nine nodes shared four cores, with TLS, files in memory and no traffic: `bench --idle --tls --shape graph --size 500MB`, loaded anew for each run, in the order merged, Pebble, merged.
The figures are CPU s/GB. The last row is from a store of 600 MB without TLS, on a busier machine.

| | Through Pebble | Merged |
| --- | --- | --- |
| Both source followers of a move | 10.5 | 2.4, 2.7 |
| Its rate in MB/s | 219 | 442, 435 |
| `partition verify`, on each follower | 5.0, 5.3 | 2.0, 2.0, 2.1, 2.2 |
| `export`, on the leader | 13.4 | 5.2, 5.8 |

The move costs less than the benchmark above, probably because more blocks of this smaller store were copied whole. A store that a move had built took 1.7.

An unlimited page of a snapshot switches to the merge after its first 32 KiB, and holds its records in wire format. The two changes were not measured apart. Of what remains, 3.6 s/GB are in the
handler, and the rest is gRPC and the collection of each page's buffer.

With `blobs`, each source follower takes 1.5 s/GB, and each destination follower, which also forwards, 2.0 to 2.5. Of that, 0.5 to 0.6 is encryption, and 0.4 the write to a file system in memory.

### Own columns, and hashes in batches

Pebble's column builders keep a block's exact size after every row. `blocktable` now has its own, which a test compares with Pebble's byte for byte. Small records are also hashed 2 KiB
at a time, because a hash directly after the copy waited for the CPU's stores. Both together, for `graph` on 600 MB, with old and new running at the same time on a busy machine:

| CPU s/GB | Runs |
| --- | --- |
| Before | 2.46, 3.11, 3.21, 3.23, 3.27, 3.27 |
| After | 2.54, 2.90, 2.96, 2.97, 3.03, 3.05 |

That is 8% of the median, where the profile had promised 20%. A quiet machine took 2.5 s/GB before, so **the goal of 2 is not met.** What remains is flat: compression 14%, the two decompressions 7%, hashes 12%,
copies 9%, key comparisons 7%, key decoding 6% and reads 5%. Only a merge on the destination would halve it, and [the export's CPU time does not limit a move](hot-sources.md) on four cores.

### Not built

| Option | Why not |
| --- | --- |
| The source sends its compressed blocks, and a destination follower merges them | A prototype cost the source 0.5 s/GB with TLS. It moves the same 4 s/GB to the group whose latency is promised, adds a step and a second holder to each chunk, and raises no rate. It is the only known way to reach 2 s/GB at the source when most blocks are overwritten. |
| Sending and staging without their copies | They take 0.11 and 0.08 s/GB, and staging could omit its copy only where the link's blocks are as large as the disk's. |
| Shorter waits of a tiny move | `move start` of one record took 43 to 56 ms, the command's start included. |

## Pages of a scan

`export` still cost a node about 5 CPU s/GB, and ran at 100 MB/s, because its command took 13. Four changes were measured together:

- A page is built in a buffer from gRPC's pool, which returns there once the response is encoded. Each page had allocated 2 MiB.
- Every unary page is in wire format, and a `Scan` to the end of a partition merges blocks as a snapshot's does.
- The client decodes a unary page as it did a multiplexed one, with three allocations. **At first that gained nothing:** a node sends the records after the other fields, and the decoder expected them first.
- The command copies a string that needs no escape, and reuses its output buffers.

1 GB of loaded 64-byte records, with the nodes and the command on four cores, in turns:

| | MB/s | The leader's CPU s/GB | The command's |
| --- | --- | --- | --- |
| Old | 107, 131, 109 | 4.4, 3.7, 4.6 | 12.7, 10.2, 12.8 |
| New | 250, 233, 249 | 3.1, 3.2, 3.0 | 3.9, 4.1, 3.8 |

The machine's load average was 30 to 70. **At about 250, the new code took 3.7, 4.3, 4.5 and 4.4 s/GB.** Of a node's time, a seventh is the socket, and a fifth is the start of each page: the tables' indexes,
the first 32 KiB through Pebble, and small first reads. Keeping the merge open between pages would remove that, but needs state for each snapshot. The copy in marshalling stays.

## Buffers for large values

An allocation profile of a move of `mixed` showed about one byte of garbage for each exported byte, and a fifth as much for each checked one. Each chunk's writer and check grew new buffers to its largest block, and
the merge's pool refused those for a value of 1 MiB. All three are now pooled up to 2 MiB. For the other shapes, the data path's allocations were already only the growth of its pools.

`mixed` with `-store-bytes 200000000`, old and new at the same time, three runs:

| Benchmark | MB allocated for each pass, before | After | CPU s/GB before | After |
| --- | --- | --- | --- | --- |
| `ExportChunk`, the store | 61 to 94 | 5.7 to 7.1 | 0.41, 0.58, 0.81 | 0.47, 0.58, 0.62 |
| `ComputeSummary`, the store, as in a read-back | 15 to 27 | 0.7 to 1.0 | 0.30, 0.30, 0.35 | 0.22, 0.23, 0.23 |
| `ComputeChunkSummary`, one chunk | 3.7 to 5.1 | 0.08 | 0.36, 0.38, 0.39 | 0.30, 0.34, 0.35 |
