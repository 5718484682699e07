# The balancer deleted copies that an operator still needed

Found by a model-run tester, as two cases.

## How it showed

- After `group accept-restore`, `status` named a kept copy that was newer than the served one, and told the operator to export it. The balancer moved the range first. That released the kept copy, the only one with an acknowledged write.
- After a cancelled `move reverse`, the balancer moved a range whose move had `--keep-source 24h`. The move could no longer be reversed.

## Cause

Any later move or merge of a range releases the copy that its previous move has kept. The balancer knew one reason to wait, `--keep-source`, and looked for it only in the range's latest ended move with equal bounds.
That was the cancelled move in the second case, and no move at all once a restore had changed the bounds. It did not know of restores.

## Fix

The control leader derives the restrictions from the same version of the records as the ranges, for every range that overlaps an ended move (`listKeptCopyRestrictions`). A range stays while `move reverse` would accept
that move, and while its source keeps a copy and its destination has been restored since.

The trackers' finding that a kept copy is newer was not used: it arrives some time after the restore, and a new control leader starts without it.
An operator's own move is still not refused, as [Disk copies](../docs/disk-copies.md) describes.

## Cost

After a restore, the balancer also leaves a range whose kept copy is not newer, until the read-back releases that copy.

## Tests

`TestBalancerLeavesAReversibleMoveAfterACancelledReversal`, `TestBalancerLeavesARestoredRangeWhileItsFormerOwnerKeepsACopy` and `TestRangesWithAKeptCopyStay`. They use the new field, so the tester's two scripts show the difference on real processes.
