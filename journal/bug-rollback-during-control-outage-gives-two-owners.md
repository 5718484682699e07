# A rollback during an outage of the control group gives two owners

Found by a model-run test of the store.

**Symptom.** While the control nodes were stopped, a source was backed up, completed its move, and was restored across a reboot.
Both groups then served the partition, and `status` showed nothing.

**Cause.** The control group's record of the source was older than the backup, so the disks passed their check. The owners were
compared only after a reboot of the control group.

**Fix.** A new control leader that finds a running move compares the owners, and quarantines the older copy. That copy serves until then. The same
rollback while the control leader stays but is cut off from the source is not covered, by reading.

**Test.** `TestNewLeaderFindsASourceThatWasRolledBackUnnoticed`.

**Cost.** Two more polls of each group per second after such an election, until every group has answered. If the directory
missed the move, it counts as old.
