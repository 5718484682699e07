# Bug notes: the directory and membership

Each note describes the code of its time. Comments refer to a note by its heading.

## catalog-never-forgets

**The catalog never forgot a partition name.**

Found by a model-run review, and not reproduced on a cluster. Each dropped or moved partition left a record that rejects delayed commands. The catalog must fit one
message, so enough names would have stopped snapshots.

**Fix.** Once a poll shows more than 10,000 such names, the control group proposes `ForgetNames`, which keeps the newest 5,000. One ID then stands for all the others: every
operation up to it has ended. The command lists the names with open operations, which keep their own records, so a long move does not hold the others back.

**Tests.** `TestCatalogForgetsOldNames`, `TestForgottenNameRejectsDelayedCommands`.

**Cost.** A client needs the control group to find a partition whose redirect was forgotten. A host of the library must propose the command itself.

## corrected-replacement-ignored

**A corrected `node replace` was ignored.**

Found by a model-run test of the operator's tools. After `node replace 4` by mistake, `node replace 5` with the same new node exited 0. The group removed the healthy node 4, and kept the dead node 5.

**Cause.** The catalog took any `ExpectMember` with a member's ID and address for a repetition.

**Fix.** It refuses one that names another node to remove, and says how to withdraw the first.

**Test.** `TestAnnouncementOfAnotherReplacementIsNoRepetition`. **Cost.** None.

## creation-fails-at-control-leader-change

**A creation or drop fails when the control leader changes.**

Found by a model-run test of the store.

**Symptom.** `partition create` exited with "outcome unknown: the creation ... is recorded but not confirmed" in a healthy
cluster, and the partition then existed. Two deployment tests failed that way, once each, on an overloaded machine. 600 starts of
a cluster did not repeat it; a transfer of the control leadership during the call gives the same message every time.

**Cause.** The wait for the confirmation ends with the leader's session. The client did not repeat a creation or a drop, and the
next leader would have answered "already exists". Writing the test showed a sibling: after a group had rejected a creation, a
delayed attempt of the same request created the partition, although its caller had a final refusal.

**Fix.** The control group recognizes a repetition by its sequence number, and returns the outcome of the first attempt. The
client repeats both calls if the cluster issued a number. A wait that times out still ends the call.

**Test.** `TestCreationSucceedsThroughAChangeOfTheControlLeader`, `TestRepeatedCreationAndDropLearnTheirOutcomeFromTheNextLeader`
and `TestDelayedAttemptOfARejectedCreationHasNoEffect`. `TestCreateAndDropAreNotRepeated` asserted the old behavior. It now covers
a cluster without sequence numbers, and `TestDropIsRepeatedWithTheSameSequenceNumber` the other case.

**Cost.** The timeout has the gRPC code FAILED_PRECONDITION instead of UNAVAILABLE. It still has no `Refusal`, so it is still an
unknown outcome.

## delayed-admin-commands

**A delayed admin command undid a later one.**

Found by a model-run test of the operator's tools, with a proxy that delayed one connection by 6 s.

- A `partition drop` gave up. The operator repeated it, created the partition again and imported it. The first request then deleted the new partition.
- The first attempt of a `move resume` arrived after a later `move pause`, and the paused move cut over. Both commands had exited 0.

**Cause.** A request named its object, but not when it was made. Reading the others showed the same fault:

| Request | What a late copy could do |
| --- | --- |
| `CreatePartition`, `StartMove` | Bring back a partition that was dropped since, or start a move again after its repetition was cancelled |
| `UpdateMove` | Release a held cutover, or delete a kept copy whose time was extended since |
| `SetGroupDraining`, `RemoveGroup` | Undo a `group undrain` |
| `ReplaceNode`, `RemoveNode` | Remove a node that was added again, or the reverse; also on the way from the control leader to the group |
| `AcceptRestore` | Accept a second restore |
| `TransferLeader` | Undo a later transfer |

`CancelMove` names a move that never runs again, and `AddGroup` an ID that is never used again, so both were safe.

**Fix** (control/sequence.go). The client fetches a sequence number before its first attempt. The control group stores the highest number
for each object in the same write as the effect, and refuses a lower one. A final refusal is stored too, so no other attempt of that request
applies afterwards. Membership commands carry the number into the group's catalog, which applies the same rule. A number was at first the leader's
term and a counter, which [overflowed](../sequence-numbers.md). The table has 1,024 objects, and one minimum for all evicted ones.

`expected_creation_id` and an expected revision were the first idea. They need another field and another read for each request, and a
`move pause` that changes nothing would not stop an earlier `move resume`.

The repetition of a refused request was at first answered as superseded, which a client that had missed the refusal reported as an unknown outcome. It now gets the refusal again.

A client that sets no number is ordered by arrival. A leader transfer can still arrive late at the data group, where it changes no data.

**Tests.** `TestDelayedDropSparesLaterPartition`, `TestRepeatedRequestsDoNotUndoLaterOnes`, `TestRefusedRequestNeverApplies` and
`TestSequenceNumberChangesOnlyWhileRequestCannotHaveApplied`.

