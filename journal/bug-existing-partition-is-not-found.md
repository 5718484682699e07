# A partition "already exists" and is then not found

Found by a model-run test of the store.

**Symptom.** Two programs created one partition at once. One was told that it already exists, and its next write failed with
`ErrNotFound`, in 86 of 90 rounds.

**Cause.** While its group had not confirmed a creation, the directory gave both answers, and each as final.

**Fix.** A lookup or a second creation gets a retryable refusal until the creation has ended. So does a creation during a drop.

**Test.** `TestUnconfirmedIntentCausesNoFinalAnswer`. `TestIntentsFinishWhenGroupReturns` expected the final refusal of the
lookup, and now the retryable one.

**Cost.** While the group of an unconfirmed creation is down, clients retry that name until their timeout.
