# Write results that were damaged in every replica blocked a move

**Found by** a model's review of the design, and reproduced by a model-run test of repairs.

**How it showed.** Every record was intact, but the partition's move never ended, and each replica kept reporting a damaged table.

**Cause.** A change batch carries the write results, and a repair can only fetch them from a peer. Only later writes evicted them.

**Fix.** A leader whose peers all answer, and cannot export the results either, proposes their eviction, as a new field of `VerifyPartition`. Older write IDs are then
stale, so none applies twice. Each replica rewrites its metadata without the damaged table, and checks by their count that it has the rest.

**Tests.** `scenario.TestPartitionMovesAfterEveryReplicaLostWriteResults` hung before. `partition.TestEvictionReplacesDamagedResults`.

**Cost.** A write that is repeated across the eviction has an unknown outcome.

**Still open.** A write that needs those results, and precedes the eviction in the log, stops its partition
(`TestKnownIssueWriteThatNeedsDamagedResultsStopsItsStore`). Declaring it stale afterwards is unsafe: a replica whose read error was
transient may already have applied it.

A kept copy takes no log entries, so its results cannot be evicted. A model-run test saw such a copy stay damaged once.
`scenario.TestKnownIssueKeptCopyCannotEvictDamagedWriteResults` shows it. Without the test's restart, a replica repaired its copy from a peer, presumably from that peer's cache.
