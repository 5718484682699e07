# A shared writer's abandoned batch overwrote its own later batch

Found by a model-run test of the store.

**Symptom.** After a move under concurrent batches, a batch of `NewSharedFencedWriter` ended with `ErrOutcomeUnknown`, and applied
after the same writer's next, acknowledged batch.

**Cause.** Late refusals of the former fence left the writer's `hold_ms` above 0. A node answers a shared request for a hold with
its current fence, which the abandoned batch carried.

**Fix.** After it has given a batch up, a shared writer asks for no hold until it has advanced the fence once.

**Test.** `client.TestSharedWriterNeverReusesTheFenceOfItsAbandonedBatch`.

**Cost.** The other shared writers repeat their batches in flight once.
