# Accepting a rebooted group aborted its outgoing moves

Found by a model-run test of the store.

**Symptom.** One source node was down, and another rebooted. After `group accept-restore`, each move out of the group aborted
although every running disk was current. While the destination of such a move was down, the source served nothing. This was a
regression of [bug-old-disk-votes.md](bug-old-disk-votes.md).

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
