# Audit: names taken for partitions, and absence taken as proof

Several bugs had one of two causes. Code from before ranges used a partition's name for all of its keys, although that is only the name of its lowest range. Other code deleted, denied or omitted
something because it had seen nothing. A model read the control group, the reconciler, the rebuild, the mover's release of its copy and the balancer's view of the records for both.

The rule is to act only on a positive and current answer, and to compare keys, not names.

## Changed

| Code | It assumed | Now |
| --- | --- | --- |
| Formation of data groups | 4.5 s of silence show that the cluster is new. | [A permit](bug-unmounted-cluster.md) |
| Denials of a partition, move, group or node; the lists of partitions and moves | The records have everything, unless they are empty. | [One check](bug-incomplete-partition-list.md) for lost, old and unconfirmed records |
| The balancer's settings, and other requests that name no partition | Empty records may store them. | Refused without a permit |
| The drop's guard | A range that does not answer is intact, and so is one with a redirect. | [Served, lost or unknown](bug-drop-of-intact-ranges.md) |
| `export --except-group` | A group has lost all of its ranges or none. The listed ranges cover all keys. | Both are checked. |
| The mover's release of its copy | A later operation on the name covers all keys. No split-off store means no split. | [It needs proof](bug-kept-copy-of-split-range.md), or the control group decides. |
| `group remove --force` | The lowest range is the partition. "Not found" means dropped. | Every range of the move must answer. |
| The control group's release of a kept copy | A range without its entry, or with a later one, was dropped. A merge or a rebuild also causes that. | The lowest range's entry must show the drop too. |
| A split | The directory's atomic prefix is the latest. | [The higher ID wins.](bug-reverted-atomic-prefix.md) |
| A recovery under old records | A split that the directory lacks did not happen. | [Later claims show it.](bug-quarantined-unmoved-range.md) |
| A recovery at version 4 | An earlier survey has shown every copy. | [The leader checks its catalog.](bug-recovery-deletes-rolled-back-copy.md) |

## Read, and left as it is

| Code | Why it holds |
| --- | --- |
| The collection of incoming copies | It needs a read of every later range, and quarantines what a rebuild has missed. |
| The end of a move without its source | Only an activation or an applied revocation at the destination ends it. |
| The discard after a pending abort | It takes a missing entry for a drop. A merge also removes one, but only of a range that its group serves. |
| `group remove` | It needs an answered poll without stores, or `--force`. Unconfirmed names stay reserved. |
| The rebuild | It waits for each group that is not declared lost, gives gaps between ranges an entry, and tracks no kept copy of a partition that only seems dropped. |
| The balancer's input | It pauses under outages and under old, lost or unconfirmed records. A range without a description counts as unavailable, not as empty. |
| `partition discard-copy` | It names one range, and deletes only a quarantined copy that a current read has shown. |
| A list that omits a partition dropped during the call | The denial behind that now has the same check. |

## Open

A partition of the third release whose name has the form of a range's is still taken for a range. `TestKnownIssueEarlierPartitionWithARangeNameIsNotListed` shows that.
