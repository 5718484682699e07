# A split lost its upper part in a host without `SupersedingStorage`

**Found by** a model-run tester, with a copy of the example host that could split. After every split the upper part opened
empty on all replicas, and never served.

**Cause.** Such a host gets two slots for each store (`move/storage_slots.go`), and the split code called the host with the
catalog's ID instead. `ListStores` includes a clone, so the library took the clone for an existing store, and marked its slot as
superseded. It then installed the clone into that slot, and opened the other one. `HasStore` also missed a store that a
repair had put into the second slot.

**Fix.** Every call of `SplittingStorage` goes through `getSplittingStorage`, which maps IDs to slots, and a slot counts as
occupied by `HasStore`. A host can install a clone only under the ID that it was created for, so the slot must be chosen
before it is known what the clone replaces:

| Slot of the clone | Result |
| --- | --- |
| The first | An empty store that was opened while the parent lagged has that slot. It or the clone would have to go, on every replica. |
| Whichever is free at that time | A repair can change the slots before the installation. |
| **The second** | It is taken only by an earlier clone or a completed repair, and the new clone is then deleted. |

`SupersededReader` had the same bypass, and is now used only with the host's own `SupersedingStorage`. Merges and
preparations pass open stores and no IDs, and were not affected.

**Tests.** `TestSplitWithoutSupersedingStorageSurvivesPowerLossAtEverySync` and
`TestCloneReplacesAnEmptyStoreWithoutSupersedingStorage`. `movetest.TestStorage` now has `SplitsKeepEveryRecord` and
`MergesKeepEveryRecord`.

**Limit.** An upper part that the earlier release has lost is not recovered. Its records are in the host's store with the split's ID.
