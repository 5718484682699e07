# An accepted restore ignored the newest running disk

**Found by** a model-run test of the consensus layer.

**Symptom.** Two disks were restored, and the third node ran with its current one. It was elected, could not commit until a follower had its long
log, and was deposed. A follower with part of that log won, and the only complete node was fenced as diverged.

**Cause.** The guard against candidates behind a live voter ended with the first heartbeat.

**Fix.** An adopted restore leaves the log unproven, so its [vote floor](bug-old-disk-votes.md) holds until the replica has the entries. The floor is stored
at the adoption, because the node with the longest log is also the last to open it again. A deposition now costs only time.

**Tests.** `TestOnlyRestoreInProgressWaivesTheProof`, `TestUnprovenLogIsProvenOnlyAtItsVoteFloor`.

**Cost.** If the newest node fails during the restore, the others wait for it or for a second `accept-restore`.
