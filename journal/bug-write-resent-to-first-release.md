# The client resent writes to nodes that ignore write IDs

Found by a model-run test of the control group.

## How it showed

Against nodes of the first release, `PutIfAbsent` of a new key returned false 8 times in 3 leader kills, because the write applied twice.

## Cause

The client detects such a node by its refusal of `GetWritePosition`, and skips that call while it has a recent position. It took the 0 in an old
node's write response for one. A write with the caller's own ID never made the check.

## Fix

Only the response to `GetWritePosition`, or to a write that had an ID, sets the position. A write with the caller's ID makes the same check.

## Test

`TestLaterWriteToAnEarlierReleaseIsNotResent` in client.

## Cost

A write with the caller's ID, forwarded ones included, now also makes one small read after 0.5 s without a write.
