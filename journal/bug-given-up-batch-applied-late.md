# A batch that a FencedWriter had given up overwrote a later one

**Found by** a model-run tester. A proxy delayed a batch for an upper range, and the same client called `CreatePartition`, which was refused. The writer's next batch succeeded, and the delayed one then overwrote it.
The same refused call made valid `MultiGet` and `OpenSnapshot` calls fail.

**Causes.**

1. Any `CreatePartition` or `DropPartition`, also a refused one, removed the range table.
2. `AdvanceFence` has no key. Without the table it reached the lowest range, and the writer took that for the upper range's fence.
3. The writer remembered only the range of the batch's last attempt.

**Fix.** A refusal keeps the table. Since merges and lookups also remove boundaries, the writer no longer depends on it: it remembers the batch's key, not a range. Only the present fence of that key's range can let any
attempt apply. The batch counts as fenced once an `AdvanceFence` that began later has returned bounds with that key. `runAtRange` repeats a request without a key until the right range has answered.
This also closes a race in which a shared writer cleared its mark with a fence that the batch carried.

**Tests.** `client.TestGivenUpBatchIsFencedInTheRangeOfItsKey`, `TestRefusedCreationKeepsTheRangeTable`, `TestSnapshotOfEachRangeOpensAfterTheRemovalOfTheTable`.

**Cost.** None without an unknown outcome.
