# Bug notes: repair of a replica

Each note describes the code of its time. Comments refer to a note by its heading.

## catch-up-stalls-leader

**A returning follower stalled its leader.**

**Found by** a model-run test of the consensus layer.

**Symptom.** With disk reads of 2 to 5 ms, a follower that had missed 100 MiB stopped its group for 24 to 30 s, with 17 to 67 elections.

**Cause.** One acknowledgement made the Raft loop read 16 MiB, in 512 reads, and it sent no heartbeat meanwhile. Each successor did the same.

**Fix.** `backlogReader` reads applied entries in the background, and gives raft an empty result until then, which `maybeSendAppend` accepts. Adjacent spans now share a read of up to
1 MiB. Committed entries that have left the cache before they are applied are still read in the loop, with up to 32 times fewer reads.

**Tests.** `TestFollowerBacklogIsReadOutsideTheRaftLoop`, `TestUncachedEntriesShareReads`. In one run of the original case, the longest write gap was 89 ms, with no election.

**Cost.** A leader holds up to four chunks of 4 MiB.

## delayed-snapshot-erases-store

**A delayed snapshot erased records.**

**Found by** a model-run test of the library.

**Symptom.** A follower lacked 35 of 200 records, and had the right digest.

**Cause.** `Restore` accepted a snapshot below the applied index, and deleted a newer store in the background. The replay wrote into that store
meanwhile.

**Fix.** `Restore` and `Apply` ignore what the catalog has applied already, and a new copy waits for the removal of its ID.

**Tests.** `TestDelayedSnapshotAndRepeatedEntriesAreIgnored`.

**Cost.** None.

## full-repair-deletes-first

