# An abandoned batch overwrote a new fenced writer's batch

Found by a model-run check of recorded requests.

## How it showed

A running writer adopted a new writer's fence, and gave up a delayed batch before `NewFencedWriter` had returned. That batch then applied over the new
writer's.

## Cause

Running writers continue by adopting each new fence, so a fence excludes only the batches that were given up before it was advanced.

## Fix

A writer advances the fence again before its first batch. No batch that was given up before that call can follow any of its own.

The earlier wording, that such a batch is decided once `NewFencedWriter` returns, cannot hold while running writers continue. Whatever the last step
of that function is, another writer can adopt its fence, send a batch and end before the response arrives. The documentation now states both
guarantees that do hold.

## Test

`TestFirstBatchesCarryAFenceFromAfterTheWritersCreation` in client.

## Cost

One more `AdvanceFence` for each writer.
