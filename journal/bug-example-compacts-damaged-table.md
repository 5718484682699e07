# A compaction of a damaged table dropped records of the embedded example

Found by a model-run test of the example.

## How it showed

A page of a table was overwritten on a running node, and Badger then compacted the table. A scan had 65 of 800 records, with status 200.

## Cause

A compaction takes a block with a damaged checksum length for the end of its table, and writes a valid table without the later records. Reading
Badger's source showed three related routes, and a test confirmed each:

- A compaction that cannot create an output table is committed without it, because a deferred call captures its error too early.
- An index entry that damage redirects to another valid entry makes a compaction, or the middle of a scan, read the wrong block.
- `DB.Backup`, which wrote the snapshots of `plainkv`, has the same unchecked iterators.

## Fix

Badger encloses each compaction in a tracing span, and logs how many entries it has added and skipped. The example supplies the tracer and the logger.
At the span's end, the entries read must equal those of the removed tables, and each built table must exist. Otherwise the process exits with its
steps. A read that starts between the commit and that check waits for it. The indexes of the input tables are verified before the commit. A scan
checks the index entry of every block that it has passed, and `plainkv` writes its snapshot with such a scan.

The exit comes after the commit, which [the next start undoes](bug-example-compaction-on-full-disk.md). Rejected from Badger's source:

- The block cache's metrics cannot count failed reads, because a compaction adds no block to the cache.
- `DB.VerifyChecksum` before the read-back's flush would not cover background compactions.
- Verifying the inputs after each part of a compaction reads them up to five more times, and misses a failed output.
- With its own schedule the example could only call `Flatten`, which rewrites every level.

A model-run test of this fix found a false alarm. A kill at the end of a flush leaves the same entries in two tables, and a compaction counts them once.
If the counts differ, the check now reads the input tables again, and compares with the number of distinct entries. Reads wait for that.

## Test

`compaction_test.go` in examples/embedded/kv has one test for each route.

## Cost

One compaction runs at a time in a process. While one finishes, each read lists the tables. The example takes the global OpenTelemetry tracer
provider, and exits if a program replaces it.
