# Large batches were outside the memtable limit

**Found by** a model-run test of the store.

**How it showed.** One batch of 131,072 keys to each of 120 partitions left 642 MiB of live heap, with a memtable limit of 64 MiB.

**Cause.** Pebble keeps a batch that is too large for a memtable in the Go heap, outside the counter that the limit used. It stays
reachable after its flush too, because Pebble reslices its queue without clearing the array.

**Fix.** Such batches count against the limit. A flush moves the queue to a new array, and the batches count until the following flush,
when readers leave the old one. My first attempt stopped counting at the first flush, and changed nothing: 643 MiB. Its test trusted
Pebble's metrics and passed without the fix; a heap profile showed the second cause.

**Test.** `TestLargeBatchesCountAgainstTheMemtableLimit` measures the heap, and failed with the first attempt.

**Cost.** More flushes while many partitions take large batches, and one more private field of Pebble.
