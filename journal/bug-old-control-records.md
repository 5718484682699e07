# A restored control group reused IDs

Found by a model-run test of the operator's tools. The control nodes were restored from copies that preceded one move. The next move got that move's ID, was
reported as `completed` with the other partition's digests, and rerouted a partition that had not moved. `group drain` then called the group with its only copy empty.

**Cause.** The control group trusted its ID counter, `pollMove` matched a move by its ID alone, and `group drain` and `group remove` read only the directory.

**Fix** (control/inventory.go). Each group's record has the highest ID that was sent to it, and each poll brings the highest that it has applied. A higher one is
stored as proof. Creations, drops, moves, removals and restores are then refused, and a lookup miss is no longer final. `pollMove` compares the partition and
the destination. A drain and a removal need the group's own report, and a group that has held partitions cannot register.

Comparing with the cluster's counter was the first design. Operations on other groups would raise that past the proof while its group was down.

**Not detected:** a lost operation on a group that is down, until it returns, or on a group that the old records lack. Refusing all operations while any group is
down would cover only the first, and one lost group would then block the recovery of every other. `TestKnownIssueOldControlRecordsPassWhileTheirProofIsDown` shows it.

**Tests.** `TestOldControlRecordsChangeNothing`, `TestUnavailableGroupIsRemovedOnlyByForce`. Control nodes now also notice their old disks themselves, so the original reproduction was repeated with
`group accept-restore 0` added.

**Cost.** Old records cannot be repaired in place. A new control leader delays those commands and lookup misses until it has polled every group, up to 3 s if one is down.
`group remove` needs `--force` for a group that does not answer.
