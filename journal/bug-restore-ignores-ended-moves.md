# A restored group disagreed with the directory about its moves

Model-run tests of the control group and of the operator's tools found six faults of `group accept-restore`. **Cause:** `FenceStaleEpochs` compared only names and epochs, and movers ran before it.

| Fault | Fix | Test |
| --- | --- | --- |
| A cancelled move ran again, and changed the owner without the directory. | A restored group proposes no command of a move before its fence, which ends every outgoing move. | `TestRestoreEndsOutgoingMoves`, `TestRestoredGroupAdvancesNoMoveBeforeItsFence` |
| An open move showed `ready` with the abandoned history, and hung. | Its tracker revokes or completes it at the destination, and the fence waits for that. | `TestRestoreEndsOutgoingMoves` |
| Two groups with opposite moves each refused until the other answered. | The restore is accepted at once, and a group that waits for its fence applies revocations. | `TestGroupsWithOppositeMovesCanBeRestored` |
| An old redirect passed for ownership, so the destination deleted the only complete copy. | The fence deletes it, and a redirect counts only above the directory's epoch. | `TestRestoresKeepTheOnlyCopy` |
| A restored destination deleted the copy that it kept for a lost source. | The fence lists those moves, and revokes them again. | `TestRestoresKeepTheOnlyCopy` |
| A dropped partition's records were served under a later partition of its name. | The fence has the creation IDs. | `TestRestoreDoesNotReviveDroppedPartition` |

The fence also finishes a move whose destination was removed. A drop releases kept copies, so `partition list` names each copy that `node export` can save of a lost partition.
The report of a removed node no longer justifies a restore (`TestRemovedNodeDoesNotJustifyRestore`).
New fields enable all of this, so earlier log entries replay unchanged.

**Cost.** A restore aborts the group's running outgoing moves, even if its disks were current, and the whole group waits for their destinations.
