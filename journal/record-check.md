# Recomputing the digest in each scrub

## The problem

A model-run audit changed one stored value of a stopped follower, gave its block a matching checksum, and made that node lead. With `--scrub-interval 1s`,
it gave 89 wrong answers of 89 in 90 s, although the documents promised 7 s. The replicas compare *maintained* digests, and the scrub checked only block checksums. A bit that flips in
a memtable or a compaction passes both. The read-back had the same gap, so a move's source could delete the only right copy.

## Options

| Option | Result |
| --- | --- |
| Request the existing rescan in each pass | Three lines. But at 8 MiB/s it holds one snapshot of a 2 TB store for three days, which keeps every overwritten value, and each restart begins it again. |
| Scan in steps, and correct each sum from the change index | The index has keys, but not their old hashes, and can be trimmed at any time. |
| Keep the partial sum in `scrub.json` | That file is not atomic with the records, so the sum is wrong after a crash. |
| **Scan in steps, and let each write update the partial sums in the store's state** | Chosen. The write path has both hashes already. |

Only the last option was built; the others were rejected by reasoning.

A step's key range is fixed before its snapshot, from the tables' bounds. Writes below it update `checked`, and writes within it `step_change`. The last step is compared with
the state of its own snapshot, so a store under 64 MiB needs one step and writes nothing. Before cluster version 5, the sums stay in memory.

A mismatch does not condemn the copy. It sets `pending_rescan_count`, so the copy stops serving and reports no read-back, and the existing rescan decides at one snapshot. A fault in
the sums themselves therefore costs a scan, and not a full copy. The same counter discards the sums, because every event that replaces records without reading them raises it.

## What an independent test found

- **The check could follow a writer without end.** Each step took the next 64 MiB from the tables of that moment. Keys that were appended faster than the scan, at
  any one position, kept it there, so a move's source kept its copy and no other store was scrubbed. The steps are now planned when the check begins, and a range that has grown is split
  again only into half as many parts as its parent. A fixed plan alone would scan three days of slow appends at one snapshot.
- **The end of a check was not durable.** After a restart, the next pass of an idle store had the same start index, resumed the stored sums, and skipped most records.
- **Open: a record that is altered in every replica stops its partition** (`TestKnownIssueValueAlteredInEveryReplicaStopsItsPartition`). One bit that flips in an exporter, after the record's hash,
  reaches all three. Each then waits for a peer that has the right records. Nothing is deleted, but a replica that had begun a full copy needs `node export --superseded`. A repair could take the
  source's copy and add the keys of the change index, as a range repair does. That is not built.

## Related cases

| Case | Result |
| --- | --- |
| An altered value is overwritten | The write subtracts the wrong hash, so the maintained digest differs from the peers', and from the records. No change was needed. |
| A move or a repair exports it | The receiver's digest is computed from the file, so it differs, and the exporters are asked to rescan. No change was needed. |
| An entry of the record cache is altered | No scan reads that cache. Each pass now discards the store's entries. A checksum in each entry would cost every read. |
| A value block is damaged | Pebble wrote a key's older versions to value blocks although `EnableValueBlocks` was off, and the scrub did not list them. It now does, and new tables have none. |
| A table's filter or index, or a stored write result, is altered | Not found, unless it changes a digest. A point read of every key would check the first two, at many times the cost of the scan. |

## Cost

At first a pass read each store twice, at the same rate limits: the tables past all caches, and then the records. Pebble's scan could not replace the first read, because it uses both caches.

| Option for one read | Result |
| --- | --- |
| Evict each step's tables from the page cache, verify them through it, and scan them uncharged | Not built. It evicts the foreground's pages, and nothing proves that an eviction took effect. |
| **The record check [merges the blocks itself](export-speed.md#merging-blocks), and reads them with direct I/O** | Chosen. A merge decodes every block of its range, dead ones included. The pass over the tables reads only indexes, filters and metadata. |

If a step cannot merge, for damage or any other reason, or a rescan replaces the check, the pass reads the remaining tables in full as before. Damage is therefore still marked in one place.
A pass over 8 MB read under 1.2 times the store, and over 1.96 times before (`TestScrubReadsEachBlockOnceFromClusterVersion5`). The previous release would take the cursor as proof of the
skipped blocks, so this needs cluster version 5.
