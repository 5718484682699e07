# Bug notes: old disks, logs and elections

Each note describes the code of its time. Comments refer to a note by its heading.

## abandoned-history-overrides-log

**An abandoned history overrode the membership, and escaped the divergence check.**

**Found by** model-run tests of the consensus layer and of the operator's procedures.

**Symptoms.** After an accepted restore, the third node returned with the abandoned history. Its membership made a healthy node "no longer a
member" for good. If the leader had truncated its log, the returning node took a snapshot and became a current voter.

**Cause.** Memberships were ordered by index alone, and the abandoned history had the higher one. A snapshot past the applied index was not compared.

**Fix.** Memberships are ordered by term and then index, and a restored group starts in an unused term. A diverged node shares none. `adoptRestore`
replaces the stored membership by that of the node's own committed log. A snapshot's table of terms must contain the log's last committed entry. A fenced or
unproven replica reports no durable index, so that no peer truncates its log on that account.

Ordering by restore count would not do: the returning node adopts the count before it is fenced.

**Tests.** `TestMembershipOfAbandonedHistoryIsNotAdopted`, `TestSnapshotOfAnotherHistoryIsDivergence`. **Cost.** Peer protocol 4.

## accept-restore-fails-at-leader-change

**A change of the control leader failed `accept-restore`.**

Found by a model-run test of the store.

**Symptom.** With six test clusters on one core, the command exited 1 with an unknown outcome, although the restore went on.

**Cause.** The client did not repeat the call, although a repetition only waits for the restore in progress.

**Fix.** The client repeats a data group's acceptance. A restore that is still incomplete after 20 s returns a code that ends the
repetitions.

**Test.** `TestAcceptanceOfARestoreIsRepeatedAtTheNextControlLeader`.

**Cost.** None.

## accepted-restore-blocks-rebuild

**An earlier restore blocked a group's rebuild.**

Found by a model-run test of the store.

**Symptom.** Empty nodes ran beside a survivor whose group had accepted a restore. After the survivor's disk was emptied too, the
new group elected no leader, or refused every drop and creation.

**Cause.** The empty nodes had adopted the restore, and passed its count and its vote floor on to the new group. That waited for
entries and a fence which never came.

**Fix.** A restore belongs to one incarnation. A node without a log discards it once every member has forgotten the group, adopts
none from a node that knows no group, and forms a new group only when no member has one.

**Test.** `scenario.TestGroupIsRebuiltAfterEmptyNodesHaveAdoptedARestore`.

**Cost.** Such a node is opened once more.

## accepted-restore-elects-two-leaders

**An accepted restore elected two leaders.**

Found by a model-run test of the store.

**Symptom.** Nodes 4 and 5 of {4, 5, 6} were backed up and then replaced. After a reboot with node 6 down, the operator started
both replacements and both backups, and accepted the restore. Each pair elected a leader. When node 6 returned, the backups'
leader took over, and a write that had been acknowledged after the restore was lost.

**Cause.** Every node of the group adopted a restore, and went back to the membership in its own log. Two memberships can have
disjoint majorities. The control group then completed the same restore a second time.

**Fix.** A restore now names its nodes: the members in the most recent log among the recorded nodes that run
(control/restored_nodes.go). Fenced nodes report their own logs' members, because a membership that a node has only heard of may
belong to no disk that still exists. The list travels with the restore count, and any other node with a log is fenced instead of
adopting it. If the operator starts or stops nodes before a leader is elected, a repeated command selects again. The control group
also ignores a leader that lacks a completed restore.

**Tests.** `TestBackupsOfReplacedNodesTakeNoPartInARestore`; `TestGroupIsRestoredToItsEarlierMembersOnceTheReplacementsAreLost`
checks that the earlier members can still be restored.

**Cost.** A fenced node replays its log once.

