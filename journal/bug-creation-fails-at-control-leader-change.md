# A creation or drop fails when the control leader changes

Found by a model-run test of the store.

**Symptom.** `partition create` exited with "outcome unknown: the creation ... is recorded but not confirmed" in a healthy
cluster, and the partition then existed. Two deployment tests failed that way, once each, on an overloaded machine. 600 starts of
a cluster did not repeat it; a transfer of the control leadership during the call gives the same message every time.

**Cause.** The wait for the confirmation ends with the leader's session. The client did not repeat a creation or a drop, and the
next leader would have answered "already exists". Writing the test showed a sibling: after a group had rejected a creation, a
delayed attempt of the same request created the partition, although its caller had a final refusal.

**Fix.** The control group recognizes a repetition by its sequence number, and returns the outcome of the first attempt. The
client repeats both calls if the cluster issued a number. A wait that times out still ends the call.

**Test.** `TestCreationSucceedsThroughAChangeOfTheControlLeader`, `TestRepeatedCreationAndDropLearnTheirOutcomeFromTheNextLeader`
and `TestDelayedAttemptOfARejectedCreationHasNoEffect`. `TestCreateAndDropAreNotRepeated` asserted the old behavior. It now covers
a cluster without sequence numbers, and `TestDropIsRepeatedWithTheSameSequenceNumber` the other case.

**Cost.** The timeout has the gRPC code FAILED_PRECONDITION instead of UNAVAILABLE. It still has no `Refusal`, so it is still an
unknown outcome.
