# A full repair deleted its store before it had fetched anything

**Found by** a model-run test of repairs.

**Symptom.** A returning follower deleted the only intact instance of a block, and then stalled at its peer's damaged one.

**Cause.** A restart of a repair removed the store as soon as one peer reported a usable copy. One exporter with another digest had the same effect.

**Fix.** The store is renamed to `ID.superseded`, and deleted once its replacement has a peer's digest and is flushed. After a mismatch the repair
tries another exporter, and starts over only if two differ or a majority had refuted its digest. Replacing the store range by range was rejected: that
does not work for one that cannot be opened, and a wrong exporter would destroy it.

My first version still deleted the old store first on a disk that could not hold both, while two peers knew of no damage. A model's review
objected that this is no proof: damage stays unknown for up to a week. The repair now waits for space. The old store also outlasts a
replacement that has a damaged table or a pending rescan.

At first the repair checked for space at every step. With separate processes, one that barely fitted took its own staged files for a lack of space,
and abandoned them again and again. The check now ends once the transfer has started.

| Option for a full disk | Why not |
| --- | --- |
| Delete after both peers have read all of their records | A scan of 2 TB and the copy that follows take a day, in which the old store protects nothing. |
| Delete each range once its replacement is durable | The digest is known only at the end, and a repair that starts over deletes those replacements. |

A host without `SupersedingStorage` cannot rename a store. Its repair first took the first option, and so still deleted the store before its
replacement existed. The library now does the renaming itself (`move/storage_slots.go`): the replacement is the host's store with another ID, and an
empty third store marks which of the two is superseded. Three IDs used in a cycle need no marker, but a crash while the replacement is emptied would
make the old store the current one, and the next attempt would delete it. Such a host now needs space for both stores, and no longer waits for two peers.

**Tests.** `TestFullRepairKeepsTheOldStoreUntilItHasFinished`, `TestRepairOnAFullDiskKeepsTheOldStore`, `TestStorageThatCannotRenameKeepsTheOldStoreDuringAFullRepair`,
`repair.TestCopyIsGivenUpOnlyOnSufficientEvidence`. [Another entry](bug-intact-block-in-unusable-copy.md) covers fetching from the old store.

**Cost.** A full repair needs disk space for both stores. Without it the group has one copy less until an operator frees space, or moves the
old store to another disk. With one usable peer, the repair also waits if that peer has another digest.
