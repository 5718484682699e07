# A move of one range deleted the only copy of another

**Found by** a model-run tester. A source kept its copy until the destination had read it back. The destination split the partition, sent the lower range away, lost its disks and was rebuilt.
When the lower range moved back in, the source deleted its copy, which was the only one of the upper range.

**Cause.** The mover released its copy once the destination had a later operation under the partition's name, and no store that was split off. The name covers only the lowest range, and
a rebuilt or restored group lists no such store because it has forgotten them. `group remove --force` likewise asked only the owner of the lowest range.

**Fix.** In a node, the mover releases a superseded copy only on proof that the destination has forgotten nothing (`catalog.AccountsForAllKeys`). In every other case the control group
releases it, once the partition is dropped or each of the move's keys is served. The forced removal uses that check too.

| Option | Verdict |
| --- | --- |
| Refuse the move into the rebuilt group | Not enough. A move that was already running leaves the same record, and so does its abort. |
| Store the destination's history with the move | It needs the finalized upgrade, and moves from before it would still need the control group. |
| Leave every release to the control group | A library host has none. `mover.Config.CanRebuildGroups` is for hosts that can lose a catalog. |

**Tests.** `TestMoveOfOneRangeIntoARebuiltGroupKeepsTheOnlyCopyOfAnother` and `TestForcedRemovalKeepsACopyWhoseUpperRangeIsNotServed`.

**Cost.** A copy that is still kept when its partition is dropped, or moves twice more, is freed at the control leader's next poll of that move.
