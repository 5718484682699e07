# A write position crashed the destination of a move

**Found by** a model-run test of the library.

**Symptom.** Every destination node panicked at each start.

**Cause.** `MergeResults` used the nil `ResultStorage` of a host that keeps no write results. A write with an ID would have done the same.

**Fix.** Without a storage, nothing is evicted and a write's ID is ignored.

**Tests.** `storemachine.TestHostWithoutResultStorageAppliesPositionsAndIDs`.

**Cost.** None.
