# A repeated accept-restore was refused although it had applied

Found by a model-run test of the store.

**Symptom.** A client repeated the request during the first attempt's poll. The command failed with `no running node reports an
old disk`, and the restore had discarded writes.

**Cause.** Each attempt decided before its poll that a new restore was needed. The first one's restore had ended the nodes'
reports by then.

**Fix.** An attempt begins no restore if the restore count has changed since its decision, and waits for that restore instead. A
repetition that is refused later no longer claims that nothing applied.

**Test.** `TestConcurrentAttemptsAcceptOneRestore`.

**Cost.** None.
