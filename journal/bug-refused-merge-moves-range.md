# A refused merge had already moved its upper range

Found by a model-run tester.

## How it showed

Before `cluster finalize-upgrade`, `partition merge` of two ranges in different groups moved the whole upper range, and then failed because merges need cluster version 6.

## Cause

The command first joins the ranges' groups with an ordinary move. Only the merge itself checked the version.

## Fix

The command checks the version first.

## Test

`TestVersion5ClusterUpgradesUnderTrafficAndRestoresItsBackup` requires the refusal, and the range in its group. It fails without the fix.
