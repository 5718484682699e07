# An old disk voted, and acknowledged writes were lost

**Found by** the project's own design notes, and reproduced by a model-run test of the consensus layer.

**Symptoms.** (1) A and B acknowledged a write while C was down. A returned with an older disk while B was down, and A and C served without the
write. (2) Damage to A's last synced batch looked like a torn tail, with the same result. (3) A group that was restored as a whole served old
values while the control group was down or was restored too. (4) The guard against part of this, a wait for any live voter with a longer log,
let one node that could not dial out block every election after a crash.

**Cause.** Only other nodes could expose an old disk, and a disk counted as current unless one did.

## No rule can be both safe and always available

With B down, "A lost power" and "A was restored from an exact earlier image" give A and C the same disks and messages. A rule that serves in
the first case loses writes in the second. By the same argument, nothing detects a rollback of every disk across a reboot, or of a machine with
its memory. Inode numbers and birth times prove nothing, because block snapshots keep them.

## Fix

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
in a container with a private `/dev/shm`. After a whole group's power loss the control group is needed too. bug-longest-log-blocks-election.md has the case of a node that cannot dial then.

## What a model-run test of this fix found

- With the control group lost, nothing could end a rebooted data group's wait. A node that waits only for that group now takes `accept-restore` itself
  (`TestRebootedGroupIsAcceptedWithoutControlGroup`). With a data node lost too, only `node export` is left, as before.
- The override aborts the moves out of the group, although its disks may be current. A waiver that keeps them was considered and not built: an old disk can have lost a move's
  commit, and the partition would then have two owners. That cost stays; see [the options](bug-accepted-reboot-aborts-moves.md).
