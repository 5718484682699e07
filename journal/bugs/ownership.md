# Bug notes: ownership after a restore or a rebuild

Each note describes the code of its time. Comments refer to a note by its heading.

## accepted-reboot-aborts-moves

**Accepting a rebooted group aborted its outgoing moves.**

Found by a model-run test of the store.

**Symptom.** One source node was down, and another rebooted. After `group accept-restore`, each move out of the group aborted
although every running disk was current. While the destination of such a move was down, the source served nothing. This was a
regression of [old-disk-votes](old-disks.md#old-disk-votes).

**Cause.** The command cannot tell current disks from old ones. Old ones may lack a move's commit, and only a revocation at the
destination excluded that. One fence completed the restore for the whole group.

**Fix.** The fence now suspends only the partitions of running moves, and the others serve (catalog/suspension.go). A source
commits only a move that its destination has prepared. So if a linearizable read of the destination shows no prepared attempt, no
commit was lost, and the move continues (control/restored_source.go). A copy whose checkpoint is past the source's last write is
revoked as before, and the comparison of digests before every commit finds any other record of a lost history. Old disks can also
lack an abort that is still in flight, so the activation of a discarded move is now rejected; it used to count as a repetition.

**Rejected.** The control group's record of the logs lags them, so passing it proves nothing. A check for an activation alone
misses one that is in flight. A new move that takes over the copied ranges would need terms in every checkpoint.

**Tests.** `TestMoveSurvivesAcceptedRebootOfItsSource`, `TestAcceptedSourceServesWhileTheDestinationOfItsMoveIsDown`, and
control/restored_source_test.go.

**Later fix.** A move that had ever attempted a cutover was still aborted. The source now records the latest attempt that it has unfrozen. If that is
the one that the destination has prepared, no commit was lost (`TestMoveContinuesIfItsRestoredSourceHasEndedTheLatestCutoverAttempt`).

**Cost.** The moving partition waits for its destination. The catalog and the move's record have new fields.

**Open.** A move is aborted, with its partition intact, if the disks end inside a prepared cutover attempt, because an activation can be in flight.
`TestKnownIssueCancellationKeepsAPartitionSuspendedWhileItsDestinationIsDown` shows the wait, which `move cancel` does not end. It cannot safely end. A source
commits without the control group, so current disks look the same as copies from before a commit whose destination has taken writes and then failed.
Serving the first would serve old values in the second. Asking the control group before each commit would tell them apart, but running moves are promised to continue without it.

## committed-move-recorded-as-aborted

**A committed move was recorded as aborted.**

Found by a model-run test of the control group. Both groups lost power between the commit and the activation. The source started on empty directories, and the move was
aborted. Its own disks came back, and the destination activated. The directory named the wrong group for good, and `group remove` accepted the one with the only copy.
Two more faults had the same cause. A node with the abandoned history made the destination activate after the source's restore, so both served. And a prepared move could not
be cancelled while its source was down.

**Cause.** Nothing could stop a prepared destination, so the control group had to wait for the source, or guess.

**Fix.** `RevokeIncoming.prevents_activation` makes the destination's log decide: a move is activated or revoked, never both. After a revocation the destination has never served, so
the frozen store of a source that has committed is still current. That source reverts its commit, on the control group's abort or in the fence of its restore. The
record notes a revocation before it is sent, because a delayed one could otherwise block a move whose cancellation had been refused. A move that an earlier release
aborted without its source is reopened at load, and is then revoked or completed. A committed move whose destination has lost its copy can now be cancelled too.

Turning `aborted` into `completed` once the commit shows was the suggested fix. Operators act on `aborted`, and a second restore could choose the other history.

The first version of the revert lost the record of the previous move. A model-run test showed that its kept copy was then released, and that it could not be reversed. A commit now keeps
that record until the delivery (`TestRevertedCommitLeavesThePreviousMoveReversible`).

**Tests.** `TestSourceThatReturnsAfterRebuildRevertsItsCommit`, `TestPreparedMoveIsCancelledWithoutItsSource` and `TestCommittedMoveToRebuiltDestinationCanBeCancelled`.
`TestPreparedMoveWaitsForItsSource` required the wait; its other half is now `TestActivatedMoveCompletesWithoutItsSource`.

**Cost.** A source's commit is no longer final by itself. Writes are still refused while the partition's owner has no majority.

## copies-outlive-rebuilt-group

**Copies and records outlived a rebuilt or lost group.**

Model-run tests and reviews of moves and of the operator's tools found these. Each waited for a group that had lost the state that it was asked about.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A rebuilt source "retained" its copy for good, and could not be removed. | An answer without the move was taken for lag. | A linearizable read shows that the redirect is gone too. | `TestRebuiltSourceRetainsNothing` |
| An aborted move's copy stayed after the partition's drop. | Only the source, since rebuilt, delivered the abort. | Polls list incoming copies, and the control group discards those of partitions that were dropped or moved since. | `TestDropDeletesCopyWhoseAbortWasLost` |
| A source kept its copy of a dropped partition. | Its mover kept the lost destination's report, which had a higher index than any of the rebuilt group. | A completed move uses only the reports of live replicas, which also covers a restore. | `TestCompletedMoveFollowsRebuiltDestination` |
| A source kept its copy after the partition had moved on and its first destination was restored. | Only that destination told it of the later move. | The control group releases the copy once the destination has no record of the move and the present owner serves. | `TestSourceCopyIsReleasedAfterARestoredDestinationHasForgottenTheLaterMove` |
| A creation in a lost group blocked its name and the group's removal. | The intent could end only in that group. | It is refused during an outage. One that precedes the outage's detection needs the group's return or rebuild. | `TestUnavailableGroupIsRemovedOnlyByForce` |

Letting `group remove --force` end unconfirmed creations and drops was tried and undone. A model-run test showed that the group could return, and serve the partition beside a later one of its name.
The removal now reserves those names instead (control/reserved_names.go). The control leader keeps sending the removed group a drop of each, and frees them once
the group or its rebuild has applied it (`TestRemovalOfALostGroupReservesItsUnconfirmedNames`).

**Cost.** Each poll walks the group's catalog once.

## discard-blocks-polls-of-restored-group

**A refused discard kept a restored group's partitions suspended.**

Found by a model-run test of the store.

**Symptom.** A group was backed up during an incoming move. That partition was later dropped, created again, and moving out when the group was restored. Every
moving partition of the group stayed unavailable, and `status` said that it had no leader.

**Cause.** Each poll discards obsolete incoming copies. The catalog refused that, retryably, because the name was suspended, so each poll lasted its whole timeout.
The check that ends a suspension needs a new poll within the same timeout.

**Fix.** A poll discards no copy of a suspended name. The fence that ends the suspension removes it.

**Test.** `control.TestObsoleteCopyOfASuspendedPartitionDoesNotBlockThePolls`.

**Cost.** None.

## lagging-destination-hides-abandoned-writes

**A move continued with abandoned writes, and later fenced its source.**

Found by a model-run test of the store.

**Symptom.** A source was restored while its destination's leader repaired the incoming copy. The move continued, its cutover
stalled, and the source's next reboot fenced all of its nodes.

**Cause.** The control group read the move's checkpoint from that leader, and took a missing state for index 0.

**Fix.** It reads the checkpoint from a replica that has applied every command of the store, and waits until there is one.

**Test.** `control.TestMoveWithAbandonedWritesAbortsAlthoughTheDestinationLeaderHasNoCopy`.

**Cost.** The partition stays suspended until such a replica answers, or the move is cancelled.

## late-commit-outlasts-destination-restore

**A commit that applied after its destination's restore left the partition unserved.**

Found by a model-run review.

**Symptom.** A source had frozen a partition, and its commit was in its log but not applied. The destination was restored from before that attempt. The commit
then applied. No group served the partition until an operator cancelled the move, and the destination's record got an index of its abandoned history,
which could fence it at its next start. It was reproduced with the control group's fake data groups, not on real processes.

**Cause.** `updateHistories` saw an undecided move and a destination without a prepared attempt, and recorded the destination's new history.
`revokeIfCopyIsLost` reverts a commit only if that history has changed since, so it did nothing.

**Fix.** The histories are updated only while a current read shows the source unfrozen. Any later commit needs a new freeze, which only the
present history can prepare.

**Test.** `control.TestCommitThatAppliesAfterTheRestoreOfItsDestinationIsReverted`.

**Cost.** One more poll of the source after a restore or an upgrade. A move that is in its cutover then, and commits, does not become a witness again.

## move-deletes-quarantined-copy

**A move deleted a quarantined copy, and a returning group went unreported.**

Found by a model-run review of what happens when [a forgotten group](ownership.md#old-control-records) returns. All three cases were reproduced with the control group's fake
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

## move-stalls-after-destination-restore

**A move stalled after the restore of its destination.**

Found by a model-run test of the store.

**Symptom.** After `group accept-restore` of its destination, a move stayed at `waiting for a current majority` until it was
cancelled. If the source had committed, no group served the partition until then.

**Cause.** The mover kept the destination's highest catalog index and checkpoint, which the restored log does not reach. After a
commit, the restored destination rejected the activation forever.

**Fix.** A store's report has its catalog's restore count. When that rises, the mover forgets both, and begins as a new leader's
mover does. The control group revokes a committed move that a restored destination has not prepared, so the source serves again
(control/restored_destination.go).

**Tests.** `TestMoveContinuesAfterTheRestoreOfItsDestination`, `TestCommitThatARestoredDestinationCannotActivateIsReverted`.

**Cost.** One field in the report. The move copies again what the restore has lost.

**A sibling**, found by a model-run review. A revoked copy counted as one that can be activated, so control records from before the
revocation could not cancel a committed move (`TestRecordsFromBeforeARevocationCancelTheCommittedMove`).

## old-control-records

**A restored control group reused IDs.**

Found by a model-run test of the operator's tools. The control nodes were restored from copies that preceded one move. The next move got that move's ID, was
reported as `completed` with the other partition's digests, and rerouted a partition that had not moved. `group drain` then called the group with its only copy empty.

**Cause.** The control group trusted its ID counter, `pollMove` matched a move by its ID alone, and `group drain` and `group remove` read only the directory.

**Fix** (control/inventory.go). Each group's record has the highest ID that was sent to it, and each poll brings the highest that it has applied. A higher one is
stored as proof. Creations, drops, moves, removals and restores are then refused, and a lookup miss is no longer final. `pollMove` compares the partition and
the destination. A drain and a removal need the group's own report, and a group that has held partitions cannot register.

Comparing with the cluster's counter was the first design. Operations on other groups would raise that past the proof while its group was down.

**Tests.** `TestOldControlRecordsChangeNothing`, `TestUnavailableGroupIsRemovedOnlyByForce`. Control nodes now also notice their old disks themselves, so the original reproduction was repeated with
`group accept-restore 0` added.

**Cost.** Old records cannot be repaired in place. A new control leader delays those commands and lookup misses until it has polled every group, up to 3 s if one is down.
`group remove` needs `--force` for a group that does not answer.

### While the group with the proof is down

The first fix let old records create a second partition of a name until that group returned. Refusing every operation during any outage was rejected,
because one lost group would then block a healthy cluster.

**Fix** (control/unproven_start.go). Records can be old only after an unproven start: a control node has no sync marker, and no leader has a majority without it.
The replicas store and share an ID of the latest such start, and each group's record has the ID after which it last reported. Until every group has, the control group
starts no operation, denies no partition and completes no restore. `accept-restore 0 --lost-groups` waives a report, and a rebuilt group reports by itself.

After a power loss that one host does not survive, every data group waits for `accept-restore`, and so could not report. Its nodes therefore send the highest
operation ID in their logs, and a majority of them counts as the group's report.

**Tests.** control/unproven_start_test.go, `TestRebootedControlGroupCreatesNothingUntilEveryGroupHasReported`, `TestClusterRecoversFromRebootOfEveryHost`.

**Cost.** After a power loss of the control group, or an upgrade from a release without sync markers, one data group that stays down blocks creations, drops and new moves
until the operator names it.

### Records that predate a group or its nodes

Nothing waited for a group that was added after the backup, so a second partition of one of its names could be created. Records that predated the
replacement of every node of a group could not find it. Copies of replaced control nodes could be accepted beside their successors.

**Fix** (control/registry.go). Each data group's catalog stores a registry: the groups that have been given an operation, and the control nodes. The control leader
updates every group that answers before it sends a new group its first operation, and the others when they return. Unconfirmed records already wait for every
group that they know, and now add each unknown group in any registry, with a `last_id` of 0. The existing rules do the rest: the records wait for that group,
its report proves them old, and `--lost-groups` waives it. The logs of waiting nodes bring their registry too.

A leader that has had no poll for 3 s also announces itself. That covers a backup of every other group, and gives the polls the addresses of replaced nodes.
An earlier attempt rejected announcements, because a forgotten group of an earlier cluster with the same ID would disable a healthy directory. The registry has
the control group's incarnation, which tells those apart.

A report does not count while a control node in its registry is no member and follows a leader.

**Rejected.** A statement of the groups in `accept-restore 0`: a restore across a reboot starts without that command. Sending every group an operation ID
for each new group: the records would count as old even if that group is lost, and IDs fence moves.

**Tests.** control/registry_test.go, `TestGroupThatEveryOtherDiskPredatesAnnouncesItself`, `TestRestoredControlGroupFindsAGroupWhoseNodesWereAllReplaced`.

**Cost.** One catalog command and one peer call. The first operation on a group waits for one proposal in every group, up to 3 s. After an unproven start,
creations, drops, moves and lookup misses wait 2 s for announcements.

**What remains.** If every group that the records know was rolled back with them, or was down whenever the later group ran, only that group knows of itself.
While it is down or cut off, this is the [rollback of every disk](old-disks.md#rollback-of-every-disk). Once it announces itself, one of two partitions with the same name is quarantined.
Likewise, successors of the control nodes that are down during the restore, and start later, are found out only by the first operation of either control group.

**No fix is possible while that group is down.** Compare a cluster that loses power at the moment of the copies, and never has the later group. Every running
node has the same disk, memory and messages in both. Creations must be accepted in the first, so they are in the second. A second attempt considered three other records:

- Adding a group could first write to every other one. It already does, and the restore undoes that write too.
- The nodes' configuration could list the groups. It would be restored with the machines, and adding a group would need a change on every control node.
- An operator could confirm the list of groups after each power loss. That ends unattended recovery, and someone who has overlooked a group confirms as well.

What follows the group's return [is fixed](ownership.md#move-deletes-quarantined-copy).

## queued-move-cancelled-on-old-records

**Old records cancelled a move that was running.**

Found by a model-run review of the code.

**Symptom.** A control backup showed a move as queued, and the move had started since. After the restore, `move cancel` reported
it as aborted, while its source went on and could commit it.

**Cause.** A queued move is cancelled, and started, on the record alone. Its ID is known to the records, so only its completion
exposed them.

**Fix.** Neither happens until every group has reported. A report lists the group's outgoing moves, and a queued one among them is
tracked as running, so its cancellation goes through its source.

**Tests.** control/restored_queue_test.go.

**Cost.** After a power loss of the control group, a data group that is down also delays the start and the cancellation of queued
moves, until it reports or is declared lost.

## restore-activates-earlier-cutover-attempt

**A restore activates the copy of an earlier cutover attempt.**

Found by a model-run test of the store.

**Symptom.** A destination was backed up after it had prepared a cutover attempt that did not commit. After its restore, all of
its nodes stayed `lagging`, and `node export` of the partition failed. If a move out of the group was open, `partition drop` was
refused too.

**Cause.** The source's later commit activated the copy of any attempt, and every replica then rejected its digest. The control
group also took a source that refuses reads during a cutover for one that has yet to answer.

**Fix.** An activation names its attempt, and is rejected if only an earlier one is prepared. The copy then stays exportable, and
a move that has not completed can be cancelled. A source that is still receiving the partition counts as one that has lost it,
which permits the drop.

**Test.** `TestCopyFromAnEarlierCutoverAttemptIsNotActivated` and `TestPartitionThatARestoreLeftInACutoverCanBeDropped`.

**Cost.** Such a copy needs an export even if no write came between the two attempts.

## restore-ignores-ended-moves

**A restored group disagreed with the directory about its moves.**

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

## restore-of-earlier-copy-releases-kept-copy

**An aborted move deleted the kept copy after a restore of an earlier copy.**

Found by a model-run test of the store.

**Symptom.** A group was backed up, and a partition left it and returned with `--keep-source`. The group was restored, and served the old copy. `move reverse` then
aborted, and the source deleted its kept copy, which alone had the later writes. Without another move the opposite happened: `move finalize` never released the copy,
and its group could not be removed.

**Cause.** The source took any higher operation ID at the destination, without a record of its own move, for a drop or a completed later move. An aborted move
raises that ID too. The other release, after the read-back, needs a record that the restored group lacks.

**Fix.** A destination that owns a copy from before the move has not superseded it. The control group detects that state, reports it in `status`, refuses the reversal, and
releases the copy on `move finalize`. The end of `--keep-source` does not release it, because it is the only copy of acknowledged writes.

**Test.** `TestKeptCopyOutlastsTheRestoreOfAnEarlierCopyUntilItIsFinalized`.

**Cost.** After a restore, one more poll of the group per second for each copy that is kept from a move into it.

## restore-under-old-records

**Two faults of a restore under old control records.**

Found by a model-run test of the recovery procedures, after the fix in [old-control-records](ownership.md#old-control-records), which caused the first.

**A rebooted group never served again.** Its restore was accepted, and its first answer then showed that the records were old. The control group sends no fence from old records, and
the group serves nothing without one. A group that is itself newer than the records now gets a fence that deletes nothing. Any other group still waits, because the newer one may own its
partitions; the error says so, and `node export` reads it. `TestRestoreCompletesForGroupThatIsNewerThanTheRecords` shows it.

**A returning node fenced the two that served.** Two restores from one backup both got count 1, so the abandoned history's acknowledged states counted against the new one. The count is now at
least the Unix time, as that of the control group is. `TestRestoreCountDoesNotDependOnTheRecordsAlone` shows it.

**Cost.** `restore_count` orders restores, but no longer counts them. If the newer group's disks are old too, nothing tells it which partitions it has lost since.

## restoring-group-describes-stale-copy

**A group described its old copies before its restore was complete.**

Found by a model-run test of the store.

**Symptom.** While `accept-restore` ran, `GetPartition` returned epoch 4 for a partition whose epoch had been 8.

**Cause.** Reads and writes wait for the restore's fence, which raises the epochs and removes stale copies. `DescribePartitions` did not.

**Fix.** It is refused, retryably, until then.

**Test.** `TestRestoredGroupDescribesNoPartitionBeforeItsFence`.

**Cost.** `partition show` waits for the restore, as reads do.

## reverse-move-stalls-after-restore

**A reverse move stalled after a restore of its source.**

Found by a model-run test of the store.

**Symptom.** A reverse move was cancelled, and its source was restored from earlier copies. The next `move reverse` stayed in
`catching_up`.

**Cause.** The kept copy's checkpoint was an index of the abandoned log, and every export waited for the source's store to reach
it.

**Fix.** If a kept copy's checkpoint stays past the source's last command for 5 s, the partition is copied in full. If writes pass
the checkpoint first, the comparison of digests has the same effect.

**Test.** `scenario.TestMoveIsReversedAlthoughItsKeptCopyHasAbandonedWrites`.

**Cost.** None for other moves.

## rollback-during-control-outage-gives-two-owners

**A rollback during an outage of the control group goes unnoticed (partly open).**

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

### What remains

**Undetectable.** Suppose that from the copy to the rollback no node outside the group has durably learned an index of its log. Compare that with a
group that loses power at the moment of the copy. At the next start, the group's disks, its empty memories and everything outside it are the same in
both cases, so any rule that serves the second serves the first. That needs an outage of the control group or a complete cut, and no move that copied a later
write; or a copy from the last 2 s, by which the record lags. Closing
it means that a group acknowledges no write without an outside witness, or needs an operator after every power loss.

**Detectable only by waiting.** The first fix let a group start once its only witness had been down for 20 s. It
[now waits](ownership.md#rollback-starts-without-its-witness).

## rollback-starts-without-its-witness

**A rolled-back group started while its only witness was down.**

Found by a model-run test of the store.

**Symptom.** While the control group was down, a source was backed up, completed its move, and was restored across a reboot. Its
destination stayed down. After 25 s the source served the moved partition, and the old values of its other partitions.

**Cause.** [The check against a move's other group](ownership.md#rollback-during-control-outage-gives-two-owners) had two timeouts, 20 s in the control
leader and 25 s in the node, so that one group without a majority would not stop others after a power loss.

**Fix.** Both are deleted. The wait ends when the witness answers, through a leader or its waiting logs. A rebuilt witness answers too,
and a removed one has no move. `status` and the node's log name every awaited group, the command `group accept-restore 0 --yes --lost-groups IDS`, and its risk.

The timeouts had hidden a deadlock. A witness whose accepted restore waited for the starting group's report counted as silent, although its leader
answered. It is now asked (`TestWitnessWhoseRestoreWaitsForTheStartingGroupAnswers`).

A model-run test of the fix found a second one. With two voters in each group, one rebooted voter of each waited forever: its log was no majority, and its running peer
sent none. Half of the voters now suffice, because they intersect every majority (`TestOneWaitingLogAnswersForAWitnessWithTwoVoters`).

Another test found that logs which were fenced as old counted as the witness's answer, although its running voter knew more. They no longer do
(`TestLogsThatAreFencedAsOldAreNoWitness`). Nor do logs that wait for an absent voter, which alone could expose them
(`TestLogsThatWaitForAVoterAreNoWitness`). So a power loss that one host of the witness does not survive now stops both groups until the witness is accepted.

**Rejected.** Naming `accept-restore` for the waiting group. It works, and the manual recommends it for disks that are copies. But after a power loss of
the whole cluster it completes only after `--lost-groups` as well, and it suspends the moving partition even on current disks.

**Tests.** `TestRolledBackSourceWaitsForItsOnlyWitness`, `TestReportedCommandEndsTheWaitForAWitness`,
`TestClusterWithMovesInBothDirectionsRecoversFromRebootOfEveryHost`, `control.TestRolledBackSourceWaitsWhileItsOnlyWitnessIsDown`. On real processes, a read 40 s after
the start returned the moved partition's value before the fix, and nothing after it. `TestOnlyTheControlGroupOrAnOperatorEndsTheWaitForAWitness` required the
timeout, and now requires the wait and its command.

**Cost.** After a power loss, a group with an unfinished move serves nothing until the move's other group or an operator acts. A witness that needs over 1.5 s for each answer
counts as silent, and cannot be declared lost; `accept-restore` for the waiting group ends that wait. `GroupProgress.awaited_groups` is now a list, in an encoding that earlier nodes read.

## second-revocation-permits-activation

**A second revocation lets the first revoked move activate.**

Found by a model-run test of the store.

**Symptom.** Two moves of one partition to one group were cancelled in turn while their source had no majority. A paused former
leader of the source then resumed, and sent the activation of the first. Both groups served the partition, and a write that the
destination acknowledged was lost, in 3 of 3 runs.

**Cause.** The activation was compared only with the latest revoked move, although the record still held the first as prepared and
revoked.

**Fix.** A record that is marked as revoked is never activated. Rejecting every ID up to the latest revoked one would be wrong: a
source takes the rejection of a repeated activation as permission to serve again. Released versions revoke only unprepared moves,
whose activation was already rejected, so their logs replay unchanged.

**Test.** `TestRevokedMoveStaysRevokedAfterALaterRevocation`.

**Cost.** None.

## stale-redirect-discards-only-copy

**A restored source's old redirect made a destination delete the only copy.**

Found by a model-run test of the store.

**Symptom.** A group was backed up after a partition had left it. The name was dropped, created there again, and its move was ready. After the group's restore, which
lacked the partition, the destination deleted its complete copy, for 8 of 12 partitions.

**Cause.** The control group tells a source of a revoked move's abort only if that source has the partition, because the destination then discards its copy. It took a redirect
above the directory's epoch for a commit, although epochs start again with each creation. The read and the proposal were also two steps, with the restore's fence between them.

**Fix.** The source's catalog decides: with `requires_partition`, it refuses the abort if it has neither the move nor the partition. That also covers a read which sees an
earlier partition of the name, or precedes a restore. The copy then stays until the partition is dropped.

**Test.** `control.TestRedirectOfADroppedPartitionDoesNotDiscardTheOnlyCopyOfItsSuccessor`.

**Cost.** One field in `AbortMove`. Earlier entries lack it, and replay unchanged.

## two-owners-after-control-and-data-restore

**Two owners after restores of the control group and a data group.**

Found by a model-run test of the store.

**Symptom.** Back up the control group, create a partition, back up group 1, and move `p` to group 2. With group 2 down, restore
and accept groups 0 and 1. Once group 2 was back, both groups acknowledged writes to `p`, and reads returned the value from before
the move.

**Cause.** Only group 2 knew of the move. The restore completed without its answer, and its later answer revoked nothing. A move
that was queued in the backup had the same effect with every group up, because its ID was already known.

**Fix.** No restore completes before every group has reported ([old-control-records](ownership.md#old-control-records)), and a
partition that a queued move has delivered proves that the records are old. Old records cannot name an owner, so
control/owner_check.go then compares the groups' own lists. Of two copies, one that has served beats one that is being restored,
which beats one in a group that was declared lost; otherwise the later operation wins. `QuarantinePartition` makes the loser
redirect, and keeps its store for `node export`. Each list is read twice, because a move between two single reads would also show
two owners. `accept-restore` is no longer refused under old records: two groups would have waited for each other.

**Rejected.** Holding the fence alone is not enough, since a group that is newer than the records got a fence that deleted
nothing. Withholding it while another group has an unknown operation blocks two rebooted groups permanently. The highest operation
IDs do not say which partition an operation concerned.

**Tests.** `control.TestRestoredGroupNeverServesAPartitionThatAnotherGroupOwns`,
`TestRestoredSourceWaitsForTheOwnerThatTheControlGroupHasForgotten`, `TestRestoredSourceServesOnceTheOwnerIsDeclaredLost`,
`TestOwnerThatReturnsEndsAnUndetectedRollback`.

**Cost.** One catalog command, and two more polls per group and second while the records are old. A group that was declared lost
and returns, or that was [rolled back unnoticed](old-disks.md#rollback-of-every-disk), serves its copy until the next comparison,
normally for a second.

**Two faults in the first fix**, found by a model-run test of it:

- The control group and a source were rolled back, across a reboot, into a move that the destination had activated. No ID was unknown, so no comparison ran. After an
  unproven start, each control leader now compares the serving groups until all have answered once (`TestRollbackIntoAnActivatedMoveLeavesOneOwner`).
- An owner with current disks that needed `accept-restore` lost to a source that was rolled back unnoticed and already served. A restore now ranks lower only if its
  group had confirmed the records before; otherwise the later operation wins (`TestRestoredLaterOwnerWinsUnlessItHasConfirmedTheRecords`).

## witness-wait-outlasts-control-group

**The wait for the other group of a move outlasted the control group.**

Found by a model-run test of the store.

**Symptom.** A rebooted source waited for its destination, and the control group stopped. The source never started, and
`accept-restore --without-control-group` was refused. This was a regression of [the check against a move's other
group](ownership.md#rollback-during-control-outage-gives-two-owners).

**Cause.** Only a later answer of the control group ended the wait.

**Fix.** The node then waits for the control group, as after any reboot, and `--without-control-group` ends that wait. Ending it after 25 s
without an answer was tried first: a rolled-back source then served old values although the other group had returned.

**Test.** `TestOnlyTheControlGroupOrAnOperatorEndsTheWaitForAWitness`.

**Cost.** The group is down until the control group returns or an operator acts.

**A sibling.** A destination with 450 ms of delay also kept its source down: each consultation needed a new poll, which outlasted the node's call.
It now uses the latest poll (`TestWitnessIsConsultedWithoutANewPoll`).