**The control group** had the same fault. Its list is the membership that the accepting node knows, and a replaced node redirects the command
(`TestBackupsOfReplacedControlNodesTakeNoPartInARestore`). Backups that reach no later member learn of those from the
[data groups](ownership.md#old-control-records).

## backups-with-retired-replica-ids-block-restore

**Backups from before a disk replacement blocked a restore.**

Found by a model-run test of the store.

**Symptom.** Two nodes were backed up, got empty disks, and were later restored beside the current third. `group accept-restore`
never completed.

**Cause.** The current log lists the two nodes under their later replica IDs, so it fenced the backups again. A new ID needs a
leader, which one node cannot be.

**Fix.** During an accepted restore, a node takes the replica ID under which the chosen log lists it as a voter. Its log is then
an accepted old disk of that replica, and the vote floor makes it elect the most recent log.

**Test.** `TestBackupsFromBeforeADiskReplacementCompleteARestore`.

**Cost.** One more reopening of such a replica.

## crash-during-first-start

**A crash during a node's first start stopped its group later.**

**Found by** a model-run test of the consensus layer.

**Symptom.** A node that was killed during its first start later led with incarnation 0. The control group took that for a rebuild, and fenced
the other nodes at their next start.

**Cause.** `bootstrap` stored the first snapshot before the initial members, and nothing supplied them once there was a snapshot.

**Fix.** The members are stored first, and admission repeats an unfinished bootstrap from them. A log that already lacks them adopts a peer's.

**Test.** `TestCrashDuringBootstrapKeepsTheIncarnation` crashes at every file operation. **Cost.** None.

## damaged-log-discarded-whole

**One damaged byte discarded a whole log, and one failed read fenced a replica.**

**Found by** model-run tests of the consensus layer and of repairs.

**Symptoms.** Different damaged bytes in two logs stopped a group, and in three they lost it. A single EIO from an intact log fenced its node until a manual restart.

**Cause.** Any damage replaced the log by an empty one at the start, and any read error counted as lost state.

**Fix.** A failed read opens the replica again, so one place classifies it. `raftlog.OpenDamaged` erases nothing, and lists the gaps between valid records; a missing
segment and an unreadable block are gaps too. The replica is fenced, and leaves that state in one of three ways:

- A group with a quorum grants it a new replica ID, as before.
- A peer whose log has the entries on both sides of a gap supplies those between them, also from beyond its own damage. They are written in place, so the sync marker still
  applies.
- `group accept-restore` cuts the log at its first damage.

Matching one payload by its header's checksum would have been simpler, but a lost sector takes headers with it.

**Tests.** `raftlog/repair_test.go`, `TestUnreadableLogReopensTheReplica`, `TestDamagedLogsAreRepairedOrCutByTheOperator`.

**The manifest and the last records.** The first fix left both out. The manifest had the only copy of the snapshot and of the checksums' seed, so it is now stored twice, and each
start makes the two equal, or keeps only the one that it uses if the disk is full. A gap without a later entry had no known end, so every batch without entries now states the log's last position, and a clean stop writes that in a block of its own.
No peer has a lost vote or metadata record. A gap that can hide one is repaired only while the peer knows no leader and has the same restore count. The sync marker is cleared first, so the
log counts as an old disk's, with all of its entries. A replica whose term is then below its last entry's goes on from an unused term.
`raftlog/repair_tail_test.go` and `TestMajorityRepairsItsManifestsAndLastLogBlocks` show this.

**Cost and limits.** One more peer call, one more file and sync for each truncation, and 40 bytes for each batch without entries. The format version is unchanged.
Not repaired from peers: a gap over 32 MiB, and one whose entries no single peer has intact together with both neighbors. After a crash, damage to the very last sync looks like a torn write.
That, or the loss of a vote that produced no entry, makes the disk old, so a majority of such disks needs `group accept-restore`, which goes on from the longest log.

A model-run test of this fix found that any higher restore count cut a damaged log before its repair was tried, also that of a completed restore. The repair now comes first, and only a
restore in progress cuts (`TestCompletedRestoreDoesNotCutARepairableLog`).

The same test found that a cut before a flushed entry made the intact store look like another history's, which a lagging peer's copy then replaced. A log is no longer cut while a store is past
its damage (`TestRestoreDoesNotCutALogBeforeItsStore`). Such a group needs `node export` and a rebuild. Keeping the store under the cut log was rejected: the catalog could lack a move that the store has seen.

**Open.** `TestKnownIssueDamagedLastSyncBeforeACrashIsNotRepaired` shows that no peer repairs the last sync before a crash.

## follower-confirmed-as-leader

**`ConfirmLeader` could succeed on a follower.**

**Found by** a model-labelled reading of the code. It was not seen in a running cluster.

**Cause.** A leader that stepped down between the check and the read round got its read index from its successor.

**Fix.** The leadership must be unchanged after the round.

**Test.** `TestFormerLeaderIsNotConfirmedByItsSuccessor`. **Cost.** None.

## implicit-restore-without-control

**A short control outage waived a restored group's check.**

Found by a model-run test of admin requests. `group accept-restore` fell back to the data nodes after any failure of the control group. The group then served a partition that had moved away, and lost the writes to it.

**Cause.** The command took an outage for a permanent loss, and a node took any request without a sequence number for that fallback.

**Fix.** The waiver needs `--without-control-group`, and a field of its own in the request.

**Test.** `TestRebootedGroupIsAcceptedWithoutControlGroup`. **Cost.** One flag. The reproduction of the reboot without a control group was repeated with it.

## interrupted-acceptance-excludes-current-disk

**An interrupted accept-restore excluded the current disk.**

Found by a model-run test of the store.

**Symptom.** Two nodes ran on backups from before the replacement of the third, whose successor ran on a current disk. `group
accept-restore` was interrupted in its first 3 s. The group went on from the backups, without the successor's writes.

**Cause.** The cancelled context failed every call to the nodes, which counted as their being down, and the restore was then
stored regardless. `--lost-groups` skipped its check for a leader in the same way.

**Fix.** Neither decision is stored once the request has ended. A node that the selection depends on is also asked repeatedly for
3 s, not once.

**Test.** `TestInterruptedAcceptanceChangesNothing`.

**Cost.** The command takes 3 s longer if the disks have different members and a node is down.

## interrupted-start-proves-old-log

**An interrupted start made an old log pass its sync marker.**

**Found by** a model-run test of the log's repair.

**Symptom.** A node was started from an older copy of its directory, and stopped within a second. At its next start it formed a majority with a lagging node, and an acknowledged write was lost.

**Cause.** The marker is an offset, and the finding that the log was behind it stayed in memory until the peers had answered. Anything appended meanwhile could make up the difference. That was a few
bytes until a clean stop began to add 4 KiB of padding, for old-disks.md#damaged-log-discarded-whole.

**Fix.** The first write to such a log lowers its generation, so that no offset reaches the marker. Changing the marker instead was rejected: the current disk would then count as old after one
start with the wrong mount.

**Test.** `replica.TestOldLogStaysOldAlthoughItGrowsPastItsSyncMarker`. **Cost.** One sync at the start from an old disk.

## later-backup-serves-unaccepted

**After one accepted restore, a later backup served without another.**

**Found by** a model-run test of the operator's tools.

**Symptom.** A group was restored from one backup and took writes. It was then restored from a later backup, for which two disks had been replaced, and served the abandoned values.

**Cause.** A replica ID that the control group's record lacked passed as newly joined if its index was higher. The abandoned history was the longer one.

**Fix.** Such a replica must also have reached every term in the record.

**Test.** `TestStartIsCheckedAgainstControlRecord`. **Cost.** None.

## longest-log-blocks-election

**After a power loss, a node that could not dial blocked the election.**

**Found by** a model-run test of the consensus layer.

**Symptom.** Every host of a group rebooted. The node with one more entry accepted connections but could open none, and the other two never elected a leader.

**Cause.** An unproven log supports no candidate behind the longest log, because its extra entry cannot be told from a committed one that an old disk has lost. Only a leader
could send that entry.

**Fix.** After 5 s without a leader, a replica whose log is a prefix of the longest fetches the remainder over a connection of its own. It stops its Raft loop for that, and is opened
again. Its log is then equal to a peer's, and it has replaced and committed nothing, so every log still matches a leader's and keeps what it has acknowledged.

A timeout on the vote floor was rejected, because it lets an old disk lose writes. So was replacing a conflicting suffix: a leader that still counts those entries as matched could commit the wrong
ones. The group therefore still waits, and says why, if the logs of all other voters conflict with the longest.

**Test.** `scenario.TestLongestLogThatCannotDialBlocksNoElectionAfterReboot`, on real nodes.

**Cost.** None while a leader is elected within 5 s.

**Open.** `replica.TestKnownIssueLogThatConflictsWithTheVoteFloorCannotBeElected` shows the wait of one conflicting log.

## new-nodes-form-second-group

**New nodes formed a second, empty group.**

**Found by** model-run tests of the consensus layer and of the control group.

**Symptom.** Nodes that were to replace all members of a group listed only each other in `peers`, and formed an empty group with the same ID. The
control group adopted it. A second control group told half of the new clients that their partitions did not exist.

**Cause.** `formGroup` asked only the seeds.

**Fix.** A data group forms only once the control group has answered, and a registered one only from exactly its recorded voters. A control group forms
only if each `control` address outside `peers` answers with those same nodes. Redirects omit nodes that have been announced and have not joined.

**Test.** `TestNodeThatListsOnlyItselfFormsNoSecondGroup`. **Cost.** No group forms while the control group is down.

## old-disk-votes

**An old disk voted, and acknowledged writes were lost.**

**Found by** the project's own design notes, and reproduced by a model-run test of the consensus layer.

**Symptoms.** (1) A and B acknowledged a write while C was down. A returned with an older disk while B was down, and A and C served without the
write. (2) Damage to A's last synced batch looked like a torn tail, with the same result. (3) A group that was restored as a whole served old
values while the control group was down or was restored too. (4) The guard against part of this, a wait for any live voter with a longer log,
let one node that could not dial out block every election after a crash.

**Cause.** Only other nodes could expose an old disk, and a disk counted as current unless one did.

### No rule can be both safe and always available

With B down, "A lost power" and "A was restored from an exact earlier image" give A and C the same disks and messages. A rule that serves in
the first case loses writes in the second. By the same argument, nothing detects a rollback of every disk across a reboot, or of a machine with
its memory. Inode numbers and birth times prove nothing, because block snapshots keep them.

### Fix

The host's memory separates the cases as long as the host stays up. After each sync, and before any acknowledgement, the log writes its
offset to a marker on tmpfs (package `syncmarker`). Offsets of two copies of a log are not comparable once both have grown, so the marker also has
a generation, which rises whenever an unproven log becomes proven or a restore is adopted.

- A log that reaches its marker is proven, and has no vote guard. That ends symptom 4.
- A log behind its marker is fenced.
- A log without a marker waits for a leader that a majority follows without it, or for every voter and the control group. The most up-to-date log among those
  answers has every committed entry. It is the replica's vote floor: the replica supports no candidate below it, and is proven once it has
  reached it. It also takes its peers' term, with its vote spent. The marker is written only after that, so a second restart proves nothing.
- `group accept-restore` waives the wait, but only for nodes that hear of the restore while it is in progress. A control node handles that command for
  group 0 itself.

A timeout on the floor was rejected, because it reopens symptom 1. A replica that waits for the floor reports that after 10 s.

**Tests.** `TestOldDiskWithoutWitnessesFormsNoMajority`, `TestGroupRestoredWithoutControlGroupServesNothing`,
`TestClusterRecoversFromRebootOfEveryHost`, `TestLongestLogThatCannotStandBlocksNoVoteAfterCrash`, and `replica/log_proof_test.go`.

**Cost.** One 16-byte write to tmpfs for each log sync. A reboot while another voter is down needs that voter or the operator; so does any restart
in a container with a private `/dev/shm`. After a whole group's power loss the control group is needed too. old-disks.md#longest-log-blocks-election has the case of a node that cannot dial then.

### What a model-run test of this fix found

- With the control group lost, nothing could end a rebooted data group's wait. A node that waits only for that group now takes `accept-restore` itself
  (`TestRebootedGroupIsAcceptedWithoutControlGroup`). With a data node lost too, only `node export` is left, as before.
- The override aborts the moves out of the group, although its disks may be current. A waiver that keeps them was considered and not built: an old disk can have lost a move's
  commit, and the partition would then have two owners. That cost stays; see [the options](ownership.md#accepted-reboot-aborts-moves).

## rebuild-waits-after-survivor

**A rebuild waited after empty nodes had run beside the survivor.**

Found by a model-run test of the store.

**Symptom.** Two lost nodes were started with empty disks beside the survivor. When the survivor was emptied too, no group formed:
`no majority of the group answers`.

**Cause.** The empty nodes had learned the old members from the survivor, stored them, and taught them to it again. Each then
waited to join a group that no longer existed.

**Fix.** A node without a log forgets the group once every voter answers with a new replica ID and no log (replica/lost_group.go).
It then takes members only from a node with a log, and the new group forms once no seed reports the old one. The control group's
check of the recorded voters still applies.

**Test.** `TestGroupIsRebuiltAfterEmptyNodesHaveRunBesideItsSurvivor`.

**Cost.** None.

## repeated-acceptance-is-refused

**A repeated accept-restore was refused although it had applied.**

Found by a model-run test of the store.

**Symptom.** A client repeated the request during the first attempt's poll. The command failed with `no running node reports an
old disk`, and the restore had discarded writes.

**Cause.** Each attempt decided before its poll that a new restore was needed. The first one's restore had ended the nodes'
reports by then.

**Fix.** An attempt begins no restore if the restore count has changed since its decision, and waits for that restore instead. A
repetition that is refused later no longer claims that nothing applied.

**Test.** `TestConcurrentAttemptsAcceptOneRestore`.

**Cost.** None.

## restart-lifts-fence

**A restart lifted a replica's fence.**

**Found by** a model-run test of the consensus layer.

**Symptom.** A node that was fenced as diverged became a current voter after a restart. It served the abandoned history, and a snapshot
replaced the log that held the last copy of some acknowledged writes.

**Cause.** The fence was only in memory, and the leader had truncated the entries that had shown the divergence. The fence of an old disk
had the same weakness if its witness was down at the restart.

**Fix.** `saveFence` stores either kind in the replica's metadata before it is reported, and admission checks it first. Only a new log or
an accepted restore removes it.

**Test.** `TestFenceSurvivesRestartUntilRestoreIsAccepted`. **Cost.** One more field in the metadata, whose version is unchanged.

The original case relied on an old disk that went undetected, which is now fenced. A copy that adds `group accept-restore` to its set-up, with the
same assertions, passed in 2 of 2 runs.

## restore-ignores-newest-disk

**An accepted restore ignored the newest running disk.**

**Found by** a model-run test of the consensus layer.

**Symptom.** Two disks were restored, and the third node ran with its current one. It was elected, could not commit until a follower had its long
log, and was deposed. A follower with part of that log won, and the only complete node was fenced as diverged.

**Cause.** The guard against candidates behind a live voter ended with the first heartbeat.

**Fix.** An adopted restore leaves the log unproven, so its [vote floor](old-disks.md#old-disk-votes) holds until the replica has the entries. The floor is stored
at the adoption, because the node with the longest log is also the last to open it again. A deposition now costs only time.

**Tests.** `TestOnlyRestoreInProgressWaivesTheProof`, `TestUnprovenLogIsProvenOnlyAtItsVoteFloor`.

**Cost.** If the newest node fails during the restore, the others wait for it or for a second `accept-restore`.

## rollback-of-every-disk

**A rollback of every disk across a reboot is served.**

Found by a model-run test of the store.

**Symptom.** Copy every node's directory, write a key, put the copies back and reboot every host. The cluster starts by itself and
returns the earlier value.

**Cause.** No fix inside the cluster is possible. Take a cluster that loses power at the moment of the copies, and one that runs
on and is then rolled back to them. At the next start, every disk and every memory has the same content in both, and the clock
shows only that time has passed. Any rule that serves the first serves the second. The same holds for one data group and the
control group, if no other group has taken part in a later operation. The only alternatives are a witness outside the cluster, or
an operator's command after every power loss, which would be given in both cases.

**Mitigation.** If another group has taken part in a later operation, its first report shows the rollback, and [a second owner
stops serving](ownership.md#two-owners-after-control-and-data-restore).

**Later.** The proof holds only for block-level images. File copies are [now detected](../copied-and-reverted-disks.md), and the rest is an assumption in docs/guarantees.md.

## second-group-adopted

**The control group adopted a second, empty group.**

Found by model-run tests of membership changes. Replacement nodes whose `peers` listed only each other formed an empty group with the
real group's ID. During the real group's next election a poll reached them. The control group took that for a rebuild, and forgot the
real nodes for good.

**Cause.** `pollGroup` recorded the membership and the incarnation of any answer.

**Fix.** The group's record now says which nodes vote. Another incarnation is accepted only if it consists of exactly those voters: each has
then given up its log, so the earlier group cannot continue. Any other answer counts as a failed poll, and is logged with the remedy.
Incarnation 0 is never a rebuild. Starting nodes receive the recorded voters, so that they can apply the same rule before they form a group.

**Test.** `TestOnlyRecordedVotersCanRebuildGroup`. **Cost.** A rebuild must use exactly the voters' IDs and addresses.

## second-stalled-leader-is-replaced-late

**A second stalled leader is replaced late (open).**

Found by a model-labelled review of the documents.

**Symptom.** The documents excepted this case from the 2 s bound. In the model of the rule, a leader whose disk hangs 2.5 s after
it replaced another such leader is replaced after 2.2 s. It was not run on real processes.

**Cause.** For 8 s a new leader assumes that its predecessor's delay comes with the role, and subtracts twice that from its own.

**Attempt.** Assuming only the predecessor's least delay met the bound, but `TestDelayThatFollowsTheLeadershipCausesOneHandover`
then failed, and a modelled overload caused three handovers in a minute instead of one. Overload is more common than two stalls in
8 s, and each handover costs a cold cache, so the change was not kept.

**Test.** `TestKnownIssueSecondStalledLeaderIsReplacedLate`, expected to fail.

## slow-syncs-prevent-election

**No election finished while log syncs were slow.**

**Found by** a model-run test of the core.

**Symptom.** With syncs of 0.8 s on a voter that the majority needed, a group that lost its leader never elected another.

**Cause.** A vote is sent after its sync. By then the candidate's timeout had ended the election, and nothing lengthened that timeout.

**Fix.** A replica without a leader stops its election timer while its own term or vote waits for a sync. It doubles the timeout for each term after the first that ends without a leader, up to
32 times. Voters back off too, or their PreVotes would end the candidate's term.

**Test.** `TestElectionTimeoutGrowsUntilALeaderIsKnown`. **Cost.** After three split votes in a row, the fourth election starts later.

## truncation-race-corrupts-log

**An append during a truncation corrupted the log.**

**Found by** a model-run test of the consensus layer, with no fault injected other than slow syncs.

**Symptom.** After a clean restart, up to three nodes logged "found segment ..., expected one at offset ..." and discarded their logs.

**Cause.** A truncation through the last entry sets the replay offset to the end of the stream. Appends continue while its manifest is
written, and one could join the index's last span, which starts before that offset. The segment with the span's start was released. The next
truncation inside that span stored the span's start as the replay offset.

**Fix.** `planTruncation` closes the last span when it drops all of it, so no surviving span starts before the replay offset. `Reset` and
recovery begin with an empty index, and do not have the mistake.

**Test.** `TestAppendDuringTruncationOfWholeLogSurvivesNextTruncation`. **Cost.** None.

## two-elections-in-one-term

**A node was elected twice in one term.**

**Found by** a model-run test of the consensus layer.

**Symptom.** A node with a stalled log sync was elected, replicated entries to one follower, crashed, and was elected in the same term
again. The follower took the new entries for those that it had. It then lacked acknowledged writes, or a move's commit, while it was `current`.

**Cause.** With asynchronous storage writes, raft emits `MsgVote` before the candidate's term is durable. Only its vote for itself waits for
the sync, and two remote votes of three are a quorum without it.

**Fix.** `handleReady` passes vote requests through the append worker, which sends them after the sync. A candidate's election timer starts
only then; otherwise two syncs in a row would have to fit in one timeout.

The same rule ends a second bug. A new leader counted its unsynced entries as acknowledged by itself, and after a restart took its intact disk
for an old one. A candidate's whole log is now durable before anyone can vote for it.

**Tests.** `TestVoteRequestIsSentOnlyWithDurableTerm`, `TestElectionTimeoutExcludesSyncOfOwnVote`.

**Cost.** An election takes one log sync longer.
