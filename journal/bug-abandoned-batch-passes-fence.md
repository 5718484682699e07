# An abandoned batch overwrote a new fenced writer's batch

Found by a model-run check of recorded requests.

## How it showed

A running writer adopted a new writer's fence, and gave up a delayed batch. That batch then applied over the new writer's. A writer's abandoned batch
could also follow its own next one.

## Cause

Running writers continued by adopting each new fence, so a fence excluded only the batches that were given up before it was advanced. Concurrent
`AdvanceFence` calls could return one fence too, because the leader read it from the catalog after the apply.

## Attempts

- A second advance before the writer's first batch made the reproduction pass, but the running writer adopted that fence as well.
- Stopping a writer at its first refusal was not built. Running writers are promised to continue, and a move changes the fence too.

## Fix

A fence belongs to one writer, until that gives up a batch. A refused writer advances the fence itself, and each call returns the fence of its own log
entry. A batch applies only with the current fence, and no fence returns, so no batch that was given up can follow a later one of any writer.

Writers then refuse each other's batches, and a fast one could starve a slow one. So a refused writer asks for `hold_ms`, twice the duration of
its refused attempt, and the leader grants those holds in order of arrival. That queue is in memory, and no answer depends on it.

The first version queued only 1 s of holds, and refused the other callers. A model-run test found that one of 24 writers, with syncs of 50 ms, then
waited for over 35 s. The slowest now takes 12.3 s. Together they apply 511 batches in 40 s, against about 8,900 with a shared fence.

Shared writers at first adopted any fence, which kept an ordinary writer's abandoned batch alive, as another model-run test found. They now ask the
leader, which returns the current fence only if it gave that to a shared writer, and otherwise advances it.

A running writer can still send a batch while the response to another's `NewFencedWriter` is in transit. Nothing distinguishes that from its next batch.

## Test

`scenario/fenced_writer_test.go`, on real nodes, and `replica.TestFenceHoldsAreGrantedInOrderOfArrival`.

## Cost

One `AdvanceFence` after each move or abandoned batch, and two new request fields. Concurrent writers alternate, and resend the batches in flight at each
change. One whose upload takes over 30 s waits until the others pause. `import` promises less, and keeps the parallel behavior through
`NewSharedFencedWriter`.
