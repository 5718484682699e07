# Merging two ranges

A split could not be undone, so a partition whose load had passed kept its ranges, and the cost of each. [docs/architecture.md](../docs/architecture.md#a-merge) has the result, and
[split.md](split.md) the terms. Unless a figure is given, an option was rejected by reasoning, and not built.

## Joining the stores

| Option | Why not |
| --- | --- |
| A move whose receiver is the lower store | It copies once instead of twice. But the mover, the window, repairs and the scrub would all have to handle a store that serves some keys and hides others. |
| Link the upper store's tables into the lower one | Pebble ingests only tables whose sequence numbers are 0, and the two stores' sequence numbers are unrelated. |
| Copy the upper store while applying the command | The pause grows with the range. It remains as the path of a replica that is not prepared. |
| Copy into the lower store beforehand, as hidden keys | Every export, scan and digest needs a filter, and replicas would differ. |
| **An ordinary move, then a local export that the command ingests** | Chosen. The move keeps all of its promises unchanged. The export is volatile, so no crash needs a rule for it. |

The export reads one snapshot. Later changes are kept in memory, up to 32 MiB, and the sum of both must equal the upper store's digest.
The chunks and the changes overlap, so they need two ingests. The first sets `has_unmerged_records`, and an open that finds it removes those records and applies the command again.

A replica can need the upper store long after the command, so the catalog keeps it until a majority has applied the merge. A replica that has not is then repaired, and keeps the upper store's files until that has ended.
The merge becomes the range's owning operation, so that the rewritten records are read back like a move's.

## What the merged range inherits

| State | Choice | Rejected |
| --- | --- | --- |
| Epoch | The higher one, plus 1 | |
| Digest, counts | The sum. A provisional digest delays the merge. | |
| Version | The higher one | The sum doubles with each cycle of a split and a merge. |
| Write results | None, and a position above both. A repeated write is stale: it never applies twice, but its outcome is unknown. | The union helps only if the positions are close, because one floor must cover both tables. |
| Fence, snapshots | A new fence; snapshots end | |
| Change index | Starts at the merge, so a follower that missed it and the next backup copy in full | A repair could shrink its coverage to the lower range and copy only the upper one. That was designed, and not built. |
| Kept copies of earlier moves | The merge waits for their release, and `--keep-source` refuses it | A kept copy would need to follow a range that no longer exists. |

## After a restore

The reconciler could already make a group repeat a split. **The narrower ranges win** keeps that the only rule: if a group has lost a merge, the directory adopts the boundary again, and if the control group has, the group
repeats the split. Replaying a lost merge was rejected, because the upper range may have arrived after the disks were copied. That range is then recorded as lost.

## Measurements

`BenchmarkMerge` times the pause, with one prepared file for each 16 MiB of the upper range. It ran three times for each size on a shared machine.

| Files | Pause, ms |
| --- | --- |
| 64 | 10.5, 8.4, 9.3 |
| 4,000 | 260, 261, 243 |
| 16,000 | 960, 1,050, 1,017 |

By extrapolation the pause reaches 2 s at 32,000 files, or 500 GB.

## Tests

| Run | Result |
| --- | --- |
| `simulation.TestRandomMerges`, 2,000 seeds: 7,794 merges, and 33,834 writes repeated after one | One failure, in the simulator's own lookup of its model. Fixed. |
| `ownership.TestRandomFaultsWithMerges`, 3,000 seeds | 36 lost a part: a claim was blocked by an open move, an unfinished split or a merged name. Such claims are now suspended, and a queued move is aborted. |
| The same afterwards, 10,000 seeds | Seed 7798 did not converge. The simulation's healing steps always missed the comparison of all groups, which the real control group starts from its latest poll. With that corrected, all seeds pass. |
| `fault-test --range-operations 200`, first complete attempt | Two defects after 108 operations, both fixed. A lagging follower's preparation failed when it applied an earlier split. A relayed snapshot page of a merged range returned `NOT_FOUND` instead of a lost snapshot. |

## Independent tests

A model that wrote none of the merge read it, and then ran it on real processes. No run lost data, gave a wrong answer, applied a write twice or left a file behind. Each ran once.

The random runs split, merged and moved two partitions at five keys, from four concurrent commands. Meanwhile they compared these with a model: scans, snapshots, `MultiGet`, plain gRPC calls at any node,
follower reads, compare-and-swap counters, fenced batches, `partition show`, `list` and `verify`, and each backup's restore. Some clients paused for 0.9 s between calls, so their boundaries were stale.

| Faults | Duration | Merges, counted on each replica | Restored backups |
| --- | --- | --- | --- |
| None | 40 s | 318 | 23 |
| A kill of any node about every 2 s | 120 s | 629 | 46 |
| A node down for up to 25 s, then another; pauses; slow syncs; kills of a whole group | 200 s | 722 | 50 |
| The same, after the fixes below | 170 s | 1,010 | 53 |

The directed runs acted during a copy of 8 s: deletes and writes in the upper range, a drop and a new partition of the name, a drain, a move, a node's replacement, a full disk, damage in either range,
the loss of the group, and a rebuild of the control group. Others restored the group or the control group to before or during the merge, and the group to a merge source after a later split at the same key.
An import of 400,000 records passed about ten merges. Three merges of 200 MB under traffic delayed no write by over 106 ms.

| Found | Result |
| --- | --- |
| With the control group down, a client with the old boundary never reached its keys after a second merge, a split or a move of the merged range. | Fixed: after a failed lookup, the call asks the lower range. Reporting every merged name as merged was rejected, because a stale record in a third group can then send a client in a circle. |
| A follower that was behind once failed its preparation with "over 32 MiB changed". A unit test reproduces that with an upper store between the steps of an earlier merge, whose first step empties the change index. | Fixed with `mergeMutex`. |
| A snapshot that a split or a merge ended was reported as damaged, and a plan that a merge outdated as split. | The messages are corrected. |
| With the control group down, a client cannot find a range that was split off in a group that the lower part has left. No merge is involved. | A known issue. |
| `group drain` and `move start` wait for a running merge, and then fail because the epoch has changed. | Fixed: both plan again, up to ten times, if the partition no longer has the refused range at its epoch. A plan from a file is still refused. |
| A merge restarts a spare's copy of both ranges: it received 12.5 MB for 6.3 MB. | The known full repair. |

One wrong guess: a spare behind a link of 315 kB/s never caught up with traffic across a merge. It did not without the merge either.
