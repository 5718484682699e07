# A short pause of one peer caused a full copy

**Found by** a model-run test of repairs.

**Symptom.** A follower that had missed 200 keys copied the whole partition.

**Cause.** The repair asked only the peers that answered at that moment whether they listed its changes.

**Fix.** It waits 20 s for a member that does not answer. The time that it has queued behind other repairs counts.

**Tests.** `repair.TestCopyIsGivenUpOnlyOnSufficientEvidence`.

**Cost.** Such a full copy starts 20 s later while a member is down.
