# Moves whose source loses state

## Repairs empty the change indexes

A repair does not record the keys that it writes, so its replica's change index starts over. If that happened to every reachable source replica while a move was
paused or waiting, the move aborted, and blamed the pause or the write rate. Replacing the source's disks one by one is enough
(`scenario.TestCopyRestartsAfterEverySourceDiskIsReplaced`).

| Option | Verdict |
| --- | --- |
| A repair records each batch's keys at the batch's last index | Not built. An export that ends inside such a batch omits keys that another exporter then omits too, and a repair from an empty disk has no batches for the past. |
| A repair also copies its peer's change index | Not built. It would keep the move's progress, but adds a third kind of transfer, of up to 4 GiB. |
| The destination empties its store in place | Not built. Repairs rely on coverage that only grows. |
| **The destination replaces its store, and the copy restarts** | Chosen. It costs one more copy, and uses the existing creation and removal of stores. |

- The move still aborts if a change index is near its limit, because another copy would end the same way.
- The restart waits a minute for a source replica that is down, since that one may have the changes.
- An `Ingest` names its store, so a delayed one cannot ask the new store for files of the old.
- A restart names a source index at which the partition was not frozen, and is ignored if a later attempt has prepared the store. Without that rule,
  `simulation.TestDelayedRestartReplacesNoPreparedStore` commits an empty partition.

2,000 simulation seeds had 249 restarts and no violation.

## The source group is rebuilt

Only the source's mover told a destination to discard an unprepared move, so a rebuilt source left the partial copy and its reservation there for good. The resolver
now runs for every incoming move, and until the Prepare it asks the source's leader every 5 s. It discards the move if that leader, after a ReadIndex round, has aborted it or has no record of it.
A follower's answer would not do, because it may be replaying its log. The catalog still refuses to discard a prepared move without the source's decision.
