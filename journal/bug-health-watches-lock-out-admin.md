# Idle health streams locked out the admin

Found by a model-run test of the store.

**Symptom.** About 7,200 idle `Health/Watch` streams of the client role made a control node refuse every admin call and lookup.

**Cause.** A stream kept its request's reservation for its whole life, in the budget that all roles and all services but KV
shared. Unfinished calls of the monitor role filled the same budget.

**Fix.** A stream holds no reservation between messages, and watches have a count of their own. Each role has its own quarter of
that budget.

**Tests.** `TestHealthWatchesBlockNoOtherCall` and `TestUnfinishedCallsOfMonitorDoNotLockOutAdmin`.

**Cost.** With TLS, one role has at most 896 control calls in progress on a node of 1 GiB. Further ones get a retryable refusal.
