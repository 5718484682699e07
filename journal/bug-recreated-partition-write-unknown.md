# The first write to a partition that was created again had an unknown outcome

Found by a model-run check of recorded requests.

## How it showed

A client wrote, dropped and created the partition, and wrote again within 0.5 s. One lost attempt then ended the call with `ErrOutcomeUnknown`.
Without a lost attempt, 400 such rounds passed.

## Cause

The write's ID had the cached position of the dropped partition. Only a first attempt can correct that.

## Fix

A client's own `CreatePartition` or `DropPartition` expires the position.

After another client's drop and creation, the outcome stays unknown. The writer cannot tell that from a drop during its call, after which a second
application would be wrong. Only a read before every write would avoid it.

## Test

`TestWriteAfterACreationReadsTheNewPartitionsPosition` in client.

## Cost

One small read.
