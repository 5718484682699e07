# A move continued with abandoned writes, and later fenced its source

Found by a model-run test of the store.

**Symptom.** A source was restored while its destination's leader repaired the incoming copy. The move continued, its cutover
stalled, and the source's next reboot fenced all of its nodes.

**Cause.** The control group read the move's checkpoint from that leader, and took a missing state for index 0.

**Fix.** It reads the checkpoint from a replica that has applied every command of the store, and waits until there is one.

**Test.** `control.TestMoveWithAbandonedWritesAbortsAlthoughTheDestinationLeaderHasNoCopy`.

**Cost.** The partition stays suspended until such a replica answers, or the move is cancelled.
