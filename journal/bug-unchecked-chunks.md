# A move trusted its exporter's digests

**Found by** a model-run review of the project's records, against the promise that a move is byte-identical by checksum before ownership flips.

## How it showed

A chunk whose records differed from its reported summary was staged, ingested and served. The move completed, and the read-back then stopped the partition on all three replicas.

## Cause

A receiver verified the file's checksum, which the exporter computes, and added the exporter's summary to its own. It decoded only the first and last key. The digests that a cutover
compares therefore came from the source on both sides, except for the change batches.

## Fix

`StageFileRequest` now carries the chunk. The receiver decodes the file with the function that restores use (`partition.ComputeChunkSummary`), and refuses the call unless the records have the
chunk's range and summary. A chunk is proposed only once a majority has staged it, and any other replica fetches the file with that checksum. A refused chunk is exported again, as after a failed download.
Repairs use the same session, and get the same check. No log entry changes, so no cluster version is needed. Change batches, and so the cutover, have no new work.

| Option | Result |
| --- | --- |
| Check when the `Ingest` command applies | The entry is committed by then, so a wrong chunk can only stop the store. Not built. |
| Read the whole store back before the cutover | Doubles the time of a move on a disk-bound node, while changes pile up. Not built. |
| Read each staged file from the disk | Staging writes with direct I/O, so this reads every byte again. It is the fallback, one file at a time for moves and one for repairs, at the rate of paced reads. |
| **Keep a copy of the download in memory** | Chosen. It uses up to three quarters of the memory for exported chunks, leaves at least 48 MiB of it, and gives up instead of waiting: two nodes that export to each other could otherwise deadlock. |

The scan takes the CPU slots of exports, yields to requests as they do, and stops during the pacing's pauses. It has no rate of its own, because its download was paced.

## Cost

`go test ./internal/storage/partition -run none -bench 'ComputeChunkSummary|BenchmarkExportChunk' -store-bytes 100000000`, one run on four cores of a busy AMD EPYC machine, in CPU seconds per logical GB:

| Shape | Export, once | Copy and check, on each receiver | Cores per receiver at 80 and 220 MB/s |
| --- | --- | --- | --- |
| `blobs` | 0.73 | 0.44 | 0.04, 0.10 |
| `mixed` | 0.73 | 0.29 | 0.02, 0.06 |
| `edges` | 0.90 | 1.41 | 0.11, 0.31 |
| `graph` | 0.74 | 1.47 | 0.12, 0.32 |

The check also keeps a chunk of 32 MiB in the window for 10 to 140 ms longer. Whole moves were not timed.

## A regression: the copies blocked exports

A model-run tester found that at `--memory-limit 1GiB`, two incoming moves with a low `--max-rate` stopped a group's outgoing moves and repairs. The copies left a quarter of the
export memory, 24 MiB, but an export reserves `MaxChunkFileBytes`, 48 MiB. The headroom is now at least that size at every limit, and a copy is released at its next write once less is free.

Rereads also shared one slot. A reread ignores `--max-rate`, but a move's is paced at a lower priority than a repair, which waited behind it. Repairs now have their own slot.

The cost is calculated, not measured: at 1 GiB the copies get 48 MiB instead of 72, so more chunks are reread, and a second reread can hold another 48 MiB outside the budget.
The tests are `bulk.TestCopiesLeaveMemoryForAnExport` and `bulk.TestRepairDoesNotWaitForTheRereadOfAMove`.

## What remains

- A record that changes on a majority of the destination *after* its staging is found only by the read-back, after the cutover. That takes a separate fault on each node, or a deterministic bug in
  compactions (`TestKnownIssueValueAlteredInEveryReplicaStopsItsPartition`). Any check has a moment after which this holds. The source keeps its copy, but no repair can use it yet.
- A source leader or a receiver of an earlier release, a host that sets no `ComputeChunkSummary`, and the inline chunks of `--log-chunks` have no check.

## Tests

`simulation.TestChunkWithAnAlteredValueIsExportedAgain`, `bulk.TestStagingRecomputesTheSummaryOfAChunk` and `TestNodeStagesAChunkOnlyIfItsRecordsHaveItsDigest`.
