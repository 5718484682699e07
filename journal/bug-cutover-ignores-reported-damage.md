# A move committed although its destination had reported damage

Found by a model-run test of the store.

**Symptom.** Each destination replica lost the same table during a held move, and reported that. The cutover completed. After the loss of the source, those records were unreadable.

**Cause.** The cutover compared summaries, which a store maintains from its mutations, so damage does not change them. Only the timer of the abort read `has_damaged_table`.

**Fix.** A replica with known damage is neither current before the freeze, nor prepared at the commit. The move waits for the restores, asks for another leader if only the leader
is damaged, and aborts with the source intact if every replica's restores fail for a minute.

**Test.** `mover.TestCutoverNeedsALeaderAndAMajorityWithoutKnownDamage` failed before.

**Cost.** A cutover waits up to 10 s for a damaged minority. A move whose replicas all lack one block now aborts, where it could complete and then fetch that block from the source.
Damage that no replica has found at the commit is still left to the read-back.
