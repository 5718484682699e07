# Bug notes: the embedded example

Each note describes the code of its time. Comments refer to a note by its heading.

## example-accidental-group

**An accidental second group of the embedded example overwrote the first.**

Found by a model-run test of [the markers for restored disks](example.md#example-restored-majority).

### How it showed

All three nodes started once without their volumes, and formed an empty group. The volumes returned one at a time. Each node replaced its log by the
empty group's, and every record was lost.

### Cause

Nothing distinguished two groups with the same members and addresses, so the higher term won.

### Fix

A node forms no new group in a directory that its markers know. For another path, or without markers, each group has a random identity, and a returning
node waits until all members have it. Comparing the logs instead fails, because two groups use the same terms and indexes.

At first only a rebooted node compared identities, and a model-run test erased a group with one foreign directory and a restart. The marker in memory now
holds the identity, and proves no log of another group. The same test found that a group which had formed with mixed releases elected no leader after its
upgrade. Such a group then got no identity.

### Test

`TestEmptyDirectoriesReplaceNoGroup` and `TestReturningDirectoryDoesNotJoinAnAccidentalGroup` in examples/embedded.

### Cost

To reuse the paths and addresses of a deleted group, an operator deletes its markers. Two groups that earlier
releases had formed kept the same identity until [a later fix](example.md#example-earlier-groups-share-identity).

## example-batched-acceptances-discard-store

**Two acceptances in one batch discard a correct store of the example.**

Found by a model-run test of the store.

**Symptom.** `TestPartitionWithReappearedKeysIsRepairedAndMovedOnceAccepted` failed once. A follower that had lagged began a full
repair, and another node's repair then waited for it.

**Cause.** Each acceptance read the surplus from the snapshot before its batch. The second therefore saw the surplus that the
first had deleted, and took it for a difference from the leader.

**Fix.** A surplus that the transaction has deleted counts as empty.

**Test.** `TestTwoAcceptancesInOneMutationKeepTheStore`.

**Cost.** None.

## example-commands-destroy-each-others-records

**`plainkv` and `movingkv` destroyed each other's records.**

Found by a model-run review of the example.

### How it showed

A group of one node was started once with the other command, and then with its own again. In both directions an acknowledged key was no longer readable.

### Cause

Both commands take the same flags and directory layout. `plainkv` deletes the database before it finds that it cannot read the snapshot. `movingkv` takes
the plain keys for orphaned stores, and replaces the log by a snapshot without records.

### Fix

Each command examines the database's first key before it starts Raft, and refuses the other's. A stored name of the command would not cover existing directories.

### Test

`TestEachCommandRefusesTheOthersDirectory` in examples/embedded.

### Cost

One seek at a start.

## example-compaction-on-full-disk

**A compaction on a full disk destroyed the records of all replicas of the embedded example.**

Found by a model-run test of the example.

### How it showed

Three nodes ran out of inodes while a read-back compacted their databases. Each exited. After the restart, each had 18 of a partition's 48 MB.

### Cause

Badger commits a compaction without the tables that it has failed to create. [The example's check](example.md#example-compacts-damaged-table) came after that
commit and relied on a repair, but equal disks with equal data fail together.

### Fix

The node copies the manifest before each compaction's commit, and deletes the copy once the check has passed. The input tables are kept until then.
A start that finds the copy lists the inputs in the manifest again, and removes the outputs. A compaction whose commit fails now ends the process too.

Rejected from Badger's source: a check before the commit, because Badger calls nothing between its last output and the commit; and restoring the
copy as a whole, which would drop a memtable that was flushed meanwhile. Version 4.9.6 is the latest.

### Test

`TestCompactionThatCannotCreateATableIsUndone` in examples/embedded/kv kept 67 of 100 records before. The reproduction passes.

### Cost

Three more syncs for each compaction. A damaged input table now stays, so its node needs the steps for a damaged database and not only a restart.

## example-compacts-damaged-table

**A compaction of a damaged table dropped records of the embedded example.**

Found by a model-run test of the example.

### How it showed

A page of a table was overwritten on a running node, and Badger then compacted the table. A scan had 65 of 800 records, with status 200.

### Cause

A compaction takes a block with a damaged checksum length for the end of its table, and writes a valid table without the later records. Reading
Badger's source showed three related routes, and a test confirmed each:

- A compaction that cannot create an output table is committed without it, because a deferred call captures its error too early.
- An index entry that damage redirects to another valid entry makes a compaction, or the middle of a scan, read the wrong block.
- `DB.Backup`, which wrote the snapshots of `plainkv`, has the same unchecked iterators.

### Fix

Badger encloses each compaction in a tracing span, and logs how many entries it has added and skipped. The example supplies the tracer and the logger.
At the span's end, the entries read must equal those of the removed tables, and each built table must exist. Otherwise the process exits with its
steps. A read that starts between the commit and that check waits for it. The indexes of the input tables are verified before the commit. A scan
checks the index entry of every block that it has passed, and `plainkv` writes its snapshot with such a scan.

The exit comes after the commit, which [the next start undoes](example.md#example-compaction-on-full-disk). Rejected from Badger's source:

- The block cache's metrics cannot count failed reads, because a compaction adds no block to the cache.
- `DB.VerifyChecksum` before the read-back's flush would not cover background compactions.
- Verifying the inputs after each part of a compaction reads them up to five more times, and misses a failed output.
- With its own schedule the example could only call `Flatten`, which rewrites every level.

A model-run test of this fix found a false alarm. A kill at the end of a flush leaves the same entries in two tables, and a compaction counts them once.
If the counts differ, the check now reads the input tables again, and compares with the number of distinct entries. Reads wait for that.

### Test

`compaction_test.go` in examples/embedded/kv has one test for each route.

### Cost

One compaction runs at a time in a process. While one finishes, each read lists the tables. The example takes the global OpenTelemetry tracer
provider, and exits if a program replaces it.

## example-conflicting-logs-wait

**Two nodes of the embedded example waited when their logs conflicted with a damaged third.**

Found by a model-run review of [the recovery from a power loss](example.md#example-power-loss-with-damaged-node).

### How it showed

After a power loss, the node with the latest log had a damaged snapshot. Each of the other two ended in uncommitted entries of an earlier term. They
elected no leader.

### Cause

A rebooted node supports only a leader whose log reaches the end of every member's. It copied a peer's entries only if they followed its own last one.

### Fix

If the peer's log ends in a later term, the node steps back to the last common entry and replaces the rest, as a follower of that term's leader would.
That leader had every entry that can be committed. A mutex keeps a node from serving a mix of replaced and new entries.

### Test

`TestTwoNodesServeAlthoughTheirLogsConflictWithTheDamagedThird` in examples/embedded, which timed out before.

### Cost

One request for each conflicting entry.

## example-creation-replaces-incoming

**In the embedded example, a creation replaced a partition that was moving in.**

Found by a model-labelled review of the library.

### How it showed

`createPartition` at a move's destination was accepted, and deleted the arriving copy.

### Cause

The catalog takes a newer ID as proof that the move has ended. The example has no directory that ensures that.

### Fix

The example sets `preserves_incoming` in every creation.

### Test

`TestCreationDoesNotReplaceAnIncomingPartition` in examples/embedded.

### Cost

None.

## example-damaged-manifest

**A damaged manifest hid records of the embedded example.**

Found by a model-run test of the example.

### How it showed

After one bit changed in Badger's `MANIFEST` on a stopped node, that node started and served 1 of 201 records.

### Cause

Badger takes the record for a torn tail, and deletes the tables that it no longer lists. The store's state survived in a memtable.

### Fix

`OpenStore` compares the records with the digest, and returns `ErrDamaged` if they differ. The library then repairs the store.

### Test

`TestStoreThatHasLostARecordOpensAsDamaged` in examples/embedded/moves.

### Cost

A start reads every record once more before its store serves.

## example-damaged-snapshot-metadata

**A damaged snapshot index made the embedded example lose writes.**

Found by a model-run test of the example.

### How it showed

One bit of a lagging follower's `meta.json` changed its snapshot's index from 113 to 513. The follower won an election, and all three nodes lost an
acknowledged write.

### Cause

hashicorp/raft checksums a snapshot's content, and not its term, index or members.

### Fix

Each listing and each opening of a snapshot compares the term and the index with the snapshot's name, which repeats them, and the members with
`-members`. A node with a mismatch exits at its start, and prints its steps. A new checksum was rejected, because it would not cover existing snapshots.

### Test

`TestDamagedSnapshotMetadataIsRefused` in examples/embedded/kv, which started the node before. The reproduction passes.

### Cost

A node with a snapshot refuses a `-members` that has other IDs than its group.

## example-deleted-keys-reappear

**Deleted keys came back in the embedded example.**

Found by a model-run test of the library.

### How it showed

With no fault, 100 of 100 deleted keys had their values again on every replica.

### Cause

Badger's value log collection rewrites a value that a tombstone already covers into the memtable. A compaction then drops the tombstone.

### Fix

Every value stays in the tables, and the collection is gone. Badger allows that below 1 MiB, so the largest value is one byte smaller than before.
Storing deletions as ordinary values was rejected, because their keys would never be reclaimed.

### Test

`TestLargestValueStaysOutOfTheValueLog` in examples/embedded/kv.

### Cost

Compactions rewrite values. Together with the example's checksums and read-back, a move of 300 MB on three busy cores went from 53, 69 and 62 MB/s to
36, 37 and 43. The changes were not measured separately. Existing value logs are not reclaimed.

## example-deletion-during-flush

**The embedded example deleted keys during a flush.**

Found by a model-run test of the example.

### How it showed

Deletions of keys failed and were retried while a read-back flushed the memtables.

### Cause

`deleteKeys` did not take `flushMutex`, and Badger refuses writes during `DropPrefix`.

### Fix

Each batch of deletions takes the mutex. The pacer waits outside it, so a slow removal does not hold up a flush.

### Test

`TestRemovalWaitsForAFlush` in examples/embedded/moves.

### Cost

One sync for each 8,192 deleted keys.

## example-earlier-groups-share-identity

**Two groups that an earlier release of the embedded example had formed overwrote each other.**

Found by a model-run test of [the group identity](example.md#example-accidental-group).

### How it showed

An earlier release formed two groups at the same addresses, the second by accident. After the upgrade, the directories of the first returned one at a
time among the members of the second. Each lost its log to the higher term, and the records became unreadable.

### Cause

Only a new group chose an identity. Every upgraded group kept 0, so all of them matched.

### Fix

No node starts Raft without an identity. An upgraded log takes one only from a log that has had the same leader. The first fix had rejected a comparison
of logs, because two groups use the same terms and indexes. They do not use the same times: hashicorp/raft replicates each entry's `AppendedAt`, and two
groups at the same addresses never have leaders at once. Each member reports the first and last time of each term, and an overlap in one term is the proof.

New groups, erased nodes and upgrades now share one agreement: each member without an identity proposes a random one, takes the best one that it may, and
keeps it once every peer has reported the same. That replaces the choice by the lowest ID, and the exception for groups of mixed releases.

At first the spans were stored only at a start. A model-run test restarted an upgraded leader whose last entry was uncommitted: it then knew only that instant of
its term, and its peers refused it. They are now also stored before the first entry of each term (`TestSpansOfTermsAfterTheStartOutlastARestart`). Reading the
whole log at each start would let a damaged old entry stop a node before it has answered its rebooted peers.

Another model-run test gave one node the directory of a group that had run beside it. Their times overlapped, and the intact majority replaced its committed entries.
The overlap had assumed the same addresses without checking them. It now counts only if the stored memberships share an address; an equal first or last time counts
anywhere. A log whose first entry lists other member IDs is refused, as a snapshot already was (`TestOverlapWithAGroupAtOtherAddressesGivesNoIdentity`,
`TestLogOfAnEarlierReleaseWithOtherMembersIsRefused`). That fix skipped logs with an identity, so a neighbor that had been upgraded first still passed
(`TestLogWithAnIdentityReportsItsOwnGroup`). Two groups with the same IDs and addresses that ran at once, in separate networks, are still taken for one.

Rejected:

- Comparing single entries. During a rolling upgrade under load, the peers truncate every entry of the stopped node. A span outlasts the truncation.
- Comparing logs at every start, and assigning no identity. Any member that had been down for long would be refused, for the lifetime of the group.
- Letting the lowest upgraded ID choose. Two nodes that are upgraded at once can each see the other as not upgraded, or as not the lowest, and choose twice.
- Letting two overlapping logs serve without a third that they cannot recognize. If that is another group's, and one of the two is an old copy, writes are lost.
- Refusing only on a conflict. A small real group and an accidental one that has truncated its log have no index in common.

### Test

`TestDirectoryOfAnEarlierReleaseJoinsOnlyItsOwnGroup` in examples/embedded; its expected-to-fail form showed the deletion of the log.
`TestMembersAgreeOnAnIdentityOnlyWithinOneGroup` and `TestSpansOutlastATruncationAndARestart` in its package `kv`.

With binaries of bfa0e97 and `-snapshot-entries 32`, the original case left the partition unreadable before the fix, and lost nothing after it. Rolling
upgrades under writes, also of groups that had formed with mixed releases, lost nothing and needed no operator.

### Cost

A member that is behind all of its peers' logs at the upgrade, or an older backup, cannot be told from another group's, and waits for an operator. If all
members are upgraded at once, the whole group waits with it (`TestKnownIssueLaggingMemberStopsAGroupThatIsUpgradedAtOnce`).
Each term needs one more sync, and the first start after the upgrade reads the whole log.
A peer that still runs an earlier release reports no times, so a node whose peers all do is not checked. kv/known_issue_test.go shows this, and the groups in separate networks.
A member that runs a430dd1 with identity 0, and reboots, takes its upgraded peers for another group, and waits until it is upgraded too.

### Replaced by a group token

The comparison of times was a guess in two cases, and an outage in a third. It is deleted, with the estimated vote floor for peers of earlier releases.
A log with entries and no identity now does not start, and a peer that reports no identity counts as absent. The operator stores the identity, as
the group token, with `-set-group-token`. Logs that already have an identity keep it and need no step.

The first design was a flag of every start, like etcd's cluster token. It was rejected before it was built: the flag belongs to the process, so a wrong
directory that is mounted at the upgrade would adopt it. A separate command binds the token to the directory, once, while its node is stopped.
The cost is a stop of the whole group for an upgrade from the first two releases. The example lost about 100 lines.

## example-empty-disk-votes

**A node of the embedded example voted with an empty disk.**

Found by a model-run test of the library.

### How it showed

After one disk was replaced, a lagging follower was elected, and 50 acknowledged writes were lost although an intact node was running.

### Cause

Every empty directory was bootstrapped, so the node voted at once under its old ID. Entries of the Bolt log had no checksum either.

### Fix

No member starts Raft until every member has a log, so a peer's term above 1 proves that an empty node has lost its disk. A bootstrap flag
was rejected: existing commands would stop working, and a flag left in a service file brings the bug back.

The first fix made such a node exit, and the operator had to stop the leader and copy its directory. The node now rejoins as one with
[an old disk](example.md#example-old-disk-votes) does: it takes the highest term and log position of all other members as its vote floor. It accepts only members
that have a log and are proven, because an unproven one can be an old copy. A node with records and no log, or with a damaged entry, still exits.

### Test

`TestNodeWithAnEmptyDiskCatchesUpAndLosesNoWrite`, which runs `movetest.TestEmptyDisk`, and `TestErasedNodeDoesNotRejoinThroughAnUnprovenPeer`;
`TestNodeWithRecordsAndNoLogRefusesToStart` and `TestDamagedLogEntryEndsTheProcess` in examples/embedded/kv.

The reproduction on real nodes passes unchanged: it erases a leader eight times, and loses no write.

### Cost

A new group, and a node with a replaced disk, need all members. Each entry is 4 bytes longer.

## example-erased-node-adopts-any-identity

**An erased node of the embedded example took its group identity from any one peer.**

Found by a model-run review.

### How it showed

With peers of two groups, a node without a log counted both, stored the identity of whichever answered first, and started Raft. A node that had formed a
group, but seen no election, also replaced its identity by that of a returning peer. It then voted with an empty log and no vote floor.

### Cause

Until its first election, a node overwrote its identity with each answer, and checked none.

### Fix

A node without entries keeps an identity only once every peer reports it, and a stored identity never changes. That is part of
[one agreement for all members](example.md#example-earlier-groups-share-identity). The same answers decide whether the group is new.

### Test

`TestErasedNodeAdoptsOnlyTheIdentityOfAllPeers` and `TestNewMemberKeepsItsIdentityBeforeTheFirstElection` in examples/embedded/kv. Both joined before the fix.

### Cost

A new group needs two or three more polls of 0.1 s to form.

## example-exit-without-recovery-steps

**The embedded example exited without its recovery steps.**

Found by a model-run test of the example.

### How it showed

A missing, truncated or overwritten table, or a missing or damaged snapshot, ended the node without the steps that the documentation promised.

### Cause

Only the example's own checks added the steps. Errors and panics of Badger and Raft did not get them.

### Fix

Errors and panics from opening the database and from starting Raft now include the steps. Badger opens tables in goroutines of its own, whose panics
cannot be recovered. Neither can those of Bolt in Raft's goroutines, or a fault in a mapped file. So each node starts a child process that receives
its crash report through `debug.SetCrashOutput`, and then prints the steps. Verifying the tables before Badger does would have covered only the start.

### Test

`TestMissingTableIsReportedWithRecoverySteps` and `TestMissingSnapshotIsReportedWithRecoverySteps` in examples/embedded/kv.
`TestPanicsOfBadgerAndBoltAreFollowedByRecoverySteps` in examples/embedded.

### Cost

One idle process for each node. A container that ends with its first process can kill the child before it prints.

## example-failed-flush-breaks-manifest

**A failed flush left the embedded example with a database that did not open.**

Found by a model-run review of Badger, after [a failed commit](example.md#example-failed-sync-corrupts-digest) had corrupted a digest.

### How it showed

The sync of the manifest failed during a flush. The next start failed with "file does not exist for table 1". Members flush at about the same time, so one
outage of shared storage could leave no member with a database.

### Cause

Badger writes the manifest's record before it syncs it. After that error it deletes the table, which the manifest now lists, and tries again with another.
After a failed write, the retry follows whatever part of the record was written.

### Fix

A failed sync of the manifest ends the process before the deletion, and any other failed flush ends it before the retry. The memtable's file still has the records.
The first needs `go:linkname`, because Badger logs nothing in between.

Dropping a missing table from the manifest at the next start was rejected, because that would also hide a table that is really lost.

### Test

`TestFailedSyncOfTheManifestLeavesTheStoreIntact` and `TestFailedWriteOfTheManifestLeavesTheStoreIntact` in examples/embedded/moves. Before the fix, the first
found that error, and the second kept retrying.

### Cost

A node needs a restart after a failed flush, and the example depends on one more unexported name of Badger.

## example-failed-sync-corrupts-digest

**One failed sync made a partition of the embedded example unreadable.**

Found by a model-run test of the example.

### How it showed

`msync` failed for 3 s on two or three members, as on a full thin-provisioned pool. The nodes kept running. From their next start at the latest, each
reported that its records did not match its digest, and no repair had a source.

### Cause

Badger adds a transaction to its memtable before it syncs it, so a commit that returns that error is visible. The library retried the write. The retry
read the new values as the previous ones, and the digest omitted the whole batch.

### Fix

A failed commit ends the process, unless Badger has refused it before writing. That covers transactions, the batches of a chunk, and the flush for a
read-back. At the next start, the state and the records come from the same transaction. `move/host.go` states the duty.

Reloading the state and continuing was rejected: the kernel can drop the pages whose write has failed, which leaves a gap before later commits.

### Test

`TestFailedSyncEndsTheProcessAndLeavesTheStoreIntact` in examples/embedded/moves fails `msync` with a seccomp filter. Before the fix, the store then opened as
damaged. The original reproduction passes with three and with two affected nodes.

### Cost

A node needs a restart after a failed sync.

## example-follower-never-catches-up

**A follower of the embedded example never caught up.**

Found by a model-run test of the example on one core.

### How it showed

`TestClusterConforms` timed out in one of three runs. After a snapshot, one follower stayed at index 1,503 while its group reached 66,000. It still
received heartbeats, and its leader's last 30 s of log had no error.

### Cause

hashicorp/raft pipelines appends over unbuffered channels. After a rejected append, the goroutine that takes the responses ends. If two more appends
are sent by then, the sender blocks for ever. The failed run left no stack dump, so this cause was inferred from its logs and the library's source,
and then reproduced by the test below.

### Fix

The transport has one call in flight, which turns the pipeline off.

### Test

`TestLeaderKeepsReplicatingAfterRejectedAppends` in examples/embedded/kv.

### Cost

An append waits for the response to the previous one. The effect on throughput was not measured.

## example-follower-stuck-after-fault

**A follower of the embedded example stopped accepting entries.**

Found by a model-run test of the example.

### How it showed

After either of two faults a follower kept running without catching up, so the loss of one more node stopped the group:

1. The response to its first append after a snapshot was lost. It then received that snapshot again and again.
2. Its disk was full for a moment, just after it had deleted a conflicting entry.

### Cause

1. hashicorp/raft compares an append's previous entry with the snapshot only while no entry follows that. Otherwise it looks in the log.
2. It keeps its cached last index if the append after a deletion fails.

### Fix

1. The transport omits that comparison if the previous entry is the restored snapshot's. A placeholder entry was rejected, because Raft could replicate it.
2. Such a failure ends the process, and the next start reads the last index again. Any other failed append still only returns its error.

### Test

`TestFirstAppendAfterASnapshotCanBeRepeated` and `TestFailedAppendAfterATruncationEndsTheProcess` in examples/embedded/kv. Both failed before.

### Cost

In the second case the node needs a restart.

## example-log-loses-its-end

**A damaged meta page shortened the embedded example's log.**

Found by a model-run test of the example.

### How it showed

After one bit changed in a meta page of the log, the node voted without its last entry, and an acknowledged write was lost.

### Cause

Bolt silently uses the other meta page, which is that of the previous transaction.

### Fix

A node verifies both meta pages at its start. It also keeps the log's last index in the file `log.end`, which shows entries that any other damaged
page has removed from the end. After either failure it exits with the steps to take.

### Test

`TestLogThatHasLostItsEndIsRefused` in examples/embedded/kv.

### Cost

One small write without a sync for each append, and one sync for each truncation of the log's end.

## example-old-disk-votes

**A restored backup of the embedded example voted and answered.**

Found by a model-run review of the example.

### How it showed

Two nodes acknowledged a write. One was restored from a backup, and elected the third while the other was down. A read returned the earlier value with
status 200.

### Cause

A node trusted any log that had valid checksums.

### Fix

The design is [that of the bulkmover node](old-disks.md#old-disk-votes). A marker in `/dev/shm` holds the highest term and log position that the node has
synced. A node without a marker takes the highest of all other members instead, and waits for them. It then enters that term with its vote spent, and
supports no candidate whose log ends earlier, itself included.

Waiting for all members at every start would need no marker, but a group with one lost member would then not survive the restart of a process. Inode
numbers and change times were rejected, because a block snapshot keeps them. The marker is named after the node's address and not its directory:
otherwise a return to an earlier directory would find that directory's outdated marker.

A peer of the earlier release reports only its term and last index. The first fix ignored that index, because during an election the two form a
position which no log has. A model-run test then lost a write in 5 of 5 rolling upgrades: it followed the printed steps, and two copies of a lagging
directory elected one of them. That position now limits the node's votes. It is neither stored nor passed on, so a restart ends one that no log
reaches (`kv.TestPeerOfTheEarlierReleaseRaisesTheVoteFloor`).

The same test found that [one damaged node stopped its rebooted peers](example.md#example-power-loss-with-damaged-node).

### Test

`old_disk_test.go` in examples/embedded, on real processes. Each of its four tests read the earlier value before the fix.

### Cost

One write to memory for each append. After a reboot or the upgrade, a node needs every other member or an operator.
[A restored majority](example.md#example-restored-majority) needs further markers.

## example-power-loss-with-damaged-node

**After a power loss, one damaged node of the embedded example stopped the other two.**

Found by a model-run test of [the fix for old disks](example.md#example-old-disk-votes).

### How it showed

All three nodes lost power. The former leader had one uncommitted entry and a damaged snapshot. The two intact nodes elected no leader.

### Cause

A rebooted node needs the end of every member's log, and supports only a leader that has it. The damaged node reported its end and exited. With a damaged
database, it exited before it had answered.

### Fix

The first attempt made the node verify its snapshot before it answers. Its peers then waited for an operator.

A rebooted node now answers from its log alone, before it opens its database or its snapshot, and continues only once its peers are proven too. Each
peer meanwhile copies the entries that follow its own last one. Lowering the floor instead is unsafe: a peer cannot tell an uncommitted entry from one
that it has acknowledged and lost.

The copy could extend a follower's log past what its leader expects. hashicorp/raft commits up to the follower's last entry, and not the request's, so
the transport now limits each request's commit index.

### Test

`TestTwoNodesServeAfterAPowerLossHasDamagedTheThird` in examples/embedded, which timed out before; `TestSuffixFollowsOnlyAMatchingConfirmedEntry` and
`TestAppendCommitsNoEntryAfterItsOwn` in its package `kv`. The original reproduction passes unchanged.

### Cost

After a reboot, a start waits up to 30 s for a peer that is still comparing logs.

### Still open

If the third node has lost its term or the end of its log, the other two cannot be told from an old copy and a lagging follower, so they wait for an
operator (`TestKnownIssuePowerLossThatDestroysOneLogNeedsAnOperator`).

They also wait if the third is restored from a backup, and its marker shows an uncommitted entry that no log has
(`TestKnownIssueRestoredFormerLeaderStopsARebootedGroup`). Ignoring that marker is unsafe: it looks the same if the entry was committed, and one of the two is restored too.

Both tests then follow the documented steps, and read the last acknowledged write. On real nodes, a destroyed leader with an uncommitted entry needed both steps: the
copy of a directory, and then the deletion of the markers. [Conflicting logs](example.md#example-conflicting-logs-wait) no longer need an operator.

## example-request-edge-cases

**The embedded example hid the key "/", and accepted a revocation from an operator.**

Found by a model-run test of the example. The second case was found by reading the code.

### How it showed

1. A read of the stored key `/` returned 404.
2. `POST /commands` accepted an `abortMove` with `isRevoked`. That reverts an undelivered commit, so both groups could own the partition.

### Cause

1. The router of `net/http` takes the segment `%2F` for a trailing slash, which a wildcard of one segment does not match.
2. The example passed every field of `AbortMove` on.

### Fix

The key is the rest of the path, and a request with `isRevoked` gets status 400.

### Test

`TestKeysWithSlashesAreReadable` and `TestBadRequestsAreRefused` in examples/embedded. Both failed before.

### Cost

None.

## example-restore-exposes-partial-records

**`plainkv` could use its database during or after a failed restore.**

Found by a model-run review of the example. It was not reproduced on real processes.

### How it showed

In a unit test, a snapshot that had begun before a restore was written from the restored records. If those are older, the node loses the writes in between.

### Cause

A restore deletes all records and then loads the snapshot. Reads and Raft's own snapshots ran concurrently with that. After a failed restore, Raft also
continues with whatever remains.

### Fix

A read or a snapshot excludes a restore, and fails if one has run since it began. A failed restore ends the process.

### Test

`TestSnapshotThatOverlapsARestoreFails` and `TestFailedRestoreEndsTheProcess` in examples/embedded/kv.

### Cost

A restore waits for a snapshot that is being written.

## example-restored-majority

**A restored majority of the embedded example served old values after a reboot.**

Found by a model-run review of [the fix for one old disk](example.md#example-old-disk-votes).

### How it showed

Two nodes acknowledged a write while the third was down. Both were restored from backups and rebooted. A read returned the earlier value with
status 200.

### Cause

The only evidence of the write was in the two nodes' markers, which are in memory. The bulkmover node also asks its control group, and the example has none.

### Fix

Two more markers survive a reboot. The first fix had rejected both, because neither can prove a disk current. They can prove one old, and are used
only for that:

- A copy of the marker in `-marker-directory` (default `/var/tmp`) raises the vote floor. It exposes any restore of the data directory or its volume on
  the same machine.
- `log.birth` holds the creation time of the log's file. It exposes copied files on any machine. While the logs of a majority are such copies, they wait
  for the operator.

A model-run test found two routes that need no reboot. A backup that was restored to another path discarded the marker, so the persistent one now
applies to any path, unless the log has a later entry than the marker. Requiring `log.birth` for that missed the backups of earlier releases.
A start with empty directories formed a new group and replaced the markers, so a node now refuses that until its markers
are deleted. Letting the new group begin after the replaced term was a failed attempt: it then overwrote each intact disk that returned.

Rejected:

- Trusting the persistent marker as a proof: one restored machine image would then lose writes.
- Inode numbers and change times: a remount or a recursive `chown` changes them, and an ordinary power loss would then need an operator.
- Syncing the persistent marker: it adds a sync to every append. Without that, a power loss can lower it by the kernel's write-back delay.

### Test

`TestRestoredMajorityIsDetectedAfterAReboot` in examples/embedded has one case for each marker. Both read the earlier value before the fix, as did
`TestRestoreToAnotherPathIsDetected`. `TestEmptyDirectoriesReplaceNoGroup` covers the empty start.

### Cost

One more unsynced write for each append. Moving the directories of a majority to other machines at once needs the operator's acceptance.
So can a return to a group after another group has used its addresses.

### Images on other machines

A block snapshot keeps the creation time, and an image of a whole machine also brings its own marker directory. `log.birth` therefore now also holds a hash of
`/etc/machine-id` and of the firmware's machine UUID. `TestMajorityOfImagesOnOtherMachinesIsDetected` read the earlier value before that. Real nodes with another
`/etc/machine-id` waited too; the test machine has no UUID, so that half is untested. Taking a missing persistent marker for another machine was rejected: it
misses whole images, and stops every group whose `/var/tmp` a reboot empties.

### What stays an assumption

No rule can detect images that are restored on the same machines. Take two histories that are
equal up to a moment at which A and B are imaged, and C is cut off or down:

1. A and B lose power at that moment, and start again.
2. A and B acknowledge a write, are restored from the images, and start again.

Every byte that A, B and C can read is the same in both, except for clocks, and the first outage can be as long as the second. So a group that serves in the first
history serves the earlier value in the second. Only a witness outside the group could tell them apart, and the example has none.

The remaining choice is to serve in neither. That was tried, by counting every rebooted log as a copy. It ends the wrong answer, but not the loss, which the restore
has caused. It also makes every power loss of two nodes an outage until an operator confirms it, and so failed the four tests of such recoveries that were run.
It was not kept. The bulkmover node has the same limit if its control group is restored too.

## example-sends-uncommitted-entries

**Uncommitted entries reached a store of the embedded example.**

Found by a model-run test of the library.

### How it showed

After kills alone, a replica served a value that was never committed.

### Cause

hashicorp/raft keeps a deposed leader's entries below a snapshot that it installs, and later sends them to a follower as committed.

### Fix

Before each restore, at a start too, the example deletes the entries that do not lead up to the snapshot's last entry. `raft.MonotonicLogStore` was
rejected after reading its use: it deletes the whole log, so a delayed snapshot would delete acknowledged entries.

### Test

`TestSnapshotDiscardsOnlyTheEntriesThatItDoesNotConfirm` in examples/embedded/kv.

### Cost

A restore reads the entries below the snapshot once.

## example-serves-damaged-table

**The embedded example served a damaged table.**

Found by a model-run test of the library.

### How it showed

A changed bit was returned with status 200. A zeroed page gave 404, and a scan of half of the records.

### Cause

Badger verifies no block by default. With verification, its reads and compactions take a damaged block for the end of the table, and report nothing.

### Fix

Every table is verified when it is opened, and every block when it is read. Badger formats the two errors of a damaged block before it discards them,
so the example replaces those error values by ones that end the process. A damaged value in an earlier release's value log now does the same, and
another member serves it. Checking tables beside each read was rejected, because it cannot cover a compaction.

A damaged index, Bloom filter or checksum length gives neither error, and an overwritten page usually holds such a length. A table's iterator does keep
its failure in an unexported field. `SeekItems` reads that by reflection after the seek and after the last item, and compares the current block with its
index entry. Point reads use an iterator too, and so no Bloom filter. Comparing only the entry's key was not enough: two changed bits shifted the whole
list of entries, so its length and the entry's offset are also checked. [Compactions remain open](example.md#example-compacts-damaged-table).

### Test

`DamageAtRestIsNotServed` and `DamageInUseIsNotServed` of `movetest.TestStorage`.

The reproduction of a damaged value now writes with the earlier release, which has a value log, and then upgrades. Unchanged, it finds no value to damage.
`TestReadOfADamagedValueLogEndsTheProcess` covers that case.
`TestDamageToAnOpenTableGivesNoWrongResult` in examples/embedded/kv overwrites each part of an open table, and changes each bit of its index.

### Cost

A start reads the whole database. Damage stops the node until an operator deletes its database. A point read, and so each written key, seeks twice in
every table whose range has the key: 49 instead of 15 µs with three tables, in one run on a loaded machine.
The check depends on unexported fields of Badger.

A model-run test of the store then measured about 2.5 ms for each new key between two values of 1 MB. 4,096 such keys took 10 s instead of
0.15 s, and 15 of 16 batches timed out. A write now reads its keys in order, and one seek answers for all that precede the item which it
finds. The same case took 0.47 and 0.58 s (`TestNewKeysBetweenTwoRecordsShareTheirBlockReads`). Keys in different gaps still cost a seek each.

The same test found that a damaged index can make each read panic, from which `net/http` recovers, so the node kept leading. A panic in a
read now ends the node, and `TestDamageToAnOpenTableGivesNoWrongResult` accepts no other panic.

## example-small-records-stall-move

**A partition of small records never started to move in the example.**

Found by a model-run test of the library.

### How it showed

With 21 million records of 4 bytes, the move copied nothing.

### Cause

`SplitRange` read the keys of 256 MiB, which took longer than the 5 s after which the call is repeated.

### Fix

It stops after 262,144 keys or 1 s. move/host.go states the duty.

### Test

`TestSplitRangeReadsABoundedNumberOfSmallRecords` in examples/embedded/moves.

### Cost

Chunks of very small records are smaller.

## example-source-deleted-unverified

**The embedded example deleted a move's source without a read-back.**

Found by a model-labelled review of [the scrub](../scrub.md).

### How it showed

A store reported a read-back of files that were damaged, after which a source deletes the only intact copy.

### Cause

The store reported its applied index as its `ReadBackIndex`.

### Fix

`member.ReadBack` reads an activated store in the background and compares it with its digest, for any host. A difference starts a repair. The example
first flushes Badger's memtables, and caches no block. Badger maps its files, so the read can still come from the page cache.

### Test

`ReadBackFindsDamage` of `movetest.TestStorage`, and `TestReadBackReportsOnlyRecordsThatMatchTheDigest` in move/member.

### Cost

The source of 300 MB was deleted 7 to 8 s after the cutover instead of at once. A destination node's requests wait for the flush.

## example-start-fails-after-kill

**A kill during a flush made the next start of the example fail.**

Found by a model-run test of the library.

### How it showed

The start ended with "while opening memtables ... Create a new file".

### Cause

Badger truncates a file before it deletes it, and cannot open an empty one.

### Fix

`OpenDatabase` first removes empty `.mem` and `.vlog` files.

### Test

`TestDatabaseOpensAfterACrashHasLeftEmptyFiles` in examples/embedded/kv.

### Cost

None.

## example-tests-inherit-database-lock

**Tests of the embedded example failed at random on a loaded machine.**

Found by model-run repetitions of the example's tests: once in eight runs, with two at a time on three cores.

### How it showed

A test opened a stopped node's database just after it had closed it, and got "Cannot acquire directory lock".

### Cause

Badger releases its `flock` only by closing the file. A child that a parallel test had forked shared that file until its `exec`.

### Fix

The test process forks nothing while it has a node's database open. The nodes are not affected, because each forks only before it opens its database.

### Test

A temporary loop opened and closed one database 150 times beside six goroutines that started processes. It failed before the fix, and passed after it.

### Cost

None.

## example-two-erased-nodes-wait

**Two erased nodes of the embedded example waited for each other in a group of five.**

Found by a model-run review of [the fix for empty disks](example.md#example-empty-disk-votes).

### How it showed

Two of five disks were replaced at once. The other three served, but neither new node ever joined, so one more fault stopped the group.

### Cause

A node without a log took its vote floor from every other member, and accepted only members with a log.

### Fix

It also accepts members without a log, as long as they and it are at most half of the group. Every majority then includes a member with a log.

One pass over the members is unsafe. A leader can commit an entry with this node's lost acknowledgement after a follower has answered, and be erased
before it is asked itself. So the node collects all states again whenever it has found another erased member.

### Test

`TestErasedNodeRejoinsOnlyWhileAMajorityHasItsLogs` in examples/embedded/kv, which timed out before. On five real nodes under writes, the leader and one follower
were erased together four times, and none of 1,351 acknowledged writes was lost.

### Cost

None in a group of three.

## example-two-repairs-wait

**Two repairs in the embedded example waited for each other.**

Found by a model-run test of `accept-records`.

### How it showed

Both followers differed from the accepted leader. Neither repair started, and the partition kept one usable copy.

### Cause

The example could replace a store only in place, which the library permitted only after two peers had verified theirs. Any two wrong stores had that effect.

### Fix

Deleting one follower's database did not help, because its log rebuilt the same store. A manual copy of the leader's directory did.

The library now [fills a store with another ID](repair.md#full-repair-deletes-first), so a repair needs only one peer. Two key ranges for each store
in the example worked too, and were removed because they helped no other host. Letting one verified peer permit the deletion was rejected, because
that deletes a copy before its replacement exists.

### Test

`TestTwoWrongStoresAreRepairedFromTheThird` in examples/embedded, which timed out before, and `SupersededStoresAreKept` of `movetest.TestStorage`.

### Cost

A full repair needs disk space for both copies, and waits without it. Existing stores keep their keys.

## example-unverified-term-and-vote

**The embedded example's term and vote had no checksum.**

Found by a model-run review of the example.

### How it showed

By reading: a node with a damaged term or vote would start, and could vote twice in one term.

### Cause

Bolt has no checksums on its items.

### Fix

The term and the vote are one item with a checksum. A node exits with the steps to take if that item is damaged or missing. The first start converts
the items of an earlier release.

### Test

`TestElectionStateSurvivesAnUpgradeAndIsVerified` in examples/embedded/kv.

### Cost

The first release cannot start on a converted log.

## example-upgrade-blocks-partition

**An upgrade made a partition with reappeared keys unreadable.**

Found by a model-run test of the example.

### How it showed

Deleted keys had reappeared on all three nodes under the first release. After the upgrade, the partition answered only 503.

### Cause

The [check at a start](example.md#example-damaged-manifest) took every replica for damaged, so none could supply a repair.

### Fix

The first check of a store of format version 1 accepts more records than the digest counts, logs that, and stores the difference. Later checks accept
exactly that difference. Accepting any surplus was rejected, because a lost table of deletions also gives one.

### Test

`TestOnlyTheSurplusOfAnEarlierReleaseIsAccepted` in examples/embedded/moves.

### Cost

The example's stores have format version 2, which the first release refuses. Keys that reappeared before the upgrade stay readable, even if only one
replica has them. Deleting that node's `data` subdirectory repairs it.

**A second route.** A model-run test of the store found that a move or a repair of such a partition made the library rescan it, which
stopped every replica. `ComputeSummary` now leaves out the accepted surplus, and `TestOnlyTheSurplusOfAnEarlierReleaseIsAccepted` checks
that.

**Moves and repairs.** No copy of such a store matches its digest, so a move aborted and a repair never finished. The request `accept-records`
now proposes a write that adds the leader's surplus to every replica's digest. A replica with another surplus is replaced.
`TestPartitionWithReappearedKeysIsRepairedAndMovedOnceAccepted` shows it. Two automatic fixes were rejected: sending the surplus along with the
chunks, and adding it to the digest at the upgrade. With either, two replicas with reappeared keys could replace a leader that answers correctly.
The reappeared keys themselves cannot be found from the digest, so the operator must delete them again.

A model-run test found that a leader without a surplus proposed nothing, so the next leader served the reappeared keys. It now proposes too
(`TestAcceptanceByALeaderWithoutSurplusReplacesAStoreWithOne`).
Two followers that differ from the leader [waited for each other](example.md#example-two-repairs-wait).

## example-write-position-crash

**One accepted command crashed the destination of a later move.**

Found by a model-run test of the library.

### How it showed

After `createPartition` with `writePosition`, a move crashed every destination node at every start.

### Cause

The example has no write IDs, and so no storage for their results, but passed the field on.

### Fix

The example refuses the field, and also the one ID that spells the key prefix that Badger reserves.

### Test

`TestBadRequestsAreRefused` in examples/embedded.

### Cost

None.