**Cost.** One more round trip for each command, one control write for a command that is refused or changes nothing, and a new kind of control record.

## existing-partition-is-not-found

**A partition "already exists" and is then not found.**

Found by a model-run test of the store.

**Symptom.** Two programs created one partition at once. One was told that it already exists, and its next write failed with
`ErrNotFound`, in 86 of 90 rounds.

**Cause.** While its group had not confirmed a creation, the directory gave both answers, and each as final.

**Fix.** A lookup or a second creation gets a retryable refusal until the creation has ended. So does a creation during a drop.

**Test.** `TestUnconfirmedIntentCausesNoFinalAnswer`. `TestIntentsFinishWhenGroupReturns` expected the final refusal of the
lookup, and now the retryable one.

**Cost.** While the group of an unconfirmed creation is down, clients retry that name until their timeout.

## refused-creation-applies-later

**A refused creation applied later, and the partition had two owners.**

Found by a model-run test of the control group. A group at its partition limit refused a creation while an earlier attempt of the same
command was delayed. The operator created the partition in another group, a slot became free, and the first attempt applied.

**Cause.** `runIntent` took any rejection as final. The catalog's rejection changes nothing, and `GroupCaller` leaves attempts in flight.
A rejected drop had the same fault.

**Fix.** After a rejection the control leader fences the creation's ID in the group, and proposes the creation once more. That succeeds only
if an attempt applied before the fence, so the second answer is final either way. A drop is repeated until it applies. Turning the
rejected creation into a drop was not chosen, because lookups would list a partition that never existed.

**Test.** `TestRejectedCreationNeverApplies`. **Cost.** Two more log entries for a refused creation.

## registration-timeout-is-final

**A slow group was refused as invalid.**

Found by a model-run test of the store.

**Symptom.** On an overloaded machine, `dev` and several tests ended with "nodes ... do not answer as group 1: context deadline
exceeded".

**Cause.** `AddGroup` took any error for a final refusal while its own context had not ended, and a node can report the shared
deadline first.

**Fix.** That status counts as a timeout, which is retryable.

**Test.** `TestTimeoutOfARegistrationIsRetryable`.

**Cost.** None.

## removal-leaves-no-quorum

**One failure just after a removal left no quorum.**

**Found by** a model-run test of the consensus layer.

**Symptom.** A removal committed, the removed node learned of it and stopped voting, and the leader failed or lost power. The other voters had the
entry but not its commit index, so they still needed the removed node's vote. No leader was ever elected.

**Cause.** raft uses a membership once it is applied, and learns the commit index only from a leader.

**Fix.** A status carries the newest membership with the index and term of a committed entry. A replica without a leader whose log has an entry of that
term at or before that index commits it (`replica/member_commit.go`). The removed node keeps answering until a leader has stored the commit index and refused it.

Letting the removed node vote on was rejected: if its log is the longest, it refuses every candidate and cannot stand itself.

**Test.** `TestCommittedRemovalIsLearnedWithoutALeader`. **Cost.** In this case the replicas reopen after six election timeouts.

## short-stall-fails-creation

**A short stall gave a creation an unknown outcome.**

Found by a model-run test of the store.

**Symptom.** On a busy machine, `partition create` twice ended with "outcome unknown: ... the connection has stalled", after 0.8
and 3.6 s.

**Cause.** The client left a stalled connection for every kind of call. A creation or a drop is not sent again, so leaving only
lost its answer.

**Fix.** Such a call leaves its connection or relay only after 10 s of silence. A change of leader still ends it after 0.8 s.

**Test.** `TestCreationOutlastsAShortStallOfItsConnection`.

**Cost.** On a dead connection, the unknown outcome comes after 10 s.

## stale-not-found

**A partition was not found after its creation had returned.**

Found by a model-run test of the client.

### How it showed

While other goroutines polled a new partition, about 10% of the writes that followed `CreatePartition` returned `ErrNotFound`.

### Cause

Calls share a lookup. A call joined one that had begun, and been refused, before the creation.

### Fix

A final refusal counts only from a lookup that began after the call. Otherwise the call starts or joins the next one.

### Test

`TestCallIgnoresNotFoundOfAnEarlierLookup` in client. On a real cluster, 0 of 300 writes now fail.

### Cost

One more lookup for a call that joins a refused one.

## empty-records-deny-after-outage

**A control group with lost disks told running clients that their partitions do not exist.**

Found by the [recorded check](../promises.md), seed 341. Every data node rebooted between the loss and `group rebuild 0`. An announcement counts for only 5 s, so that a stray
group cannot stop a new cluster, and the records then passed as a new cluster's. 59 calls got a final `NotFound`.

**Fix.** Records without any operation deny no partition while they have no data group, or have ever had such an announcement. Creations and new groups are permitted as before.
`TestEmptyRecordsDenyNoPartitionWhileTheDataGroupsAreDown` has both cases. Records that a new data group has joined, and whose leader has heard no earlier group, still count as a new cluster.

A model-run review found that a list of partitions was still empty in that state, so `backup create --all` would have succeeded without a backup. A list now gets the same refusal, and the test
requires it. **Cost.** A cluster that has never had a data group answers no list.
