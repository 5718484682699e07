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

**Without a manifest.** A store that had lost both its manifest and the manifest's copy supplied nothing, because only the manifest orders ingested
tables, and says which parts of a table a restore has cut off. A candidate needs no such proof. The exporter now merges the table files by sequence
number and then by file number, and the receiver's digest refuses a wrong guess (`TestStoreWithoutAnyManifestSuppliesRecords`).

**Size.** The candidates were limited to 512 MiB, and a union, which was built in memory, to 64 MiB. A union is now built chunk by chunk, and the
candidates may take a quarter of the free disk space (`TestMergedChunksHoldTheNewestVersionOfEachKey`,
`TestCandidatesAreLimitedOnlyByTheFreeDiskSpace`). With separate processes, one of 600 MB with 15,040 damaged blocks had not ended after 400 s:
see [its fix](bug-many-damaged-blocks-stall-recovery.md).

**Limits.** One digest covers the whole store, so the proof is all or nothing. It fails if a candidate that it needs has an outdated record, or if
a block of the store is intact nowhere (`TestReconstructionIsRefusedBesideALostBlock`). Nothing is deleted then, and
`node export --superseded` prints the old records. The digest is one equation, and a lost block adds a second unknown to it. Subtracting the
old store's readable records from its own digest would supply that unknown, but only if it has its state, and no lost key was written since.
That needs a scan of the superseded store on a peer's request, and is not built. Accepting the candidate without a proof can return an overwritten value.

No fix exists for the general case with this format. Take an old copy, and one later write that the change index no longer lists. In one history it
changed a key of the block that the old copy has, and in the other a key of the lost block. The surviving blocks differ only in the digest, which
the lost block's unknown records can explain either way. The old block is current in the second history and wrong in the first. Telling them apart needs
a digest for each key range.
