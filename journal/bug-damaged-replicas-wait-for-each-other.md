# Replicas with different damaged blocks could not restore each other

**Found by** model-run tests of the store and of repairs.

**How it showed.** "No replica has the records from key ... on", for ever, although each block was intact in some replica.

| Case | Cause |
| --- | --- |
| Three blocks within a run of deleted keys | A chunk ended after its last live record, so each exporter started at the same key and failed at its own block. |
| Two adjacent blocks with sparse keys | The keys between the last record and the index separator needed the first block in one replica, and ran into the second in the other. |
| A block of level 0 in one replica, and a bottom block within its bounds in another | The upper block hides every key within its bounds, and a restore needed its table's whole range at once. |
| A key was deleted after the chunk's snapshot, and its old block is damaged. Found by the new property test. | Pebble's point read continues past a deletion. |

**Fix.**

1. A bulk scan ends one table at a failed read, takes the block's bounds from the table's index, and continues up to them
   (`partition/unreadable.go`). Probing with smaller upper bounds cannot do that, because Pebble loads the next block whatever the bound.
2. Within a damaged block, an exporter still supplies each key that a newer table has, and says where the damage ends. The restore writes
   those keys over its own damage. My first version replaced them one at a time, with a backoff between: a model-run test with two truncated
   tables measured one key per 10 s (`TestOneOverlayReplacesLostUpperTable`).
3. A restore replaces every piece that some copy can export, and skips the others.
4. For what is left, the replica computes its digest without its damaged blocks. If that equals the maintained digest, those blocks hold
   nothing current, and it exports as if they were empty (`partition/obsolete_damage.go`). My first design skipped whichever reads
   failed. That is unsound with transient errors, so the proof and later exports omit the same fixed set of blocks.

The change index cannot replace step 4: it is trimmed, and does not map a table to log indexes.

**Tests.** `TestDamagedBlocksAmongDeletedKeysAreRestored`, `TestAdjacentDamagedBlocksOfSparseKeysAreRestored` and
`TestRestoreFromOlderCopyKeepsDeletionOfDamagedRecord` failed before the fix. `TestOverlappingDamagedBlocksOfTwoLevelsAreRestored`.
`TestExportsBesideRandomDamageAreExact` and `TestReadsWithRandomErrorsFailOrAreExact` compare every chunk with a model.

**Cost.** Step 4 reads the whole store at 40 MiB/s at most, and only while no copy can export a key. Three new fields in the peer protocol.

Step 4 fails while any damaged block of the replica holds a current record, or two of them overlap. That left crosswise damage in two levels
unreadable, until [a later fix](bug-intact-block-in-unusable-copy.md).
