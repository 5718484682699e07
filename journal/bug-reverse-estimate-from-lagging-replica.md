# The dry run of a reverse move reported no changes

Found by a model-run test of the store.

**Symptom.** `scenario.TestCancelledReverseMoveLeavesTheKeptCopy` failed now and then on busy cores: the estimate was 0 bytes
after 512 KiB of writes.

**Cause.** The estimate came from the group's first replica, even if that had not applied the writes.

**Fix.** It comes from the replica with the highest applied index.

**Test.** `scenario.TestReverseEstimateIgnoresALaggingReplica`.

**Cost.** None.
