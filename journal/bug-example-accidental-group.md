# An accidental second group of the embedded example overwrote the first

Found by a model-run test of [the markers for restored disks](bug-example-restored-majority.md).

## How it showed

All three nodes started once without their volumes, and formed an empty group. The volumes returned one at a time. Each node replaced its log by the
empty group's, and every record was lost.

## Cause

Nothing distinguished two groups with the same members and addresses, so the higher term won.

## Fix

A node forms no new group in a directory that its markers know. For another path, or without markers, each group has a random identity, and a returning
node waits until all members have it. Comparing the logs instead fails, because two groups use the same terms and indexes.

At first only a rebooted node compared identities, and a model-run test erased a group with one foreign directory and a restart. The marker in memory now
holds the identity, and proves no log of another group. The same test found that a group which had formed with mixed releases elected no leader after its
upgrade. Such a group then got no identity.

## Test

`TestEmptyDirectoriesReplaceNoGroup` and `TestReturningDirectoryDoesNotJoinAnAccidentalGroup` in examples/embedded.

## Cost

To reuse the paths and addresses of a deleted group, an operator deletes its markers. Two groups that earlier
releases had formed kept the same identity until [a later fix](bug-example-earlier-groups-share-identity.md).
