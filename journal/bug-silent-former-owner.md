# A silent former owner blocked calls for 20 s

Found by a model-run test of the client.

## How it showed

A client was idle during a move, and the source then lost power. Its next calls waited for the keepalive.

## Cause

A stalled attempt probed only its cached group. Lookups started only between attempts.

## Fix

A stalled attempt starts a lookup once its node has served no probe for the stall timeout. A changed route supersedes it.

## Test

`TestStalledCallLeavesSilentFormerOwner` in client. On a real cluster the read took 349 ms in one run.

## Cost

At most one lookup per second for each partition with a stalled call.
