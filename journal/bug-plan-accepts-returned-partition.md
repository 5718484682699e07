# A plan accepted a partition that had moved away and back

Found by a model-run test of the store.

**Symptom.** `rebalance apply` started a move although the manual says that it refuses a partition that has moved since the plan.

**Cause.** It compared only the creation ID and the group.

**Fix.** The plan has the partition's epoch, and `StartMove` checks it.

**Test.** `TestPlanRefusesAPartitionThatMovedAwayAndBack`.

**Cost.** One more field in the plan file. Earlier plans lack it, and are checked as before.
