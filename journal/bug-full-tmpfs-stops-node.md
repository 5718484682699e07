# A full tmpfs keeps a node from starting

Found by a model-run test of the store.

**Symptom.** With no space in its runtime directory, a node exited at its start.

**Cause.** Creating the empty sync marker needs no space. Its first write does, and that failure counts as one of the log.

**Fix.** The marker is written when it is opened. If that fails, the node runs without one, as it does without a tmpfs.

**Test.** `TestOpenFailsIfTheMarkerCannotBeWritten`.

**Cost.** None.
