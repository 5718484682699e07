# `rebalance apply` filled a drained group

Found by a model-run test of the operator's tools: a plan that preceded `group drain` moved partitions into that group.

**Cause.** Only planning read the group's mark. **Fix.** `Plan.Start` refuses a plan with an unstarted move into a draining group.

**Test.** `TestPlanDoesNotFillGroupThatWasDrainedSince`. **Cost.** One status call.
