# One damaged byte discarded a whole log, and one failed read fenced a replica

**Found by** model-run tests of the consensus layer and of repairs.

**Symptoms.** Different damaged bytes in two logs stopped a group, and in three they lost it. A single EIO from an intact log fenced its node until a manual restart.

**Cause.** Any damage replaced the log by an empty one at the start, and any read error counted as lost state.

**Fix.** A failed read opens the replica again, so one place classifies it. `raftlog.OpenDamaged` erases nothing, and lists the gaps between valid records; a missing
segment and an unreadable block are gaps too. The replica is fenced, and leaves that state in one of three ways:

- A group with a quorum grants it a new replica ID, as before.
- A peer whose log has the entries on both sides of a gap supplies those between them, also from beyond its own damage. They are written in place, so the sync marker still
  applies. A later hard state and metadata record must be intact, because the gap could otherwise hide a vote.
- `group accept-restore` cuts the log at its first damage.

Matching one payload by its header's checksum would have been simpler, but a lost sector takes headers with it.

**Tests.** `raftlog/repair_test.go`, `TestUnreadableLogReopensTheReplica`, `TestDamagedLogsAreRepairedOrCutByTheOperator`.

**Cost and limits.** One more peer call. Not repaired from peers: a gap over 32 MiB, one after the last entry, hard state or metadata record, and one whose entries no single peer has intact
together with both neighbors. A log with a damaged manifest is still set aside as `log.discarded`.
These matter only if a majority is affected. The manifest has the only copy of the snapshot and the checksums' seed, so its repair needs a format change, which was not tried.
`raftlog/known_issue_test.go` shows both cases.

A model-run test of this fix found that any higher restore count cut a damaged log before its repair was tried, also that of a completed restore. The repair now comes first, and only a
restore in progress cuts (`TestCompletedRestoreDoesNotCutARepairableLog`).

The same test found that a cut before a flushed entry made the intact store look like another history's, which a lagging peer's copy then replaced. A log is no longer cut while a store is past
its damage (`TestRestoreDoesNotCutALogBeforeItsStore`). Such a group needs `node export` and a rebuild. Keeping the store under the cut log was rejected: the catalog could lack a move that the store has seen.
