# Cluster version 6

## The problem

Commit d82e904a was released with cluster version 5. The balancer, spares, zones, merges, the rebuild of the control group and the speed work were written as if that version were
still open. Beside that release they would have stopped its nodes, or made their catalogs differ: a move's `creation_id` alone did the latter in every move.
[cluster-version.md](cluster-version.md) has the mechanism, which is unchanged. A cluster at version 4 finalizes straight to 6.

A model read the whole difference between the two commits. The tests at the end check the result against the release's own binary.

## Commands, and what they do

`catalog.GetIntroducingVersion` returns 6 for each of these, so the proposer refuses it earlier, and its entry has format 6. A kind that the function does not list counts as 6.

| Command or field | Who omits it below version 6 |
| --- | --- |
| `MergePartitions`, `ReleaseMergeSource` | `partition merge` is refused. |
| `MoveSpec.creation_id`, `BeginIncoming.creation_id` | `AuthorizeCommand` clears it, and the mover copies it. |
| `ApplyDirectoryOwnership.aborts_undecided_moves` | `recoverFromGroups`, by the group's own version |
| `AdoptControlStart.rebuild_id`, `QuarantinePartition.is_incoming` | They follow a rebuild, which is refused. |
| `Write.redirect`, and the result that it stores | `RedirectWriteID` is refused, and a refused batch only looks its result up. |
| `SetClusterVersion` to 6 | The finalization checks every member. |

One old command had a new result: a replayed `SplitPartition` may revert a merge, and so passed a fence that version 5 enforces. `checkSplit` asks the catalog's version,
and so does `splitPartition` before it gives a replay's store a derived ID and `replayed_split_id`.
`checkSender`'s new refusal needs an adopted rebuild, and every other change to `Apply` needs one of the commands above.

## Stored state

| State | Gate |
| --- | --- |
| Catalog: `control_rebuild_id`, `merge_redirect`, `merge_source`, `merges`, `StoreRecord.creation_id` | Only the commands above set them. |
| Control records: `rebuild`, `balancer/settings`, `balancer/history`, `DirectoryEntry.merge_id`, `Move.balancer_reason` | The rebuild, the balancer and merges are refused. The release fails every load on an unknown record. |
| `DirectoryEntry.atomic_prefix_id` | `setAtomicPrefix` omits it. |
| `StoreState.has_unmerged_records`, and the files of a prepared merge | Merges are refused. |
| A store's directory `prepared-links` | No split is prepared. The release could never delete such a store, and its silence would delay each split by 30 s. |
| `ReplicaMetadata.zones` | `recordZones` |
| `spare.json` | None. The release ignores the file, and the planner uses no spare. |
| The permit of a new cluster, and `unreferenced/` in a backup's location | None. The release reads neither directory. |
| `node.json`, the catalog's and the entries' format numbers | They follow the version. |
| Tables, staged files, the Raft log, `scrub.json`, `pacing.json`, sync markers, backups | Same formats. The table writer has new code for the same columns. |

## Calls

| Call or field | With the other release |
| --- | --- |
| `Backup.ReadFile` was removed, and `Backup.UploadChunk` had another protocol under the same name | No backup, restore or load worked between the releases. Both methods are back, the new upload is `UploadFile`, and a command uses the new ones from version 6 on. |
| The `Backup` service after the finalization | It would have refused the release's command, which then retried in silence. A command applies no entry, so the service keeps accepting version 5. |
| `chooses_group` | The release discards it, and refuses group 0. It is refused below version 6, so that the result does not depend on who leads. |
| `Restore.group` | The command keeps the group that it named. At first it did so only for `BeginRestore`, and a renewal that won a race left it waiting for group 0. |
| `MergePartition`, the balancer's methods, `RebuildControlGroup`, `SpareRegistry` | New methods, which the release refuses. The command line names the finalization. A spare retries. |
| `RemoveNodeRequest.requires_learner` | It must not be ignored. Only the planner sends it, at version 6. |
| `control_rebuild_id`, `includes_catalog`, `requested_preparation`, `Refusal.is_merged` | They need a rebuild, a preparation or a merge. |
| `is_abort_late`, `accepted_restore_count`, `is_shutting_down`, `is_changing_members`, `reached_node_ids`, `blocked_ms`, `forwarder_timeout_ms`, `time_scale`, the follower reads' `slowdown`, a write's `bounds`, the new status fields | Ignoring one gives the release's own behavior. |
| `MultiGetRequest.requests_change_token` and `change_token` | The response echoes a token. Without one, the client compares the range's versions. |
| `Route.creation_id`, `OwnedPartition.creation_id`, `Partition.is_lost`, `cluster_permit` | Their zero values mean the earlier release, or no evidence. |
| Write positions that name their range | A node returns them from version 6 on. A client treats them as opaque. |
| A late abort's `RevokeIncoming` | A command of version 4. |

The two released streams are the one second implementation, about 200 lines. The alternative was a time without backups in each upgrade. They can go with the support for version 5.

## Costs

Below version 6, a move stores no `creation_id`, so a later rebuild can change that of its partition. A recovery under old records continues undecided moves, as the release does.
Splits are not prepared, and backups have the release's pacing. None of these was measured.

## Tests

- `TestCatalogIsCompatibleWithPreviousRelease` now also compiles its driver into d82e904a: 300,000 commands of all 31 kinds give the same verdicts and bytes, and each new field needs
  a version above 5. Random commands almost never replay a fenced split, so `TestReplayOfAFencedSplitIsRefusedAtClusterVersion5` has that case.
- `TestVersion5ClusterUpgradesUnderTrafficAndRestoresItsBackup` upgrades, rolls back, upgrades and finalizes nine processes with split partitions and a running move. In its first two runs no
  request failed, and the longest write gap was 268 ms.
- `TestEachCommandWorksOrIsRefusedBeforeTheFinalization` runs the command line from both releases: the new one on old nodes, and both on upgraded leaders beside an old follower. Then every node goes back.
- In one run outside the suite, a program with that release's Go client wrote, read and scanned four keys through 14 splits and 14 merges at version 6: 4,802 rounds, with no error and no wrong answer.
- `testdata/upgrade/d82e904a.zip` has that release's data directories, and its full and incremental backup of a split partition.
