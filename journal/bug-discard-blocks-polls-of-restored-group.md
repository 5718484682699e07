# A refused discard kept a restored group's partitions suspended

Found by a model-run test of the store.

**Symptom.** A group was backed up during an incoming move. That partition was later dropped, created again, and moving out when the group was restored. Every
moving partition of the group stayed unavailable, and `status` said that it had no leader.

**Cause.** Each poll discards obsolete incoming copies. The catalog refused that, retryably, because the name was suspended, so each poll lasted its whole timeout.
The check that ends a suspension needs a new poll within the same timeout.

**Fix.** A poll discards no copy of a suspended name. The fence that ends the suspension removes it.

**Test.** `control.TestObsoleteCopyOfASuspendedPartitionDoesNotBlockThePolls`.

**Cost.** None.
