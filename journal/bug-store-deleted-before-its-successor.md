# A follower deleted a range before it had the merged one

**Found by** a model-run tester. A follower was down during a merge. At its start it deleted its store of the upper range, and then began a full copy.
When the group was lost during that copy, `node export` saved only the lower range.

**Cause.** A replica deleted whatever its catalog no longer listed, although the catalog can be far ahead of the stores. Reading the code showed five more paths to the same loss:

| The follower missed | What deleted the records |
| --- | --- |
| A merge, and got a snapshot | The snapshot, or the removal of unlisted stores |
| A split and its merge | The split itself, which left no clone for a store that was no longer listed |
| A split, and the move of the lower range | The removal of the parent, unless that was open |
| A split, and too many writes | The end of the parent's full repair, while the upper range's was still running |
| Any of these with a full disk | The early deletion of stores that the leader no longer lists |

**Fix.** One rule: files of a store stay until the local copy of each successor holds its records durably (`move/store_retention.go`). The catalog already named a store's ancestors, and now also names
its merge sources. Both lists are bounded. A store whose list is full counts as a successor of every store. `node export --old-copies` lists what is kept.

| Option | Why not |
| --- | --- |
| Release the source only when every member has merged | The peers keep a second copy for as long as a node is down, and a node with an old disk still deletes its own. |
| Delete nothing while any repair runs | A drop could no longer free the space that the repair waits for. |
| Let the follower apply the merge from the kept store | It would save the full copy, but not after a snapshot. Not built. |

**Tests.** `TestFollowerKeepsItsRecordsUntilTheirNewRangeIsRepaired`, `TestFullDiskKeepsTheSourceOfAMergeThatItLacks`, `TestSuccessorsFollowSplitsAndMerges`, `TestNodeExportListsTheStoreOfAMergedRange`.

**Cost.** During such a repair the node needs space for the old stores too. A follower whose disk is full no longer frees a store whose split or merge it has missed, so it lags until an operator frees space.

**What remains.** A second full repair of a parent replaces its superseded store, even if the upper range's first one has not ended. A full follower can still delete a store that only a full list would have named.

**A full list kept unrelated stores.** A model-run tester dropped a partition while a follower was down, and filled a range of another one that had 8 ancestors. The follower kept the dropped store for that range's repair, which waited for the space.
A snapshot now removes a store at once if its record in the follower's previous catalog names another partition. Another nonzero `creation_id`, which a split copies, also suffices unless the list of merge sources is incomplete.
Tests: `TestFollowerKeepsAnOmittedAncestorButNoStoreOfAnotherPartition`, `TestIncompleteMergeHistoryExcludesOnlyOtherPartitions`.
The store still stays if the follower stops between the snapshot and the deletion, if the snapshot is not known to continue its history, or if it applies the drop of a split partition from the log before its store has applied that split.