**A full repair deleted its store before it had fetched anything.**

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
`repair.TestCopyIsGivenUpOnlyOnSufficientEvidence`. [Another entry](damage.md#intact-block-in-unusable-copy) covers fetching from the old store.

**Cost.** A full repair needs disk space for both stores. Without it the group has one copy less until an operator frees space, or moves the
old store to another disk. With one usable peer, the repair also waits if that peer has another digest.

## hot-keys-overflow-change-index

**Overwrites of a few keys forced a full re-send.**

**Found by** a model-run test at scale.

**How it showed.** A follower missed 320 MB of overwrites of 1,000 keys, and received 203 MB for 247 KB of changed records.

**Cause.** The change index lists writes, not keys, so it passed its limit and dropped the follower's index.

**Fix.** A trim reads the records that it removes from the newest to the oldest, and keeps the last entry of each key until a budget is
used. Each entry stays at its log index. One record for all of them would be smaller, but a receiver that changes exporters between two
batches would then miss keys.

Two earlier attempts merged the oldest records either wholly or not at all, and passed their tests but not the reproduction. An import's
batches exceeded the first one's limit, and the distinct keys of the initial load made the second give up.

**Tests.** `TestOverwritesOfFewKeysKeepTheChangeIndexFloor`, `TestLargeBatchesOfFewKeysKeepTheChangeIndexFloor` and
`TestOverwritesOfFewKeysDisplaceOnlyOlderChanges` each failed before. Three tests overflowed the index with repeated keys, and now use distinct ones.

**Cost.** A trim removes at most 32 MiB beyond the excess, and delays one batch of writes. With a limit of 128 MiB, on a busy machine,
that batch took 26 to 37 ms with distinct keys, and 116 to 125 ms with 1,000 repeated ones (three trims each).

**Limit.** The budget is a sixteenth of the index's limit, and at most 2 MiB. With more hot keys than that, the floor rises as before.

## idle-repair-blocks-truncation

**The repair of an idle partition blocked the truncation of the log.**

**Found by** a model-run test at scale.

**Symptom.** With one follower under repair and the other down, writes to another partition grew the log to 2.3 GB, and were then refused.

**Cause.** Truncation needed a live majority that held every store, also a store without a command in the log.

**Fix.** A lagging member counts as holding a store whose commands its log no longer has. That alone did not fix the case, because the end of the
import was still in the log. The node therefore also remembers the index through which a majority has held every store, and exempts an owned store
without a later command.

The rest stays open. For a partition that is written while one replica holds it, the log is the only second copy of those writes. A bounded log must
then either drop that copy or refuse writes, and it refuses. An incoming move is still aborted near the cap.

Exempting a written partition too was tried. In `TestWriteSurvivesTheLossOfItsPartitionsOnlyCurrentCopy`, the holder's disk is then destroyed and the absent node returns. With the exemption
the group had no leader 30 s later, and without it the write is read back. Keeping only that partition's commands in a side file would let the other partitions go on. It was not built,
because the returning node would need a third way to catch up, and the partition's own writes would still reach a bound.

**Tests.** `TestRepairBlocksTruncationOnlyWhileTheLogHasItsCommands`, `replica.TestIdleStoreThatAMajorityHeldBlocksNoTruncation`,
`TestKnownIssueWrittenPartitionWithOneCopyBlocksTruncation`. `TestGroupTakesWritesDuringAnOutageBesideALaggingReplica` asserted that an idle partition
keeps the log. It now writes to that partition during the outage, with the same assertions.

**Cost.** One field in the members' status.

## repair-before-run-crashes-host

**A repair before Run crashed a library host.**

Found by a model-run test of the example. No release had this bug.

### How it showed

`movingkv` panicked in 20 of 20 starts with a store that needed a repair.

### Cause

The check of a peer's history called `Group.GetLeadership`. A repair begins in `Restore`, which hashicorp/raft calls before its constructor returns.

### Fix

The check asks for the leader only during `Run`. Before that, it waits for the catalog.

### Test

`TestRepairCallBeforeRunDoesNotAskForTheLeader` in move.

### Cost

None measured.

## repair-ignores-paused-peer

**A short pause of one peer caused a full copy.**

**Found by** a model-run test of repairs.

**Symptom.** A follower that had missed 200 keys copied the whole partition.

**Cause.** The repair asked only the peers that answered at that moment whether they listed its changes.

**Fix.** It waits 20 s for a member that does not answer. The time that it has queued behind other repairs counts.

**Tests.** `repair.TestCopyIsGivenUpOnlyOnSufficientEvidence`.

**Cost.** Such a full copy starts 20 s later while a member is down.

## repair-starts-over

**A repair under writes to long keys started over for ever.**

**Found by** a model-run test at scale.

**Symptom.** A follower received 4 to 5 GB for a partition of 80 MB, and never finished.

**Cause.** Its peers' change index lasted 1 s, and a repair fetches changes every 5 s.

**Fix.** A store keeps the change index of a move, 4 GiB, for 30 s after each export for a repair. The same case then took 5 s and 94 MB, in one run.

**Tests.** `TestExporterOfARepairKeepsItsChangeIndex`.

**Cost.** Up to 4 GiB of disk on each exporter, for each store under repair.

## repair-under-heavy-overwrites

**A repair under heavy overwrites ended only with the load.**

Found by a model-run test of the store.

**Symptom.** Once, under about 55 MB/s of overwrites, a repair beside a damaged table lasted until the load stopped.

**Trials.** Three nodes and their client shared four cores of a busy machine, with a partition of 50 MB. One follower was killed,
and returned behind the log. With default settings its repair ended after 13 s at 44 MB/s, and with a damaged table after 36 s at
16 MB/s, one run each. With a log retention of 16 MiB, at 35 to 39 MB/s, two of three repairs had not ended after 70 s, and one of
those two had no damage. The third ended after 25 s, at an index that the log had dropped already, so another began.

**Result.** Damage is not necessary for it. A repair must overtake the writes, and end within the log's retention, which was under
half a second of writes there. It did not occur with the default retention. No code changed.

**Test.** In `simulation.TestKnownIssueRepairLastsAsLongAsWritesThatOutrunTheLogRetention`, a change batch takes 1 s and the log holds 0.4 s of
writes. The follower still lags after a minute and 32 repairs. With a log of 8 s it catches up.

**Why it is open.** A repair ends at its last batch's snapshot, and the replica's own log must still hold every later write. Keeping more of that log
only moves the threshold, because the log must stay bounded. Slowing the writes would let one follower throttle its group.

## reused-store-id

**A restart erased a partition with a reused ID.**

**Found by** a model-run test of the library.

**Symptom.** All 2,000 records were gone on every replica.

**Cause.** The replay deleted the earlier store with that ID while the new copy wrote to it.

**Fix.** A copy opens its store only after the removal of its ID has ended, and a removal that fails is repeated. A reused ID is then harmless, so the
catalog still accepts it; a refusal would change the replay of existing logs.

**Tests.** `TestReusedStoreIDWaitsForTheRemoval`.

**Cost.** Such a partition waits for the paced deletion.

## source-repairs-restart-paused-move

**Replacing the source's disks restarted a paused move.**

Found by a model-run test of the store.

**Symptom.** After each source disk was replaced in turn during a pause, the move sent all 101 MB again for one written key.

**Cause.** A repair empties its replica's change index, and the checkpoint of a paused move stayed before all three repairs.

**Fix.** A paused move sends changes while a source replica is under repair, or its change index starts after the checkpoint. The
checkpoint therefore passes each repair while the other replicas still list the older changes.

**Test.** `simulation.TestPausedMoveKeepsItsRangesWhileEachSourceReplicaIsRepaired`. The tests of the restart now also make the
destination unable to receive.

**Cost.** A paused move sends paced changes during a repair at its source.

**Remaining.** The copy still restarts if the destination cannot receive changes from the first repair to the last
(`simulation.TestKnownIssueSourceRepairsRestartAMoveWhoseDestinationCannotReceive`). A move also aborts if the change index overflows while the destination cannot
receive, or `--max-rate` is below the write rate (`simulation.TestKnownIssueOverflowOfTheChangeIndexAbortsAPausedMove`). Two fixes were built in the simulation, and neither was kept.

| Attempt | Result |
| --- | --- |
| An incremental repair keeps its change index, and lists each batch's keys at the batch's last index. | The first test passes, but `TestRandomFaults` finds a receiver that lacks a write (seed 15). The likely cause is an export that ends inside such a batch, after which another exporter continues past its keys. A replaced disk would still have no index. |
| After an overflow the copy restarts once, instead of aborting. | The second test passes, but all 60 chunks are copied anew, so nothing is resumed. A move that its writes outrun would be copied twice before it aborts. |

Copying only the ranges whose digests differ would serve the first case, but seldom the second: scattered writes that fill 4 GiB of index change nearly every range of 32 MiB. It also needs a
store that can give up a covered range during a move, and a repair that copies the change index needs a third kind of transfer. Both change the log's commands or the duties of a host, and were not built.

**One low disk.** A live replica with a low disk stopped all changes, although the same replica stopped nothing when it was down. It is now left behind (`simulation.TestMoveKeepsItsCopyWhileOneDiskIsLow`, which replaces the known
issue's test). The index's default limit is also an eighth of the partition where that exceeds 4 GiB, which had lasted 2.4 hours at 10,000 writes/s. An overflow without a receiving majority, or under `--max-rate`, still aborts.

Leaving it behind was not enough. The replica still applied each committed chunk, and fetched the missing file from a peer within its margin, which had been safe while the move paused. In a move of 200 MiB,
180 MiB of free space fell to 14 MiB, below the floor for log appends. The simulator models no such use of space. A fetch now needs the margin of a repair, unless no peer has applied the file for 10 s, and the free space
then stayed at 181 MiB. A replica of the previous release still fetches, so the move pauses for it (`StoreReport.keeps_disk_margin`). On a disk whose margin is over 512 MiB, fetches and repairs can use all but 512 MiB of it.

## store-from-another-history

**A store from an abandoned history was served.**

**Found by** model-run tests of the consensus layer and of the operator's procedures.

**Symptom.** After an accepted restore, a returning node was `current`, and as leader returned discarded values. A store that had been copied later
than its log dropped new writes as applied already.

**Cause.** A store's position was an index alone, and a restored group uses indexes again.

**Fix.** The catalog keeps the first index of each of its last 4,096 terms, and a store records a term before it gets any data from it. A copy
compares the two once, before it uses its store. A store that is ahead of the catalog waits. One from another history, or one that is still ahead of a
current catalog, is copied again in full.

The term is stored by a mutation of its own, once per term. Passing it with each command would have changed every host's `Store`, and would have
missed the chunks that an ingest adds before it sets the applied index. Treating every store that is ahead of the snapshot as divergent would not do,
since each restart has one. A store of an earlier release has no term until its next command, and is checked by its index.

**Tests.** `TestStoreFromAnotherHistoryIsNotServed`, `TestStoreAheadOfTheLogWaitsForIt`, `TestStoreAheadOfACurrentCatalogIsRepaired`,
`TestStoreWithoutTermIsNotServedPastItsLastCommand`.

**Cost.** Catalog format 3. A store exports nothing until the log's replay has reached it. If every replica's store is ahead of its log, the partition
is not served.

## store-without-term-trusted

**A store without a term was trusted under a new log.**

**Found by** a model's review of the code. It was reproduced in a test of one replica, not with separate processes.

**How it showed.** A store of an earlier release, from an abandoned history, served without any comparison after its node had joined again, if its
applied index was exactly the current one. Only the periodic comparison of digests would have found it.

**Cause.** Such a store has no term, so only its index is checked. Any other index leads to a repair, which ends at a peer's digest.

**Fix.** After a peer's snapshot that does not continue the node's own catalog, each store without a term begins that repair. Doing so at every
start was rejected: after an upgrade no replica has a term, so each would wait for the others.

**Test.** `TestStoreWithoutTermIsComparedAfterItsLogWasDiscarded` failed before.

**Cost.** One empty repair for each partition that has not been written since the upgrade. A crash between the snapshot and the start of that repair
still leaves the store to the periodic comparison.

## uncommitted-entries-in-store

**Uncommitted entries stayed in a store.**

**Found by** a model-run test of the library.

**Symptom.** A node returned a value that was never committed, after kills alone.

**Cause.** The host's Raft library applied a deposed leader's entries and then a snapshot, which it expects to replace all state. The store kept those
entries.

**Fix.** `Restore` looks its last applied entry up in the snapshot's table of terms. Unless it is there, each copy forgets its queue and [checks its
store](repair.md#store-from-another-history) again.

**Tests.** `TestStoreFromAnotherHistoryIsNotServed`.

**Cost.** A host that sets no `Entry.Term` reopens its stores at each snapshot that it installs.
