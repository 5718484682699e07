# Replacing the source's disks restarted a paused move

Found by a model-run test of the store.

**Symptom.** After each source disk was replaced in turn during a pause, the move sent all 101 MB again for one written key.

**Cause.** A repair empties its replica's change index, and the checkpoint of a paused move stayed before all three repairs.

**Fix.** A paused move sends changes while a source replica is under repair, or its change index starts after the checkpoint. The
checkpoint therefore passes each repair while the other replicas still list the older changes.

**Test.** `simulation.TestPausedMoveKeepsItsRangesWhileEachSourceReplicaIsRepaired`. The tests of the restart now also make the
destination unable to receive.

**Cost.** A paused move sends paced changes during a repair at its source.

**Remaining.** The copy still restarts if the destination cannot receive changes from the first repair to the last
(`simulation.TestKnownIssueSourceRepairsRestartAMoveWhoseDestinationCannotReceive`). A move also aborts if the change index overflows while the destination cannot
receive, or `--max-rate` is below the write rate (`simulation.TestKnownIssueOverflowOfTheChangeIndexAbortsAPausedMove`). Two fixes were built in the simulation, and neither was kept.

| Attempt | Result |
| --- | --- |
| An incremental repair keeps its change index, and lists each batch's keys at the batch's last index. | The first test passes, but `TestRandomFaults` finds a receiver that lacks a write (seed 15). The likely cause is an export that ends inside such a batch, after which another exporter continues past its keys. A replaced disk would still have no index. |
| After an overflow the copy restarts once, instead of aborting. | The second test passes, but all 60 chunks are copied anew, so nothing is resumed. A move that its writes outrun would be copied twice before it aborts. |

Copying only the ranges whose digests differ would serve the first case, but seldom the second: scattered writes that fill 4 GiB of index change nearly every range of 32 MiB. It also needs a
store that can give up a covered range during a move, and a repair that copies the change index needs a third kind of transfer. Both change the log's commands or the duties of a host, and were not built.

**One low disk.** A live replica with a low disk stopped all changes, although the same replica stopped nothing when it was down. It is now left behind (`simulation.TestMoveKeepsItsCopyWhileOneDiskIsLow`, which replaces the known
issue's test). The index's default limit is also an eighth of the partition where that exceeds 4 GiB, which had lasted 2.4 hours at 10,000 writes/s. An overflow without a receiving majority, or under `--max-rate`, still aborts.

Leaving it behind was not enough. The replica still applied each committed chunk, and fetched the missing file from a peer within its margin, which had been safe while the move paused. In a move of 200 MiB,
180 MiB of free space fell to 14 MiB, below the floor for log appends. The simulator models no such use of space. A fetch now needs the margin of a repair, unless no peer has applied the file for 10 s, and the free space
then stayed at 181 MiB. A replica of the previous release still fetches, so the move pauses for it (`StoreReport.keeps_disk_margin`). On a disk whose margin is over 512 MiB, fetches and repairs can use all but 512 MiB of it.
