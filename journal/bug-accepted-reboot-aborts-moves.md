# Accepting a rebooted group aborts its outgoing moves (open)

**Found by** a model-run test of recovery. It is a regression of the fix in [bug-old-disk-votes.md](bug-old-disk-votes.md), which stays because
the bug that it fixed lost acknowledged writes.

**Symptom.** One source node is down, and another reboots or is upgraded from the first release. The operator runs `group accept-restore`, as `status`
suggests. Every running disk is current, but each move out of the group aborts and must copy again. While the destination of such a move is down,
the source serves none of its partitions.

**Cause.** The command cannot tell current disks from old ones, so it treats both as old.

## Options, by analysis only; none was built

- **Keep the move if every node passes the control group's record.** Unsafe. That record comes from polls, so it lags the log. The absent node and an
  old disk can have committed later entries, which the destination has copied or which commit the move.
- **Keep it if the destination has not activated the partition.** Unsafe by itself. The absent node may hold a commit that the others lost, and its
  activation can arrive after the check, so the partition would have two owners. Only the revocation of the move's ID at the destination
  excludes that, and it ends the move.
- **Rely on the digest at the cutover.** It finds records of a lost history, but not a lost commit.
- **Revoke the ID, and give the copied ranges to a new move.** This can be safe if the source proves that each snapshot behind the copy is in its
  history. The checkpoint has only their indexes, which a restored log reuses. It would need their terms, a catalog command that transfers a store
  between moves, and a rule for the checkpoints of earlier releases. This is the fix to try.
- **Serve the other partitions while a destination is down.** This appears safe, but one fence completes a restore for the whole group. It needs a
  durable state for each partition that waits.

**Tests.** `TestKnownIssueRebootWithOneSourceNodeDownAbortsTheMove`, `TestKnownIssueAcceptedSourceServesNothingWhileADestinationIsDown`.

Starting the absent node instead needs no command, and keeps the moves.
