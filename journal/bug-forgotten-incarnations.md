# Rebuilt control records admitted the disks from before a data group's rebuild

**Found by** a model-run tester. Group 2 was rebuilt, and later the control group. When the earlier volumes of group 2 were mounted again, they served old values and acknowledged writes.

**Cause.** Only `superseded_incarnations` excluded those disks, and rebuilt or restored records lack entries of that list. An incarnation that it did not have counted as a later one.

**Fix.** After a rebuild of the control group, the answer to a starting node lists its incarnation as superseded unless it is the recorded one (`isIncarnationExcluded`). Restored records do the same once the group has
confirmed them. The answer is not stored, so one node cannot exclude a running group. A poll that finds another incarnation with a replaced control group's registry does store it, and the next poll stops that group.

| Option | Verdict |
| --- | --- |
| Keep the list in the rebuilt group's catalog | Rejected. It is lost with a group that is declared lost and then rebuilt. |
| Exclude other incarnations only under confirmed records | Rejected for rebuilt records. The power loss that changes the mounts also makes them unconfirmed. |

**What remains.** If the earlier disks are the first that a rebuild sees, it adopts them. The later ones are then fenced.

**Tests.** `TestRebuiltRecordsExcludeEveryOtherIncarnation` and `TestRestoredRecordsExcludeOtherIncarnationsOnceTheyAreConfirmed`.

**Cost.** Restored control disks can be from after a rebuild of the control group and before one of a data group. If that group restarts before its first poll, it needs `accept-restore`.
