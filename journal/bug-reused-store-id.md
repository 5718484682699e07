# A restart erased a partition with a reused ID

**Found by** a model-run test of the library.

**Symptom.** All 2,000 records were gone on every replica.

**Cause.** The replay deleted the earlier store with that ID while the new copy wrote to it.

**Fix.** A copy opens its store only after the removal of its ID has ended, and a removal that fails is repeated. A reused ID is then harmless, so the
catalog still accepts it; a refusal would change the replay of existing logs.

**Tests.** `TestReusedStoreIDWaitsForTheRemoval`.

**Cost.** Such a partition waits for the paced deletion.
