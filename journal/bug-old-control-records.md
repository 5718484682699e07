# A restored control group reused IDs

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

## While the group with the proof is down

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

## Records that predate a group or its nodes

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
While it is down or cut off, this is the [rollback of every disk](bug-rollback-of-every-disk.md). Once it announces itself, one of two partitions with the same name is quarantined.
Likewise, successors of the control nodes that are down during the restore, and start later, are found out only by the first operation of either control group.

**No fix is possible while that group is down.** Compare a cluster that loses power at the moment of the copies, and never has the later group. Every running
node has the same disk, memory and messages in both. Creations must be accepted in the first, so they are in the second. A second attempt considered three other records:

- Adding a group could first write to every other one. It already does, and the restore undoes that write too.
- The nodes' configuration could list the groups. It would be restored with the machines, and adding a group would need a change on every control node.
- An operator could confirm the list of groups after each power loss. That ends unattended recovery, and someone who has overlooked a group confirms as well.

What follows the group's return [is fixed](bug-move-deletes-quarantined-copy.md).
