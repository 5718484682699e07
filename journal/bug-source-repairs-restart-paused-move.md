# Replacing the source's disks restarted a paused move

Found by a model-run test of the store.

**Symptom.** After each source disk was replaced in turn during a pause, the move sent all 101 MB again for one written key.

**Cause.** A repair empties its replica's change index, and the checkpoint of a paused move stayed before all three repairs.

**Fix.** A paused move sends changes while a source replica is under repair, or its change index starts after the checkpoint. The
checkpoint therefore passes each repair while the other replicas still list the older changes.

**Test.** `simulation.TestPausedMoveKeepsItsRangesWhileEachSourceReplicaIsRepaired`. The tests of the restart now also make the
destination unable to receive.

**Cost.** A paused move sends paced changes during a repair at its source.

**Remaining.** The copy still restarts if the destination cannot receive changes from the first repair to the last. Avoiding that
needs a repair that copies the change index too, which was not attempted.
`simulation.TestKnownIssueSourceRepairsRestartAMoveWhoseDestinationCannotReceive` shows it.

A move also aborts if the change index overflows while the destination cannot receive, or `--max-rate` is below the write rate
(`simulation.TestKnownIssueOverflowOfTheChangeIndexAbortsAPausedMove`). Comparing digests by range, and copying only the ranges that differ, would
serve both cases. It was not attempted either: a store cannot yet give up a covered range during a move.
