# Deleted keys came back in the embedded example

Found by a model-run test of the library.

## How it showed

With no fault, 100 of 100 deleted keys had their values again on every replica.

## Cause

Badger's value log collection rewrites a value that a tombstone already covers into the memtable. A compaction then drops the tombstone.

## Fix

Every value stays in the tables, and the collection is gone. Badger allows that below 1 MiB, so the largest value is one byte smaller than before.
Storing deletions as ordinary values was rejected, because their keys would never be reclaimed.

## Test

`TestLargestValueStaysOutOfTheValueLog` in examples/embedded/kv.

## Cost

Compactions rewrite values. Together with the example's checksums and read-back, a move of 300 MB on three busy cores went from 53, 69 and 62 MB/s to
36, 37 and 43. The changes were not measured separately. Existing value logs are not reclaimed.
