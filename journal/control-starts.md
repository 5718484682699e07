# A data group obeys one start of the control group

## Problem

The [simulation](ownership-reconciler.md) had two ways left to give a key two owners, and exempted both from its checks.

- A creation was in the network when the control group was restored. Its group reported no unknown operation, the records counted as confirmed, and
  created the name elsewhere. Then the command arrived.
- Backup B is later than backup A. A is restored and allocates ID 1 again; then B is restored. Its `last_id` covers the group's highest ID, so B counted as
  current, although its IDs name other operations.

## Design

A **start** is the control group since its formation or its latest unproven start. Its ID is the sum of the incarnation and the unproven start ID.

1. The control leader stamps each command about a partition with its start. A catalog that has adopted another start refuses it.
2. A poll that shows another start is followed by `AdoptControlStart`, and only a poll that shows the adoption confirms the records. No stamped command precedes that.
3. The records have the first ID that each start allocated. A creation, a drop and a move carry that origin, also to the move's destination. A catalog keeps the origin of
   its highest ID, and records that disagree with it count as old.
4. A group that waits for its admission reports from its logs, and cannot adopt. A creation, a drop and a `PutMove` therefore carry the group's last polled term too.

An election of the control group writes nothing. An unproven start writes one entry in each group. After an election in a data group, its next operation can be
refused once, and then waits for one poll and one retry, about 100 ms.

## Options

| Option | Result |
| --- | --- |
| A header that the leader checks, as for a data group's own history | Rejected. A command can pass the check, and reach the log after the report. |
| Order the starts, and let the highest win | Rejected. The ID comes from a clock, and a mistaken restore would exclude the original disks for good. Adoption is a compare-and-set. |
| Records are old unless they descend from the adopted start | The first proposal, and wrong: an operator who restores too old a backup must still be able to restore the right one. Only an operation is proof. |
| Continue the IDs from the clock after each unproven start | Rejected. Operators type move IDs. |
| The catalog derives the origin from the adopted start | Rejected. A mover can reach a rebuilt destination before the first poll does, and current records would then count as old. |
| Waiting logs count as no report | Rejected. After a power loss, no accepted group would serve until every other one was accepted. |

## Results

The simulation exempts these faults only at cluster version 4, whose catalog cannot store a start. All of 300,000 seeds pass, half of them at version 5. It has no
waiting logs, so step 4 has only unit tests. `TestRestoredControlGroupExcludesItsAbandonedCommandsAndRecords` runs both faults on real processes.

Later changes to the simulation's draws found two more faults, in three seeds:

| Fault | Rule |
| --- | --- |
| A data group and earlier records are restored, and bring a dropped partition back. Later records, with the drop, then return, and find no unknown operation. | Records are old if the group has completed a recovery that they lack, and owns a copy that they have ended. |
| A poll discards an incoming copy because its partition has moved on, while a restore has just destroyed the later copies. | The discard needs a linearizable read of each range at its owner, as the release of a kept copy does. |

After these fixes, 100,000 seeds with splits pass, and one of 300,000 without them fails. In seed 40716 a source delivers an abort 226 steps after it decided it. Meanwhile the
partition has moved to a third group, which is then restored to before that move. The abort deletes the outdated copy at its destination, which was the last. The
source knows nothing of the later owner's disks, so a source that no longer owns the partition now revokes the move instead, and the control group frees the copy after a read
at the owner. The node does that and not the mover, because a host without a control group would never free it. The first version covered only the source's command: on real
processes the destination's resolver, which the simulation lacks, read the abort and deleted the copy. `TestLateAbortKeepsItsCopyUntilTheOwnerServes` has both.
