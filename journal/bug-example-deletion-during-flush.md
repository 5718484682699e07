# The embedded example deleted keys during a flush

Found by a model-run test of the example.

## How it showed

Deletions of keys failed and were retried while a read-back flushed the memtables.

## Cause

`deleteKeys` did not take `flushMutex`, and Badger refuses writes during `DropPrefix`.

## Fix

Each batch of deletions takes the mutex. The pacer waits outside it, so a slow removal does not hold up a flush.

## Test

`TestRemovalWaitsForAFlush` in examples/embedded/moves.

## Cost

One sync for each 8,192 deleted keys.
