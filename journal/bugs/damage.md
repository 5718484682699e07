# Bug notes: damaged blocks and wrong replicas

Each note describes the code of its time. Comments refer to a note by its heading.

## cutover-ignores-reported-damage

**A move committed although its destination had reported damage.**

Found by a model-run test of the store.

**Symptom.** Each destination replica lost the same table during a held move, and reported that. The cutover completed. After the loss of the source, those records were unreadable.

**Cause.** The cutover compared summaries, which a store maintains from its mutations, so damage does not change them. Only the timer of the abort read `has_damaged_table`.

**Fix.** A replica with known damage is neither current before the freeze, nor prepared at the commit. The move waits for the restores, asks for another leader if only the leader
is damaged, and aborts with the source intact if every replica's restores fail for a minute.

**Test.** `mover.TestCutoverNeedsALeaderAndAMajorityWithoutKnownDamage` failed before.

**Cost.** A cutover waits up to 10 s for a damaged minority. A move whose replicas all lack one block now aborts, where it could complete and then fetch that block from the source.
Damage that no replica has found at the commit is still left to the read-back.

## damaged-read-starts-no-repair

**A read that met damage started no repair.**

**Found by** a model-run test of the library.

**Symptom.** One key and all scans stayed unavailable, and the node kept leading.

**Cause.** `ErrDamaged` from a read only woke the copy, which then asked `Store.IsDamaged`.

**Fix.** The copy records that error itself, from a read, an export or a scan, and reports no state from then on.

**Tests.** `TestReadThatFindsDamageStartsRepair`.

**Cost.** None.

## damaged-replicas-wait-for-each-other

