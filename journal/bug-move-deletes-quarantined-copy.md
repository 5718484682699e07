# A move deleted a quarantined copy, and a returning group went unreported

Found by a model-run review of what happens when [a forgotten group](bug-old-control-records.md) returns. All three cases were reproduced with the control group's fake
data groups, which use the real catalog. On real processes, the plain case already left both copies (`TestGroupThatReturnsAfterItsPartitionWasCreatedAgainLeavesBothCopies`).

**Symptoms.**

1. The returning group was moving its partition to the group that had the second one. That copy was quarantined, and the move then replaced it.
2. A source was rolled back into a move, and its destination was declared lost. The destination returned, and its copy was quarantined. The move's abort then discarded it.
3. A new group had taken the forgotten group's ID. The forgotten one served its partitions, and `status` showed nothing.

**Cause.** A quarantined copy is stored as that of a revoked move, which a later move replaces and an abort discards. An announcement of another incarnation was ignored.

**Fix.** `QuarantinePartition` carries the highest operation ID that the records or any group know, and no move up to it removes the copy. `status` reports a second group
while that announces itself with partitions and this cluster's registry. A move that an operator starts after the quarantine still replaces the copy.

A model-run test of the fix found that no client reached the returning group's partition if that one won. The redirect had its epoch, which was not above that of the
directory's other creation. It now is.

**Rejected.** Raising the name's highest ID instead: the group's report would then prove even current records old.

**Tests.** control/returning_group_test.go.

**Cost.** One field in the command and one in the catalog. Earlier entries lack it, and replay unchanged. The second group is only reported, and serves the clients that still have its route.
