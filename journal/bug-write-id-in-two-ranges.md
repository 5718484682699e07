# One write ID applied in two ranges

**Found by** a model-run tester. A plain client put `a` with a write ID, and repeated the ID with the key `z` of another range. Both applied. Conversely, a repeated write with a sibling's position ended with an unknown outcome.

**Cause.** Both parts of a split continue the positions of one result table, so each accepted the other's IDs, or refused them, by chance.

## Options

| Option | Verdict |
| --- | --- |
| The upper part starts at a distant position | A table's positions are contiguous, so it would lose its results, and every write in flight at a split its outcome. |
| A range refuses a position that it has not issued | At most once, but a lost attempt before a split could never be repeated in the upper part. |
| The lowest range decides every ID | One range would take every write of the partition. |
| The issuing range decides, and can redirect | Chosen. It costs only where the position and the key are in different ranges. |

**Fix.** From cluster version 6, a node adds an offset from the range's name to each position that it returns, and subtracts it again (`internal/server/node/write_position.go`). The tables and their transfers are unchanged.
Another range's position is far outside a table, so it is stale there. The node then finds the issuer by its offset, and calls `RedirectWriteID`. The issuer returns the ID's result, or stores a redirect to a new ID in
the caller's range as that result. Each ID has one result, so all attempts follow one chain to one outcome. A redirect is an ordinary result, and travels with moves, splits and repairs.

A position from before the finalization is the same in all ranges. It stays valid for a repeated attempt, and a first attempt is refused with a new one.

**Tests.** `scenario.TestWriteIDAppliesOnceInAllRanges` sends each ID to three ranges at once, across two splits and two moves. `TestUnmetConditionIsTheResultInEveryRange`, `node.TestScopedPositionBelongsToOneRange`.

**A regression, found by another model-run tester.** `export` and `import` recognize a partition's creation by the high bits of its position, which the offset changed. The finalization
therefore ended both with "dropped and created again". They now remove the offset first (`TestCreationIndexOutlastsTheFinalization`). The previous release's commands cannot, so they must not run across the finalization.

**Cost.** A write with another range's position takes up to two more log entries and a read index. Its repetition waits while the issuer is unavailable; a first attempt waits 1 s, and is then refused as stale.
The Go client meets this only for a write whose answer is lost during a split. Other writes hash the range's name twice; [the benchmark](bug-multi-get-across-ranges.md#cost) has them.

## Still open: a merge evicts all results

A write whose answer is lost just before a merge applies at most once, but its outcome stays unknown (`TestKnownIssueWriteCannotBeRepeatedAfterAMerge`). I designed a fix, and did not build it.
The merged table must still start above both others, because a later split at the same key has the same name and offset. It would append both tables' recent results under derived IDs, and record
their windows, so that a missing result proves that an ID has not applied. The merge's ingest, `MergeableStore` and the replays would all have to carry results, and redirects among them would need new bases.
