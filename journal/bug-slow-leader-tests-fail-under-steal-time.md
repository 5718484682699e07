# A requested leader keeps a new delay, and a slow node shows the wrong reason

Found by a model-run test of the store.

**Symptom.** `TestLeaderWithSlowSyncsAndBlockedStandardErrorHandsOver` twice saw no handover in 90 s, and
`TestSlowerLeaderHandsOver` once saw no `log_sync` reason. All packages were being tested at once on a virtual machine.

**Cause.** There were three. (1) A request accepts the delay that the leader has when it learns of the request, and that was the
mean of the last second. A few samples of a fault that had just begun, or a burst of steal time, thus excused the whole fault for
the rest of the term. (2) The reason was the node's largest delay, even if its peers had that one too. With the nodes' reports
printed, steal time counted 10 to 49 ms on every node of one machine, and the node with 45 ms syncs reported `steal_time` in one
sample of 16. (3) The rule judges ratios. By its formula, 150 ms is less than three times a shared steal time of 50% or more, and
45 ms is lost in 82%. That is intended, so the tests depended on their host. The failing runs did not record their delays, so the
share of each cause is unknown.

**Fix.** A request accepts only the delay that lasted the whole short window or half of the long one. The reason is the cause with
the largest difference from the better voter. The two tests keep their faults, limits and assertions, but run before the parallel
tests, and their group measures no steal time. The test command runs one package at a time.

**Test.** `TestRequestDoesNotAcceptADelayThatHasJustBegun` and `TestCauseOfADifferenceIgnoresTheDelayThatBothReplicasHave`.

**Cost.** Up to 60 bytes in each status exchange, and a longer test run.
