# An upgrade made a partition with reappeared keys unreadable

Found by a model-run test of the example.

## How it showed

Deleted keys had reappeared on all three nodes under the first release. After the upgrade, the partition answered only 503.

## Cause

The [check at a start](bug-example-damaged-manifest.md) took every replica for damaged, so none could supply a repair.

## Fix

The first check of a store of format version 1 accepts more records than the digest counts, logs that, and stores the difference. Later checks accept
exactly that difference. Accepting any surplus was rejected, because a lost table of deletions also gives one.

## Test

`TestOnlyTheSurplusOfAnEarlierReleaseIsAccepted` in examples/embedded/moves.

## Cost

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
Two followers that differ from the leader [waited for each other](bug-example-two-repairs-wait.md).
