# A restore quarantined a range that had never moved

**Found by** the model that wrote the reconciler, which listed it as not built.

A group and the control group were both restored to before a split, and one part had moved since. The group's copy overlapped the later claim of that part, so all of it was quarantined.
Only `node export` reached the other part.

**Cause.** A restored group replayed only the splits that the directory had.

**Fix.** Under old records, the bounds of a later claim show the split (ownership/inferred_split.go). The group replays it, and the existing rules then quarantine only the part that has moved.

- The split's ID is lost. The replay takes the lowest unused one above the group's operations, which must be below the later claim's, so that claim still wins.
- Both claims must be from one creation. Otherwise the copy of a dropped partition would fill a lost range of its successor. Inventories now report the creation's ID.
- The leader fills in the store's atomic prefix, so the replay needs cluster version 6.

**What remains.** The whole copy is still quarantined before the finalization, if either copy arrived by a move before it, or if the moved part is just between the commit and the activation of a further move.

**Tests.** `TestRestoreUnderOldRecordsKeepsTheRangesThatNeverMoved` and `TestRestoredCopyOfADroppedPartitionFillsNoRangeOfItsSuccessor`.
