# One reconciler decides ownership

## Problem

Four places decided who owns a partition: the move's tracker, two comparisons of the groups, and the catalog's end of a forced recovery. The first three mixed
their rules with calls, so only two seeds of real processes and hand-picked interleavings tested them. All compared names, which misses a rolled-back range beside
its moved half. Each election made every group list its partitions. The fourth deleted a restored partition that had been dropped since, and named it nowhere.

## Options

| Option | Result |
| --- | --- |
| Gather all evidence, then call one function | Rejected. A healthy move needs one cheap read every 100 ms, and a linearizable read costs a poll. Some reads must also follow a proposal. |
| An explicit state machine for each move | Rejected. The rules are sequences of up to five requests, and each would need its own state. |
| **Run the rules again with the answers so far** | Chosen. A rule reads like sequential code. The first answer that the round lacks becomes the result of the call. A step costs a repetition of a few comparisons. |
| Find conflicts by comparing each changed group with the directory | Rejected. A claim can become unassigned without any change in its group. |
| **Keep each group's latest claims in an index** | Chosen. A poll carries a digest of the claims. An election now lists no group instead of all, and a creation lists one. A leader of the previous release sends no digest, so its term and counts stand in. |
| Quarantine only in `Catalog.Apply` | Not enough, because that waits for the cluster version. The reconciler sends the existing `QuarantinePartition` first, and version 5 makes the catalog do the same for what is left. |
| Replace the witnesses of a move by a map in the catalog | Not built. It is a stored field, so both designs would have to exist until finalization. The witnesses are evidence for admission; only their one decision moved. |

A first guess was that the code would shrink from 800 lines to 400. It grew by about 850: the rules kept their size, and the round, the claims and their index are new.

A quarantine frees no space, which the deletion did. `partition discard-copy` is therefore new. At first a later creation or move of the name replaced the
copy, because the documented procedure after a restore creates the name again. That procedure drops the name first, so version 5 now refuses both; see below.

## What the simulation found

3,000 seeds of 600 steps take about 3 s on four cores. All three faults were in the earlier code too.

| Seeds until it failed | Fault | Fix |
| --- | --- | --- |
| About 7,000 | Restored records repeated an unfinished creation before the groups had reported. A rebuilt group accepted it, beside the group that the partition had moved to. | A creation waits for confirmed records. |
| About 70,000 | A source was rebuilt between the read that showed its redirect and the abort. It accepted the abort, so a completed move was recorded as aborted. | Every abort requires the move or the partition at the source. That made the read unnecessary. |
| About 100,000 | A destination was rebuilt after its revocation, and then activated the move. The directory kept the source. One step earlier, the source reverts its commit and both serve. | A destination in a new history must accept the revocation again. If the move has completed, the record follows. |

The other failures were not fixed. They became the limits of that time, under which the checks require only one owner after healing:

- A late `CreatePartition`, `PutMove` or `DropPartition` reaches disks that have forgotten its end. This was the commonest: about one seed in 500. A command would have to name the
  history of both ends, which the rebuild of the control group needs as well.
- Old records complete a recovery while no group claims the partition, between a commit and its activation. An inventory would have to list prepared copies.
- A control backup from an abandoned history gives two operations one ID.
- At cluster version 4, a late `ApplyDirectoryOwnership` that crosses a second restore still deletes a store.

The checks recognize only the common forms of these limits. Of 300,000 seeds, 6 still fail, and each was read. In 101382, 268858 and 299826 an `Activate` from an abandoned history arrives after a
restore. In 213092 and 262499 a backup from an abandoned history is restored, and in 263656 version 4 deletes an empty store that a repeated creation has made. Requiring
the exact prepared attempt in `Activate` would end 101382, and was not tried.

One mutation survived: an `ApplyDirectoryOwnership` that covers no operation. The quarantines before it already do that work, so it was dropped from the list.

## Limits that were closed later

The release of cluster version 4 has the code of all three. Each fix was removed once, to see its test fail.

| Fault | Invariant | Without it |
| --- | --- | --- |
| A late creation, drop or `PutMove` reaches a restored or rebuilt group | The request names the group's history, and the leader refuses it in a later one | 2 of 3,000 seeds fail |
| Old records complete a recovery between a commit and its activation | A restored claim loses if two other groups have a later move of its name | A scripted run has two owners. None of 12,000 seeds reaches it. |
| A creation or a move deletes a quarantined copy | At version 5 only `DiscardQuarantined` and a drop delete one | 32 of 3,000 seeds fail |

- The history is a header of the call. A field of the command would be logged, and so would wait for the cluster version. The leader's check is enough, because a
  replica adopts a history only by being opened again. Other commands name none: a stale record of the history must not hold back a quarantine.
- Inventories already listed the incoming and the outgoing moves, so no prepared copies had to be added. An incoming copy alone is no evidence: the restored group can be
  its source, and have the only complete copy.
- The refusal also aborts an open move into a restored group that has an earlier copy of the same partition. A move learns of it only at `BeginIncoming`, so `move start` succeeds and the move
  then aborts with the reason. The rebalancer does not avoid such a destination.

The last limits have their own entries: the [late `Activate`](late-activation.md), with the deletion of quarantined copies at version 4, and the
[commands and IDs of a restored control group](control-starts.md).

## Not built

Empty records already quarantine duplicates and free nothing. A rebuild of the control group must still adopt the remaining claims and the open moves, whose specs no inventory carries.
A claim with outdated bounds is quarantined whole; nothing trims it to the keys that are still its own.