**Replicas with different damaged blocks could not restore each other.**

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
unreadable, until [a later fix](damage.md#intact-block-in-unusable-copy).

## damaged-results-block-move

**Write results that were damaged in every replica blocked a move.**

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
(a leader [refuses it](../write-input-check.md) unless the damage follows its commit). No answer is safe. In one history the write is a repetition, whose first result is in
the lost block. In another it is new, and was applied from the cache and acknowledged before every replica restarted. The surviving blocks are the same,
apart from a checksum. Applying the write applies it twice in the first; calling it stale loses it in the second. So an agreement of all replicas to skip it,
which I had designed, was dropped.

A kept copy stays damaged if its owner has evicted the results too. Its records
stay readable. Emptying its table locally would make the replicas of a reverse move differ; that needs a new log command, which is not built.

## damaged-store-does-not-open

**One damaged file cost the whole store at the next start.**

**Found by** model-run tests of the store and of repairs. The first and last rows were known from the design.

| Fault | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| A table is missing or truncated | The store was deleted, with the only intact copy of a block that its peers needed. | Pebble's consistency check fails the open. | The store opens without the check, and restores that table's range. |
| A flipped bit in the manifest | The start deleted intact tables, without an error. | Pebble takes the record for a torn write, and removes the tables that the earlier version does not list. | Those files stay until the store is current and has no damage. Scrub passes beyond the store's index are forgotten. |
| The manifest's marker file is missing | The same. Found while testing the previous row. | Pebble creates a new database. | A directory with tables is never created again. |
| A flipped bit in `OPTIONS-*` | The open was retried for ever. | The file has no checksum, and the error was not on a list. | The file is removed before each open. |
| Any other failure to read the manifest | The same, or a full copy after one transient error | The list | A read-only open tries again. Its failure is damage, unless it is a lack of resources or permissions. |
| A repair's change meets a damaged block | The store was replaced as a whole. | The summary needs each previous record. | The repair continues without them, adopts its peer's summary, and requests a rescan. The range is restored afterwards. |

**Rejected.** Telling a torn manifest from a damaged one by its content: damage to the last record, or zeroed sectors at the end, look
exactly like a torn write, and calling a torn write damage would condemn every replica after a power loss. `DB.SSTables` cannot list the
missing tables, because it fails on them; their numbers come from the text of the open's error.

**Tests.** All failed before the fix: `TestStoreOpensWithDamagedTableOfRecords`, `TestOpenWithDamagedManifestDeletesNoTable`,
`TestStoreOpensWithDamagedOptionsFile`, `TestOpenRepeatsFailedReadOfManifest`, `TestRepairThatMeetsDamageKeepsTheStore`.

**Cost.** The partial tables that a crash leaves occupy the disk until the store has caught up.

**A regression.** My first version left a truncated table to the first read of its footer. A model-run test then replaced a table with a
valid one of another size, which the store served. Every table that fails Pebble's check is now unreadable until it is restored
(`TestTableOfAnotherSizeIsNeverRead`).

**The manifest's copy.** Keeping the tables did not make them readable. Each write to the manifest now also goes to an unsynced
`manifest-copy-*` file, which replaces a damaged manifest at the open (`TestDamagedManifestIsReplacedByItsCopy`). That costs one more
write for each of its records, and one more reading of the manifest at a start. The scrub reads neither file, so damage to both
between two starts is not noticed in time.

**Marker files and the state.** Pebble's two marker files hold nothing that cannot be derived, so the open creates missing ones again
(`TestStoreOpensWithoutItsMarkerFiles`). A store whose state block is damaged is still copied in full, but its peers can
[fetch from it](damage.md#intact-block-in-unusable-copy). A copy of the state in a separate file was rejected, because it cannot be written
atomically with a flush. A second state key in a table of its own would cost a file and a sync in every flush.

## digests-miss-wrong-replica

**The digest comparison missed wrong replicas.**

**Found by** a model's review of the failures that other tests had found.

**Symptom.** Replicas that lacked acknowledged writes or thousands of records stayed `current`.

**Cause.** Samples were compared only at equal store indexes, which a replica that missed the last write lacks. The digest is maintained from writes,
so lost records left it correct. A restart forgot a dispute or a failed verification.

**Fix.** Samples of one `SampleDigests` entry are compared. The digest is recomputed from the records after a range restore, and on the exporters of a
move or full repair that ended with another digest. Disputes and failed scans are in the store's state. No full copy is made while two peers dispute
each other, since it would give either a majority.

**With the fixes reverted.** A scratch build sent vote requests before their sync, and used Pebble's public excise and `IngestSplit`. One run of
each case, with separate processes:

| Case | Result |
| --- | --- |
| A restore drops the records of a second damaged table | The rescan found each of three replicas within 0.9 s. Every record was readable at the end. |
| The same after transient read errors | Found within 0.1 s |
| A double election leaves a follower without acknowledged writes | The comparison found both of its stores. One repair never ended, because the catalog was wrong too. |
| A double election leaves a follower without a move's commit | **Not found.** After 20 s the follower was `current`, and as leader it answered for the moved partition. |

In the last case the peers no longer owned the store, so they had no sample of it. Each sample now includes a digest of the owned stores and their
last indexes. A replica that differs from one peer serves nothing until a majority confirms it, and one that differs from a majority is fenced.
Both double elections then ended with the wrong node fenced (`TestReplicaThatAloneOwnsAPartitionIsFoundByItsDigest`). Hashing the whole catalog
was rejected, because correct replicas have different tables of terms. The node does not rejoin by itself: it may have acknowledged writes.

A restored copy [answers no client until its rescan ends](damage.md#restored-copy-answers-unverified).

Two limits have no fix. A wrong leader answers until the next comparison. Its state can be one that another valid log would have produced, so no
local check can tell; every read and write would have to wait for the digest of a second store. A shorter interval narrows that window, and cannot close it. And of two
copies that differ while the third is down, each can be consistent with itself and with the log that remains, so nothing shows which is right. Neither
serves. The same two disks result whether the first or the second applied a truncated entry wrongly, so any rule that serves one is wrong in one of those histories.

One case has a proof. If a majority has confirmed one of the two digests at the same store index, that copy serves, and the other is repaired from it
(`TestDigestThatAMajorityConfirmedDecidesADisputeDuringAnOutage`, `TestConfirmationDecidesADisputeOnlyUntilTheStoreChanges`). The next write or restart ends a confirmation.

**Tests.** `TestReplicaThatMissedTheLastWriteIsFoundByItsDigest`, `TestRestoreThatLosesRecordsIsFoundByTheRescan`,
`TestRescanFindsWrongRecordsDurably`, `TestDisputeSurvivesARestartWhileThePartitionIsOwned`, `TestPeerCanRequestARescan`,
`TestKnownIssueCorrectCopyIsUnavailableBesideAWrongOneAndAnOutage`. The [record check](../record-check.md) came later.

**Cost.** A rescan reads the whole store at the pacing rate, and a restart begins it again. A move's source keeps its copy meanwhile. A dispute whose
third replica is lost needs an operator.

## excise-drops-records

**Cutting a table dropped intact records.**

**Found by** two model-run tests: a history checker with random bit flips, and a test of repairs.

**How it showed.** A replica with two damaged blocks restored one range, and kept 1 of 5,000 records with the right digest. Read errors
of under a second did the same. One flipped bit during a move left a replica without 12 of 90 records, and the source was then deleted.

**Cause.** Pebble 2.1.7 cuts a table in `IngestAndExcise`, and in `Ingest` if `IngestSplit` is on. It seeks for the bounds of each
remainder and never checks the iterator's error (`determineLeftTableBounds`, `determineRightTableBounds`). A failed read therefore looks
like an empty remainder, which it drops. There is no newer version.

**Fix.** `IngestSplit` is off. A restore calls Pebble's private `DB.ingest` with `looseExciseBounds`, which takes the edges of the span as
the bounds and reads nothing (`partition/excise.go`).

| Option | Why not |
| --- | --- |
| A patched Pebble | `go install` refuses a `replace` directive, and a copy has 116,000 lines. |
| Verify the edge tables first | A prototype passed the reproduction, but a read can first fail during the excise. |
| Make the swallowed error fail the excise | A damaged or missing table could then never be cut, so one that spans 2 TB would need a single replacement of 2 TB. |
| Ingest a range deletion instead | The damaged table stays until a compaction reads it, which fails. |

Pebble refuses a loose remainder that begins at its own last key. A span that would end there takes that key in too (`findExciseEnd`).

**Tests.** `TestRestoreKeepsRecordsBesideDamagedEdgeBlock`, `TestRestoreKeepsRecordsIfReadsFailDuringTheExcise` and
`TestIngestKeepsRecordsBesideDamagedBlock` lost records before the fix. `TestRandomRestoresChangeNoRecord` covers loose bounds.

**Cost.** The call uses `go:linkname` and a copy of one struct's layout; `TestExciseMatchesPebbleVersion` stops an unchecked upgrade.
Pebble guesses the size of a cut table, which affects only compaction scores and chunk boundaries. A chunk that falls within a compacted
table now lands one level higher and is rewritten once more; a default move [shows no cost](../cost-of-safety-fixes.md). No format changes.

## fenced-node-waits-for-lagging-peers

**A fenced node could not rejoin while its peers waited for its block.**

Found by a model-run test of the store.

**Symptom.** One node came back from a backup, or with a damaged log. Its peers lagged, because they lacked a block that only its store had intact.
It stayed fenced, and the block or the whole partition stayed unreadable, in four runs of four.

**Cause.** Every change of the voters needed a majority with current stores. A join begins by retiring the old replica ID, and a fenced node exports nothing.
The same condition kept an empty disk from starting its copy while a peer was in repair.

**Fix.** Only a removal takes stores out of the group, so only it needs current stores. A retirement and a promotion need a majority that follows the log.
The retired ID could not vote any more, because its node had already reported another. The simulation follows the same rule.

**A regression.** A model-run test of this fix started the node with the only store once with an empty directory. That retired its replica, so its own disk could no longer
replay the log, and the partition stayed unreadable. A check on the joining node missed the case in which it starts before its peers. The request now lists the node's
stores, and the leader retires no replica while a store is current on no member and is not in that list.

**Tests.** `scenario.TestOldDiskRejoinsWhileItsPeersWaitForItsBlock` and `TestEmptyDirectoryDoesNotRetireTheReplicaWithTheOnlyStore`.

**Cost.** As before, an empty disk cannot join while a partition is lost on both other nodes, until that partition is dropped.

## intact-block-in-unusable-copy

**An intact block was of no use if its replica could not prove it current.**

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
see [its fix](damage.md#many-damaged-blocks-stall-recovery).

**Limits.** One digest covers the whole store, so the proof is all or nothing. It fails if a candidate that it needs has an outdated record, or if
a block of the store is intact nowhere (`TestReconstructionIsRefusedBesideALostBlock`). Nothing is deleted then, and
`node export --superseded` prints the old records. The digest is one equation, and a lost block adds a second unknown to it. Subtracting the
old store's readable records from its own digest would supply that unknown, but only if it has its state, and no lost key was written since.
That needs a scan of the superseded store on a peer's request, and is not built. Accepting the candidate without a proof can return an overwritten value.

No fix exists for the general case with this format. Take an old copy, and one later write that the change index no longer lists. In one history it
changed a key of the block that the old copy has, and in the other a key of the lost block. The surviving blocks differ only in the digest, which
the lost block's unknown records can explain either way. The old block is current in the second history and wrong in the first. Telling them apart needs
a digest for each key range.

## many-damaged-blocks-stall-recovery

**The recovery of thousands of damaged blocks did not end.**

Found by a model-run test of the store.

**Symptom.** Two replicas had 15,000 damaged blocks, which only the superseded store of the third had intact. The records were
still unreadable after 400 s, with 81% of the CPU time in `omitsTable`.

**Causes and fixes.** That function was only the first of several costs that grew with the square or the cube of the damage.

| Cause | Fix |
| --- | --- |
| Each scan searched the list of all damaged blocks for every table that it opened. | A sorted set for each table (`blockSet`) |
| `keyrange.Add` was quadratic, and was called once for each block. | It sorts and merges, and is called once. |
| A scan that began in a damaged block failed again in every later table of a damaged run. | It skips known damaged tables beyond its limit. |
| After each restored piece, the search for the next began at the first key, with about seven calls for each unreadable block. | It continues after the piece. |
| An export passed one damaged block. | It passes up to 256. |
| A reconstruction that a restore had interrupted waited four times its duration. | It begins again at the next request. |

One run each, with separate processes on four cores of a busy machine, and 255 MB of records of 17 KB, all damaged:

| Fixes | Readable after |
| --- | --- |
| The first | Not after 400 s |
| The first three | Not after 400 s |
| The first four | 388 s |
| All | 128 s |

**Tests.** `TestReconstructionWorkPerBlockIsBounded` failed before. `TestOneExportPassesConsecutiveDamagedBlocks`.

**Cost.** An export that begins in a run of damaged blocks reads up to 256 of them before it answers.

## missing-store-directory

**A store whose directory disappeared was never repaired.**

**Found by** a model-run test of file damage.

**Symptom.** After `stores/ID` was renamed or removed under a running node, every flush failed with `ENOENT`, and `status` showed the replica as
`current`. It answered correctly from its open files, but the group had one durable copy fewer than it reported.

**Cause.** Flushes, the scrub and the restore of a key range all create files in that directory, and each retried its error without end.

**Fix.** When one of them gets `ENOENT`, the store lists its parent directory, and counts as damaged if its own is not there. A full repair follows.
If the parent is missing too, the store keeps retrying: its files may return, and a repair could create no replacement.

**Failed attempt.** A check after Pebble's background errors alone passed the original case, but not a run on separate processes in which no flush was due.

**Tests.** `TestStoreIsDamagedIfOnlyItsOwnDirectoryIsMissing` and `TestMissingDirectoryIsFoundWithoutAFlush` failed before the fix. The original
case, and a stricter one that deletes the leader's directory, each passed in 3 of 3 runs. `TestFollowerThatCannotFlushBoundsItsLogAndIsRepaired` and
`TestLeaderInWriteStallHandsOverAndExitsOnOneSignal` used this bug to make flushes fail. They now leave a dangling link in the directory's place, which
gives the same error and starts no repair.

**Cost and limit.** A directory that is renamed and then renamed back can cause a full copy. An idle store notices only at its next scrub.

## older-copies-restore-nothing

**An older copy with the only intact block was not used.**

**Found by** a model-run test of the store.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A write to a damaged block stopped two replicas. The third returned intact behind the truncated log, and the partition stayed down. | Its repair waited for a peer that had applied the write. The peers asked only usable copies. | A copy exports to range restores until its repair first changes it. Afterwards it supplies [candidates](damage.md#intact-block-in-unusable-copy). |
| After a cancelled reverse move, the source's copy restored nothing. | It no longer had the committed digest. | It supplies candidates, which the receiver's digest proves. |
| The same after a repair of each destination replica | Their change indexes no longer reached back to the cutover. | The same. A restore whose older chunk fails to apply continues without it. |

Mapping a kept copy's checkpoint to an index of the destination would spare the scan, but covers only the second case.

**Tests.** `TestReplicaThatAwaitsARepairSuppliesTheBlockThatStopsItsPeers` and `TestKeptCopyRestoresABlockAfterACancelledReverseMove`, in `scenario`.
All three original cases passed in one run each.

**Cost.** The last two cases need two scans of the store before the block is readable.

## read-back-never-ends

**Compactions could keep a read-back from ending.**

Found by reading, after a model-run test of a 20 GB move had seen slow verifications. It was not reproduced on real processes.

**Symptom.** A scrub pass, or the read-back that a move's source waits for, read one table again and again.

**Cause.** A pass lists its tables again when a compaction has deleted the next one. The new list starts with the table that ends
at the cursor. If reading that, at the paced rate, took longer than the next table lived, the pass never got further.

**Fix.** The second new list at one cursor starts after the cursor.

**Test.** `partition.TestScrubEndsWhileCompactionsReplaceItsNextTable` failed before.

**Cost.** A pass can skip a replacement that ends exactly at its cursor, as it already skipped those that end before it.

**The slow verifications** have another cause. `partition verify` scans one snapshot and one list of files, so it always ends, but both
are paced. The 20 logical GB took 6 to 7 minutes on an overloaded machine.

## removal-takes-only-intact-block

**`node remove` could remove the only intact copy of a block.**

Found by a model-run review, and then reproduced on real processes.

**Symptom.** Two nodes reported the same damaged table while the third was down. `node remove` of the third succeeded, and the manual then says to delete its data directory.

**Cause.** A removal needed a majority of current voters, and a replica with a damaged table is current until a write needs that table.

**Fix.** One of the remaining current voters must also know of no damaged table. Damage that no scrub or read has found yet cannot be counted.
The command did not show the refusal's reason: the control group retried for as long as the command waits, and in both callers a follower's redirect then replaced the error.
It now retries for half of that time and reports each node's error, and the client keeps that report. The tests still missed the reason in 3 of 32 runs. In the one
whose message was kept, an attempt had returned a bare timeout; I infer that gRPC noticed the deadline before the context did, which the caller now allows for.

A model-run test of this fix removed a learner that had rejoined with the only store. The rule now covers every member that has joined.

**Tests.** `scenario.TestNodeWithTheOnlyIntactBlockIsNotRemoved` and `TestLearnerWithTheOnlyStoreIsNotRemoved`.

**Cost.** While a block is lost in every replica, no member can be removed until its partition is dropped.

## replaced-source-supplies-no-block

**A kept copy supplied no block after its nodes were replaced.**

Found by a model-run test of the store.

**Symptom.** Every source node was replaced after a cutover. A block that was damaged in every destination replica then stayed
unreadable.

**Cause.** The destination asked only the source's nodes at the time of the activation.

**Fix.** If none of those has the copy, it asks the control group for the source's present voters.

**Test.** `scenario.TestBlockIsRestoredFromASourceWhoseNodesWereReplaced`.

**Cost.** One call to the control group for each attempt to restore a range that no replica has.

## restored-copy-answers-unverified

**A restored copy answered before its rescan had ended.**

Found by a model-run test of the store.

**Symptom.** A restore that loses records leaves the maintained digest correct, so only the rescan finds it. Until then the copy
reported those keys as absent.

**Cause.** The first fix withheld answers only while a peer had a verified copy. Damage in all replicas, which is where restores
had lost records, leaves no such peer. Refusing in every case had been rejected, because no rescan can end while one block is lost
everywhere.

**Fix.** A copy that awaits a rescan always refuses reads and withholds write results. It still counts as durable, and a cutover
waits for the destination leader's rescan. If damage remains, the rescan reads the other records and subtracts them from the
digest. The result describes the unreadable records, and writes to other keys do not change it, so replicas compare it without a
common log index. A copy serves if a majority lacks exactly the same records, and no peer that answers lacks fewer. Up to four
rescans run at once, so a small partition does not wait for a large one. Two races are closed too: a read checked for a pending
rescan only after the copy could have stopped serving, and records written over damage were visible just before the state that
requests the rescan.

**A regression.** The only usable copy of a group restored the records around its damaged block from itself. No peer could confirm that, or finish
its repair, so the partition stayed unavailable. A copy that serves now skips a restore from itself while no peer is usable
(`scenario.TestOnlyUsableCopyServesTheRecordsBesideItsDamagedBlock`). One that has had a restore, lacks a block and has lost its peers still waits.
`node export` reads it.

A second one: with the same block damaged in every running destination replica, the cutover waited for a rescan that needed the source's block,
which is fetched only after the cutover. A move now aborts once no destination replica has been intact for a minute
(`mover.TestMoveAbortsIfDamageBlocksTheRescanOfEveryDestinationReplica`). Cutting over would stop the partition until the rescan ends.

**Rejected.** Refusing only the restored range misses a fault that cuts another table, as the known one did. Refusing until the
digest matches turns one lost block into the loss of the partition. Scanning before each restore would leave a damaged block
unreadable for hours, and checks nothing that the restore itself does.

**Tests.** `TestCopyThatAwaitsARescanAnswersNoClientWithoutAVerifiedPeer`,
`TestCopyWithLostRecordsServesOnlyIfAMajorityLacksTheSame` and `TestCopyThatAwaitsARescanAnswersNoClientAndCountsAsDurable`.

**Cost.** If every running replica has restored a range, the partition is unavailable until the first rescan ends, which takes
hours for 2 TB. With a block that is lost everywhere, a restart repeats that scan. The comparison is then no stronger than that of
digests: it misses a fault that removes the same records from every running replica.

The outage was [shortened later](damage.md#restores-prolong-rescan-outage).

## restores-prolong-rescan-outage

**Restores stopped a partition for longer than its damage required.**

Found by a model-run review, as a regression of [the fix](damage.md#restored-copy-answers-unverified) that keeps a restored copy from
serving until its rescan has ended. That rule is unchanged.

| Cause | Fix | Test, which failed before |
| --- | --- | --- |
| With a block that is damaged in every replica, each restored the intact rest of its table. That added no record, and stopped all three. | A store records the offsets of its failed reads. It restores a range only if some copy can export a key of a failed block. | `scenario.TestBlocksDamagedInEveryReplicaStartNoRestore` |
| The last serving replica restored its damage while the others rescanned. | It waits while a majority rescans and knows of no damage. | `scenario.TestLastServingCopyPostponesItsRestoreWhileItsPeersRescan` |
| Each damaged table that a rescan met started it again at the first key, so n tables cost about n/2 scans. | The digest is a sum, so the next scan begins where the last one failed, and wraps around. | `TestSummariesThatDamageFailsReadTheStoreAboutTwiceInTotal` (5.8 scans before) |
| Pacing could slow a rescan to 2 MiB/s, which is 11 days for 2 TB. | It has a minimum rate of 128 MiB/s while no undamaged peer serves the partition. | `TestRescanHasAMinimumRateOnlyWhileNoCopyServes` |

Skipping the pieces that add no record had been rejected, because the rest of a table would stay damaged after its last block was recovered. The
rule is therefore on failed blocks: a range without any is restored as before. So is that of a copy which a write has stopped, because a point
read can fail on a key next to a damaged block.

With separate processes and 100 lost blocks in 10 MB, one run each of 60 s: before, each replica made 101 restores, and reads of intact records failed
until second 19. Now there is no restore, and none of 253 reads failed.

**Changed tests.** `TestRecordsBesideABlockDamagedInEveryReplicaAreServedAfterAComparison` needs a restore, so each replica now has a second,
recoverable block. Its assertions are the same. The former known issue's four blocks are now 400 records apart instead of 100, so that the log names four ranges.
A model-run review found that `TestOnlyUsableCopyServesTheRecordsBesideItsDamagedBlock` no longer reaches `isOnlyServingCopy`, which now has no test.
A version that also damaged a Bloom filter never logged that guard's error, and was dropped.

**Cost.**

- A table with a lost block stays whole, so it keeps more keys from being compacted.
- A restore first fetches its first failed block once more.
- The keys of a postponed restore are unreadable until a peer's rescan ends, as all keys were before. A majority has them meanwhile.
- During such an outage, the minimum rate can raise the latency of the node's other partitions.
- Replicas with different block boundaries still restore the few keys at the edges of a lost block, and rescan.

**Still open.** The partition is unavailable for one rescan if all its replicas restore at once, or if a write needs the last one's damaged block.
So it is if one replica is down and both others restore: postponing would then leave a block on one disk for hours.

**Not built.** Refusing only the restored keys needs those ranges in the stored state, a check in every read and write, and a proof that the
restore has cut no other table.

## slow-restore-aborts-move

**A move aborted while its destination was restoring its damage.**

Found by a model-run test of the store.

**Symptom.** Each destination replica had another damaged block of one table of 20 MB, and bulk work was limited to 512 KiB/s. The move aborted after 60 s
with "no replica has been able to apply the move", 20 s before the restores would have ended.

**Cause.** The mover took a minute of damage in every replica for a block that none of them has. It could not tell a slow restore from a failing one.

**Fix.** A replica reports `is_restoring` until its attempts have failed seven times in a row, which takes about 6 s, and again after the next success. The minute
runs only while no replica applies or restores. The same case now completes, after 135 s.

**Rejected.** Counting finished restores misses a single piece that takes over a minute, as here. Counting fetched bytes takes an attempt that
fetches and then fails, again and again, for progress.

**Tests.** `mover.TestMoveWaitsForTheRestoresOfItsDestinationUntilTheyFail` failed before. `scenario.TestMoveAbortsIfDamageStopsEveryReplicaBeforeTheCutover`
shows that failing restores still end the move.

**Cost.** That abort comes about 6 s later. The report has a new field; a node that does not send it is judged as before. A restore that first fails for 6 s,
and whose next attempt takes over a minute, still counts as failing.

## transient-open-error

**One read error at a start condemned a store.**

**Found by** a model-run test of the store.

**Symptom.** After one failed read of each replica's manifest, the partition stayed unavailable with intact files.

**Cause.** A store whose opening had reported damage was never opened again.

**Fix.** It is tried three times, and again after each repair that stalls without having replaced it.

**Tests.** `TestTransientErrorAtOpenDoesNotCondemnTheStore`.

**Cost.** The repair of such a store starts 0.5 s later.

## unreadable-table-misclassified

**Unreadable tables were misclassified, and a large damaged block hung reads.**

**Found by** model-run tests of the store, of repairs and of client histories.

| Fault | How it showed |
| --- | --- |
| A table is truncated while open | `io.EOF` names no file, so the whole store counted as damaged. Two replicas deleted their stores. |
| A table disappears after its descriptor was closed | Reads failed with "no such file", and the node reported no damage and kept leading. |
| A direct read returns `ENODATA`, as after a medium error | The scrub retried that store for ever, and read no other store. |
| A temporary input of an ingest is unreadable once | The whole store counted as damaged. Found by reading. |
| One flipped bit in a value of 16 MiB | Its reads hung for 6 minutes, and held the read slots of other partitions. |

**Cause.** Errors were classified after they had passed through Pebble, by a list of known ones. In the last row, Pebble tries 327,680
bit flips after a checksum mismatch, only to improve its message.

**Fix.** The file system below Pebble records damage at the read that meets it, with the file's name (`partition/table_reads.go`). Every
error counts, except a lack of descriptors, memory or space. That layer also verifies each block, so Pebble never sees a mismatch. The
scrub uses the same rule, and postpones a failing store without delaying the others.

**Tests.** `TestEveryUnreadableTableDamagesOnlyItsRange`, `TestUnreadableIngestInputDamagesNothing`,
`TestDamagedLargeValueFailsWithoutBitFlipSearch`. `TestOnlyUnreadableTableIsDamage` expected the whole store to be damaged, and now expects one range.

**Cost.** A second CRC-32C of each block that misses the cache: 0.1 CPU s/GB by the profile in [scrub.md](../scrub.md). It assumes that
Pebble reads a local table one block or footer at a time; every test that reads a table fails otherwise.

## verify-passes-cached-damage

**`partition verify` passed a damaged table whose block was cached.**

**Found by** a model-run test of the operator's tools.

**How it showed.** A record was read, and one bit of its block then flipped on the disk. The verification reported every replica as `ok`.

**Cause.** Its scan uses the block cache and the page cache.

**Fix.** After the scan, each replica reads its table files from the disk with the scrub's check (`move.FileChecker`).

**Tests.** `partition.TestCheckFilesFindsDamageOfCachedBlock`; `scenario.TestVerificationFindsDamageOfCachedBlock` failed before the fix.

**Cost.** A verification reads the partition twice.

## wide-restore-deletes-first

**The restore of a wide range deleted it before fetching it.**

**Found by** a model-run test of the store.

**How it showed.** Two replicas had a flipped bit in a small table whose keys spanned 1.15 GB. Both deleted the whole range. The third
then found a damaged block of its own, which no node had any more.

**Cause.** Above 1 GiB, a restore removed the range and left it to a repair, provided that some peer knew of no damage.

**Fix.** `Restore.Apply` refuses while any part of its range is missing. A wide range is replaced in pieces of 16 chunks, each fetched
first. The pieces cut through the damaged table, which [excise-drops-records](damage.md#excise-drops-records) makes possible.

**Tests.** `TestRestoreRemovesNoRangeThatItLacks` kept 248 of 1,000 records before the fix. `TestMissingTableIsRestoredInPieces`.

**Cost.** A restore fetches one chunk at a time, where a repair has a window of them. The replica keeps serving its other ranges meanwhile.
