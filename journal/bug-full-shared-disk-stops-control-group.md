# Client writes to a shared disk stopped the control group

Found by a model-run test of the store.

**Symptom.** Control and data nodes shared file systems, and clients wrote until they were refused. `status`, lookups and
`partition drop` then failed, so nothing could free the space. After a reboot, the data group waited for the control group and
served no read.

**Cause.** The control group's records had the same limit of 128 MiB as client writes, and a new leader writes one before it
serves.

**Fix.** Control nodes take writes down to 2 MiB of free space, and append down to 1 MiB. No limit at all would let a failed write
to the log end the process.

**Test.** `TestPartitionIsDroppedFromAFullDiskThatControlNodesShare`.

**Cost.** None.

**Open.** Under 2 MiB the control group still stops (`TestKnownIssueControlGroupWithoutFreeSpaceDropsNothing`).
