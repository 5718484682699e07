# An upgrade hid a partition whose name looks like a range's

**Found by** a model-run review of the project's records; an expected-to-fail test had shown it.

## How it showed

The third release accepts any name. After an upgrade, a partition whose name ends in `#`, 20 hex digits and a valid checksum was not listed and could not be dropped. Once the partition that its name
points to existed, a restore of its group quarantined it.

## Cause

Ranges and partitions share one namespace, and the control group took an entry's or a claim's partition from its name alone.

## Fix

Only a range with a start key has a derived name, and each entry, claim and move stores that key. `messagepb.ResolvePartitionName` uses it, in the directory's index, the reconciler, the rebuild and the command line's views.
A drop refuses a name only if its entry has a start key, or does not exist. No stored field changes.

Refusing the finalization until such a partition is gone was not needed: a split whose upper range would get that name is already refused, as for a collision of hashes.

## What remains

The partition keeps its name, so it cannot be split, get an atomic prefix or be pinned, and it shares the fair share and the priority of the partition that its name points to.

## Tests

`TestEarlierPartitionWithARangeNameStaysAPartition` runs the third release, and replaces the expected failure. `ownership.TestRestoreKeepsAPartitionWhoseNameLooksLikeARangeOfAnother` has the quarantine.
