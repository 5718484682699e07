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

`TestFirstBatchesCarryAFenceFromAfterTheWritersCreation` in client. `scenario.TestNewWriterFencesBatchesThatWereAbandonedEarlier` checks both
guarantees on real nodes.

## Still open

The first release promised: "Once a new writer exists, no delayed batch of an earlier one applies." A batch applies only with the current fence, and no
fence returns. So the sentence is false exactly when the earlier writer obtains a fence after the new one has advanced it, which takes a `Batch` call
that is running then or starts later. That call either adopts the fence from a refusal or, as the writer's first, advances the fence itself. Its next
attempt can apply, however late, until the fence changes again. `scenario.TestKnownIssueDelayedBatchOfARunningWriterPassesANewFence` shows both ways.

Stopping the earlier writer at its first refusal would close the first way, but concurrent imports of one partition are promised too.

## Cost

One more `AdvanceFence` for each writer.
