# A reverse move deleted the kept copy before its read-back

A simulation seed flagged this, and the oracle was loosened. A model-run review then reproduced it: with one destination node down, a reverse move fell back to a full copy
and was cancelled, and the source had no copy left.

**Cause.** The full copy replaced the kept store. A group near its log limit also released a kept store that a reverse move had changed.

**Fix.** The full copy gets a second store. The log limit releases a kept store only after the mover has recorded the read-back in the catalog. The oracle is strict again.
Using the kept store only after the read-back would also be safe, but every reversal in the first 13 hours of 2 TB would copy in full.

Two faults of an extended `keep_source_ms` were fixed with it. A `ReleaseSource` that was already in flight still applied; it now names the revision that it saw. And a model-run test
of repairs found that the destination's change index kept the old deadline; the mover now repeats `Activate` with the new one.

**Tests.** `TestFullCopyOfAReverseMoveLeavesTheKeptCopy`, `TestOnlyStoresOfAnotherOwnerCanBeAbandoned`, `TestReleaseIsRejectedAfterAnExtension`, `TestExtendedRetentionReachesTheDestination`.

**Cost.** A full reverse copy needs space for both copies. If no majority can apply the kept store's commands, the source group's log can reach its limit and refuse writes until the read-back ends.
