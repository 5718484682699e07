# A slow group was refused as invalid

Found by a model-run test of the store.

**Symptom.** On an overloaded machine, `dev` and several tests ended with "nodes ... do not answer as group 1: context deadline
exceeded".

**Cause.** `AddGroup` took any error for a final refusal while its own context had not ended, and a node can report the shared
deadline first.

**Fix.** That status counts as a timeout, which is retryable.

**Test.** `TestTimeoutOfARegistrationIsRetryable`.

**Cost.** None.
