# Small batches beside large values took every replica past its memory limit

Found by a model-run test of the store.

**Symptom.** Six batches of 128 deletions, to six partitions with values of 16 MiB, took all three replicas to 1.3-1.6 GiB with a
limit of 1 GiB.

**Cause.** Each of a store's 16 prefetch workers opened an iterator after a run of absent keys. That kept its last block while the
worker waited for the next one. The engine bounded only the blocks that were being loaded.

**Fix.** The iterators that read for writes, those of key filters included, share one semaphore for each node. A worker that gets
no unit uses point reads, and a filter's build skips that step.

**Test.** `partition.TestPrefetchWorkersHoldABoundedNumberOfBlocks`. On real nodes the same batches now leave the peak at 592 MiB.

**Cost.** Loads of new keys use more point reads if more workers run than there are units, of which a node has one for each 512
MiB of memory. Not measured.
