# Open: a compaction of a damaged table drops records of the embedded example

Found by a model-run test of the example.

## How it showed

A page of a table was overwritten on a running node, and Badger then compacted the table. A scan had 65 of 800 records, with status 200.

## Cause

A compaction takes a block with a damaged checksum length for the end of its table, and writes a valid table without the later records.

## Fix

None yet. `movingkv` [repairs the store at its next start](bug-example-damaged-manifest.md), and a read that meets the damage first
[ends the process](bug-example-serves-damaged-table.md). That check cannot reach a compaction's iterators, as the test shows. Rejected from Badger's source:

- The block cache's metrics cannot count failed reads, because a compaction adds no block to the cache.
- `DB.VerifyChecksum` before the read-back's flush would not cover background compactions.

A fix needs Badger to fail such a compaction, or the example to schedule all compactions and verify their results.

By reading, one gap also remains in scans: an index entry that damage redirects to another valid entry is checked only at a scan's first and last block.

## Test

`TestKnownIssueCompactionOfADamagedTableDropsRecords` in examples/embedded/kv.
