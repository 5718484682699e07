# After a burst of writes, a full disk ended the node

Found by a model-run test of the store.

**Symptom.** On a busy machine, a follower that was restarted on a full disk exited with `write the Raft log: no space left on
device`. `scenario.TestFollowerWithFullDiskRestartsAndStaysUp` failed once in that way.

**Cause.** A burst that outran the zero fill got an empty segment of 8 MiB. That counted as spare space, but had no blocks, so the
next vote or metadata record needed free space.

**Fix.** Such a segment is allocated when it is created.

**Test.** `raftlog.TestSegmentThatABurstAddsIsAllocatedInFull`.

**Cost.** One `fallocate` and one 4 KiB write for each such segment; not measured.
