# An announced node prevented the handover of a source leader

Found by a model-run test of the store.

**Symptom.** One destination node was down, and its replacement was announced but had not started. A source leader without links to the
destination then kept its leadership, and the move waited for a majority that its followers could reach.

**Cause.** The probe counted every address of the destination, so two of three voters were two of four.

**Fix.** The leader and its followers count the voters that the newest answer lists, with one function. The probe returns the verdict instead of a count.

**Test.** `mover.TestOnlyVotersCountTowardsAReachableMajority`.

**Cost.** None.
