# A kept copy supplied no block after its nodes were replaced

Found by a model-run test of the store.

**Symptom.** Every source node was replaced after a cutover. A block that was damaged in every destination replica then stayed
unreadable.

**Cause.** The destination asked only the source's nodes at the time of the activation.

**Fix.** If none of those has the copy, it asks the control group for the source's present voters.

**Test.** `scenario.TestBlockIsRestoredFromASourceWhoseNodesWereReplaced`.

**Cost.** One call to the control group for each attempt to restore a range that no replica has.
