# A cancelled reverse move left the kept copy blocked

**Found by** a model-run test of moves.

**Symptom.** All three replicas lagged for as long as the copy was kept, and the group could not replace a disk.

**Cause.** Each waited for a committed file that none had. Only the mover ends that state, and it had stopped.

**Fix.** The leader releases a kept copy that has waited a minute for one file, once the destination has read the partition back.

**Tests.** `TestKeptCopyThatLacksAFileIsReleased`.

**Cost.** A later move back copies the whole partition.
