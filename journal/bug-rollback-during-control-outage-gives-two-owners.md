# A rollback during an outage of the control group goes unnoticed (partly open)

Found by a model-run test of the store.

**Symptom.** While the control nodes were stopped, a source was backed up, completed its move, and was restored across a reboot.
Both groups then served the partition, and `status` showed nothing. The source's other partitions served their old values.

**Cause.** The control group's record of the source was older than the backup, so the disks passed their check. Only direct polls
raised that record, although other groups knew more.

**First attempt.** A new control leader that found a running move compared the owners, and quarantined the older copy. That copy
served until then, the group's other partitions were never fenced, a leader that was only cut off compared nothing, and the
directory then counted as old.

**Fix.** The record's committed index now also comes from every other source, and a group whose logs end below it is fenced before it serves:

- The destination of a move knows source indexes: those of its checkpoint, of the prepared freeze and of the commit. The source now
  stores a destination index with the commit and the delivery (catalog/witness.go). A group that starts from unproven disks waits until the
  other group of each running move has been asked (control/move_witness.go). If that group has not started either, a majority of its logs answers,
  so two groups never wait for each other. A move's record names the histories that its indexes belong to; after a rebuild or a restore they count for nothing.
  A model-run test showed that a move which continued after a restore or an upgrade then never became a witness again. Its histories are now updated once
  it is known to have no abandoned index (`TestMoveRemainsAWitnessAfterARestoreOrAnUpgrade`).
- The control leader polls an unreachable group through the other control nodes and one other data group, and a leader that receives no polls
  sends its status. The committed index of a leader that has not checked its disk counts too: stopping the nodes for the copy makes every leader such a one.

The owners are now compared after every election, and whenever a group answers again. If the second owner comes from a move that the records know, that
move is completed, and the directory stays usable.

**Tests.** `TestOtherGroupOfAMoveExposesARollbackThatTheControlGroupMissed`, `TestRollbackOfAGroupThatOnlyOtherGroupsReachedIsFenced`,
control/move_witness_test.go, `TestNewLeaderFindsASourceThatWasRolledBackUnnoticed`. The original reproduction now requires the fence, and then accepts the restore.
It first still failed, because it stops the control group before a new group's progress is first saved. That record is now stored with the move.

**Cost.** After a power loss, a group with a running move waits for the move's other group. Each election causes
one more poll of every group, and each unreachable group six relayed calls per second. The catalog and the move's record have new fields.

## What remains

**Undetectable.** Suppose that from the copy to the rollback no node outside the group has durably learned an index of its log. Compare that with a
group that loses power at the moment of the copy. At the next start, the group's disks, its empty memories and everything outside it are the same in
both cases, so any rule that serves the second serves the first. That needs an outage of the control group or a complete cut, and no move that copied a later
write; or a copy from the last 2 s, by which the record lags. Closing
it means that a group acknowledges no write without an outside witness, or needs an operator after every power loss.

**Detectable only by waiting.** The first fix let a group start once its only witness had been down for 20 s. It
[now waits](bug-rollback-starts-without-its-witness.md).
