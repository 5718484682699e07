# A partition of small records never started to move in the example

Found by a model-run test of the library.

## How it showed

With 21 million records of 4 bytes, the move copied nothing.

## Cause

`SplitRange` read the keys of 256 MiB, which took longer than the 5 s after which the call is repeated.

## Fix

It stops after 262,144 keys or 1 s. move/host.go states the duty.

## Test

`TestSplitRangeReadsABoundedNumberOfSmallRecords` in examples/embedded/moves.

## Cost

Chunks of very small records are smaller.
