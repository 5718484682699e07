# The embedded example's term and vote had no checksum

Found by a model-run review of the example.

## How it showed

By reading: a node with a damaged term or vote would start, and could vote twice in one term.

## Cause

Bolt has no checksums on its items.

## Fix

The term and the vote are one item with a checksum. A node exits with the steps to take if that item is damaged or missing. The first start converts
the items of an earlier release.

## Test

`TestElectionStateSurvivesAnUpgradeAndIsVerified` in examples/embedded/kv.

## Cost

The first release cannot start on a converted log.
