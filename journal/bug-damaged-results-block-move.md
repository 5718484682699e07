# Write results that were damaged in every replica blocked a move

**Found by** a model's review of the design, and reproduced by a model-run test of repairs.

**How it showed.** Every record was intact, but the partition's move never ended, and each replica kept reporting a damaged table.

**Cause.** A change batch carries the write results, and a repair can only fetch them from a peer. Only later writes evicted them.

**Fix.** A leader whose peers all answer, and cannot export the results either, proposes their eviction, as a new field of `VerifyPartition`. Older write IDs are then
stale, so none applies twice. Each replica rewrites its metadata without the damaged table, and checks by their count that it has the rest.

**Tests.** `scenario.TestPartitionMovesAfterEveryReplicaLostWriteResults` hung before. `partition.TestEvictionReplacesDamagedResults`.

**Cost.** A write that is repeated across the eviction has an unknown outcome.

**Results that some copy still has.** That fix also evicted results whose blocks were each intact in some replica, and a kept copy, which takes no
log entries, stayed damaged. A replica now first collects its results piece by piece: from itself, its peers, the source of its move, or the group
that its partition has moved to. The checksums in its state verify them (`TestResultsAreRestoredFromReplicasWithDifferentDamage`,
`scenario.TestKeptCopyRestoresItsWriteResultsFromTheOwner`, which was expected to fail before). It costs at most about 8 MiB for each attempt.

**Still open.** A write that needs a result which no copy has, and precedes the eviction in the log, stops its partition
(a leader [refuses it](write-input-check.md) unless the damage follows its commit). No answer is safe. In one history the write is a repetition, whose first result is in
the lost block. In another it is new, and was applied from the cache and acknowledged before every replica restarted. The surviving blocks are the same,
apart from a checksum. Applying the write applies it twice in the first; calling it stale loses it in the second. So an agreement of all replicas to skip it,
which I had designed, was dropped.

A kept copy stays damaged if its owner has evicted the results too. Its records
stay readable. Emptying its table locally would make the replicas of a reverse move differ; that needs a new log command, which is not built.
