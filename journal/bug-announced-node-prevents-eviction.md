# An announced node prevented the eviction of lost write results

Found by a model-run review.

**Symptom.** With a block of write results damaged in every replica, and a replacement that was announced but not running, the table stayed damaged.

**Cause.** The leader evicts the results only if every peer answers that it cannot export them. It counted the announced node, which has no store.

**Fix.** It skips members that have not joined. A member that is down still prevents the eviction, because it may have the results.

**Test.** `scenario.TestAnnouncedNodeDoesNotPreventTheEvictionOfLostWriteResults` failed before.

**Cost.** None.
