# Direct writes for staged files

## The problem

A destination writes 200 MB/s of staged files to the disk that also holds its Raft log. A foreground write
waits for a log sync, and that sync waits for whatever is queued at the disk. Pacing the calls to `write`
does not pace the disk: buffered data reaches it all at once, at the fsync.

## Options

`BenchmarkLogSyncsDuringBulkWrites` in `internal/storage/partition` stages 32 MiB files, one at a time, on the
`reference` disk (250 MiB/s, 1 ms added per sync), and commits a log entry every 10 ms. Four runs on a shared
machine, on which the idle log's p50 was 1.9, 4.1, 2.7 and 9.9 ms and its p99 12, 60, 37 and 637 ms. The
direct rows' p99 is therefore the machine's noise; the medians and the buffered rows are not.

| Writes | Limit | MB/s | Commit p50, ms | Commit p99, ms | CPU s/GB |
| --- | --- | --- | --- | --- | --- |
| **Direct** | 200 MB/s | 182, 185, 182, 165 | 3.3, 2.3, 3.1, 3.3 | 20, 20, 14, 31 | 1.8 to 2.4 |
| Direct | none | 218, 232, 235, 228 | 5.1, 4.7, 4.8, 4.7 | 73, 15, 15, 18 | 1.6 to 2.0 |
| Buffered | 200 MB/s | 101, 102, 98, 96 | 31, 26, 37, 95 | 128, 134, 146, 1,520 | 1.9 to 4.2 |
| Buffered | none | 210, 198, 181, 206 | 1,423, 687, 778, 1,343 | 2,959, 2,109, 3,607, 2,717 | 1.2 to 1.8 |

A buffered file's fsync holds the queue for 128 ms, which is the p99 of the third row. That row's rate is
halved because one file is first received and then written; several files at once would overlap those.

Without a disk limit (`BenchmarkStage`), buffered writes are a little faster: 903, 844 and 939 MB/s against
760, 695 and 818.

## The choice

Files are preallocated and written with `O_DIRECT` in blocks of 256 KiB, each admitted by the pacer, with at
most four in flight per file. The checksum is computed on the way. A file gets its name after its fsync, and is
acknowledged after the directory's. If the file system refuses direct I/O, the file is written buffered.

The cost is that ingested data is not in the page cache, so change batches and the first reads after the
cutover go to the disk. `WithBufferedWrites` keeps the other design, for a log on a disk of its own.

Buffered writes with `sync_file_range` after each block, as the stores' flushes use, would keep the page cache
warm and the queue short. It was not measured for staging; it would also let a move evict the foreground's pages.
