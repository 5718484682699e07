# A change of the control leader failed `accept-restore`

Found by a model-run test of the store.

**Symptom.** With six test clusters on one core, the command exited 1 with an unknown outcome, although the restore went on.

**Cause.** The client did not repeat the call, although a repetition only waits for the restore in progress.

**Fix.** The client repeats a data group's acceptance. A restore that is still incomplete after 20 s returns a code that ends the
repetitions.

**Test.** `TestAcceptanceOfARestoreIsRepeatedAtTheNextControlLeader`.

**Cost.** None.
