# One accepted command crashed the destination of a later move

Found by a model-run test of the library.

## How it showed

After `createPartition` with `writePosition`, a move crashed every destination node at every start.

## Cause

The example has no write IDs, and so no storage for their results, but passed the field on.

## Fix

The example refuses the field, and also the one ID that spells the key prefix that Badger reserves.

## Test

`TestBadRequestsAreRefused` in examples/embedded.

## Cost

None.
