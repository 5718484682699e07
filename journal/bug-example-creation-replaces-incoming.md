# In the embedded example, a creation replaced a partition that was moving in

Found by a model-labelled review of the library.

## How it showed

`createPartition` at a move's destination was accepted, and deleted the arriving copy.

## Cause

The catalog takes a newer ID as proof that the move has ended. The example has no directory that ensures that.

## Fix

The example sets `preserves_incoming` in every creation.

## Test

`TestCreationDoesNotReplaceAnIncomingPartition` in examples/embedded.

## Cost

None.
