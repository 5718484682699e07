# A reverse move stalled after a restore of its source

Found by a model-run test of the store.

**Symptom.** A reverse move was cancelled, and its source was restored from earlier copies. The next `move reverse` stayed in
`catching_up`.

**Cause.** The kept copy's checkpoint was an index of the abandoned log, and every export waited for the source's store to reach
it.

**Fix.** If a kept copy's checkpoint stays past the source's last command for 5 s, the partition is copied in full. If writes pass
the checkpoint first, the comparison of digests has the same effect.

**Test.** `scenario.TestMoveIsReversedAlthoughItsKeptCopyHasAbandonedWrites`.

**Cost.** None for other moves.
