# One damaged byte discarded a whole log, and one failed read fenced a replica

**Found by** model-run tests of the consensus layer and of repairs.

**Symptoms.** Different damaged bytes in two logs stopped a group, and in three they lost it. A single EIO from an intact log fenced its node until a manual restart.

**Cause.** Any damage replaced the log by an empty one at the start, and any read error counted as lost state.

**Fix.** A failed read opens the replica again, so one place classifies it. `raftlog.OpenDamaged` erases nothing, and lists the gaps between valid records; a missing
segment and an unreadable block are gaps too. The replica is fenced, and leaves that state in one of three ways:

- A group with a quorum grants it a new replica ID, as before.
- A peer whose log has the entries on both sides of a gap supplies those between them, also from beyond its own damage. They are written in place, so the sync marker still
  applies.
- `group accept-restore` cuts the log at its first damage.

Matching one payload by its header's checksum would have been simpler, but a lost sector takes headers with it.

**Tests.** `raftlog/repair_test.go`, `TestUnreadableLogReopensTheReplica`, `TestDamagedLogsAreRepairedOrCutByTheOperator`.

**The manifest and the last records.** The first fix left both out. The manifest had the only copy of the snapshot and of the checksums' seed, so it is now stored twice, and each
start makes the two equal, or keeps only the one that it uses if the disk is full. A gap without a later entry had no known end, so every batch without entries now states the log's last position, and a clean stop writes that in a block of its own.
No peer has a lost vote or metadata record. A gap that can hide one is repaired only while the peer knows no leader and has the same restore count. The sync marker is cleared first, so the
log counts as an old disk's, with all of its entries. A replica whose term is then below its last entry's goes on from an unused term.
`raftlog/repair_tail_test.go` and `TestMajorityRepairsItsManifestsAndLastLogBlocks` show this.

**Cost and limits.** One more peer call, one more file and sync for each truncation, and 40 bytes for each batch without entries. The format version is unchanged.
Not repaired from peers: a gap over 32 MiB, and one whose entries no single peer has intact together with both neighbors. After a crash, damage to the very last sync looks like a torn write.
That, or the loss of a vote that produced no entry, makes the disk old, so a majority of such disks needs `group accept-restore`, which goes on from the longest log.

A model-run test of this fix found that any higher restore count cut a damaged log before its repair was tried, also that of a completed restore. The repair now comes first, and only a
restore in progress cuts (`TestCompletedRestoreDoesNotCutARepairableLog`).

The same test found that a cut before a flushed entry made the intact store look like another history's, which a lagging peer's copy then replaced. A log is no longer cut while a store is past
its damage (`TestRestoreDoesNotCutALogBeforeItsStore`). Such a group needs `node export` and a rebuild. Keeping the store under the cut log was rejected: the catalog could lack a move that the store has seen.

**Open.** `TestKnownIssueDamagedLastSyncBeforeACrashIsNotRepaired` shows that no peer repairs the last sync before a crash.
