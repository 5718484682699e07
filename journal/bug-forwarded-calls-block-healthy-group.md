# One group's outage failed writes to another

Found by a model-run test of the store.

**Symptom.** While a node forwarded 10 writes/s of 1 MiB to a group without a majority, it refused about 70% of such writes to its
own group.

**Cause.** A forwarded call is retried for 10 s, and kept its reservation in the budget of the node's own calls.

**Fix.** A call that is forwarded moves to a budget of its own, of which one partition may hold half.

**Test.** `TestCallsForAnUnavailableGroupBlockNoOtherPartition`.

**Cost.** The new budget takes 56 MiB of a limit of 1 GiB, from what was unassigned. Calls for many partitions of an unavailable
group can still fill it, which refuses other forwarded calls as retryable.
