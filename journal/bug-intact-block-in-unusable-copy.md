# An intact block was of no use if its replica could not prove it current

**Found by** model-run tests of repairs and of file damage.

**How it showed.** A record stayed unreadable, with "no replica has the records", although its block was intact on a running node:

- in the old store that a full repair had superseded, which is behind the log;
- in a store whose state block was damaged;
- below a damaged block of an upper level, in a replica that had other damage too.

**Cause.** A restore accepted a chunk only from a copy that was exact at a known log index. The change index then brings the chunk up to date.
None of these copies has such an index, or one within the change index.

**Fix.** The receiver proves the records instead (`partition/reconstruct.go`). For each range that no copy can export, it fetches candidates
from every member's current and superseded store, with damaged blocks taken as empty. Its own values replace all keys that it can read. The digest
is a sum, so one scan of its other records shows which combination of candidates matches. Only that combination is applied, as ordinary restores.
A superseded store is opened read-only, without its state.

My first version took each range from one copy. With up to 60% of the blocks damaged in two of three running replicas, 5 of 9 runs stayed
unreadable, because adjacent blocks were intact in different copies. The union of a range's candidates is now one more candidate, and 8 of 8 runs,
those five included, recovered within 16 s (`TestAdjacentBlocksAreReconstructedFromDifferentCopies`).

| Option | Why not |
| --- | --- |
| Apply a candidate, and let the rescan judge it | A wrong candidate would be served, and would condemn the store. |
| Keep the change index until every replica has caught up | It has no bound, and does not help the other two cases. |
| Apply the result as of the end of the scan | A key can be written during the scan. The restores carry the index of the scan's snapshot instead. |

**Tests.** `scenario.TestBlockIntactOnlyInASupersededStoreIsFetched` and `TestCrosswiseDamageInTwoLevelsIsReconstructed` were expected to fail before.
`TestSupersededStoreWithDamagedStateSuppliesRecords`, `TestOutdatedCandidateIsRefused`, `TestReconstructionOfRandomDamageFailsOrIsExact`.
With separate processes, the record became readable in one run of each of the three cases.

**Cost.** A second scan of the store at 40 MiB/s at most, only while no copy can export a key. Two new fields in the peer protocol.

**Limits.** One digest covers the whole store, so the proof is all or nothing. It fails if a block of the store is intact nowhere, above 512 MiB
of candidates, or if a union is needed and has over 64 MiB or an outdated record. Nothing is deleted then. A store that has lost both its
manifest and the manifest's copy supplies nothing: only the manifest orders ingested tables, and says which parts of a table a restore has cut off.
