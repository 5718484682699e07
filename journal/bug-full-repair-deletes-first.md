# A full repair deleted its store before it had fetched anything

**Found by** a model-run test of repairs.

**Symptom.** A returning follower deleted the only intact instance of a block, and then stalled at its peer's damaged one.

**Cause.** A restart of a repair removed the store as soon as one peer reported a usable copy. One exporter with another digest had the same effect.

**Fix.** The store is renamed to `ID.superseded`, and deleted once its replacement has a peer's digest and is flushed. After a mismatch the repair
tries another exporter, and starts over only if two differ or a majority had refuted its digest. Replacing the store range by range was rejected: that
does not work for one that cannot be opened, and a wrong exporter would destroy it.

If the disk or the host's `Storage` cannot hold both, the old store is deleted first, but only while two peers have usable copies without known
damage. Unknown damage to the same block of both would then lose it. A record that survives only in the superseded store is not served, since that
store is behind the log.

**Tests.** `TestFullRepairKeepsTheOldStoreUntilItHasFinished`, `repair.TestCopyIsGivenUpOnlyOnSufficientEvidence`.

**Cost.** A full repair uses disk space for both stores. With one usable peer, it waits if it lacks that space or if that peer has another digest.

**Still open.** No replica fetches from a superseded store. A block that is intact only there stays unreadable, and the repair that needs it does not
finish (`scenario.TestKnownIssueBlockIntactOnlyInASupersededStoreIsNotFetched`). An operator can read it with `node export --superseded`. A fix must
prove, by a rescan against the digest, that no later write has changed the range.
