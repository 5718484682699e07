# A drain ignored the partition limit of its destinations

**Found by** a model-run test of the operator's tools.

**How it showed.** `group drain` planned moves into a group that was at its partition limit, and they aborted.

**Cause.** Only the destination's leader knew the limit. `rebalance plan` selects destinations with the same function.

**Fix.** A group reports the limit beside its number of stores. The planner adds the open and planned moves to that number, and skips a group at its
limit. If no group is left, the drain is refused before it changes anything, and names each limit.

**Tests.** `rebalance.TestDrainRespectsPartitionLimits`, `TestOpenMoveCountsOnceTowardsThePartitionLimit` and
`scenario.TestStatusHasThePartitionLimitOfEachLeader` failed before.

**Cost.** One more field in a group's status. A kept copy counts until it is deleted. A move still aborts if its destination fills after the planning,
or elects a leader with a lower limit.
