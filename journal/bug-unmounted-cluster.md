# A cluster that started without its volumes formed a new one

**Found by** a model-run tester. Every host rebooted, and every node started before its volume was mounted. `get` said that the partition did not exist. The application
created it and wrote to it, and those writes vanished once the volumes were back. Empty control nodes also denied moves, groups and nodes after 4.5 s without an announcement.

**Cause.** Only a running data group could tell an empty control group from a new one. Silence for 4.5 s counted as proof that the cluster was new.

**Fix.** Records that have never had a data group or a rebuild deny nothing. They let no data group form or register until every control node shows a permit
(control/cluster_permit.go). `cluster init` and `dev` write one for each control node, outside its data directory. Before its first answer, the node stores its replica ID there, and the
permit then covers no other disk. Bare flags and Kubernetes use `BULKMOVER_NEW_CLUSTER=1`.

| Option | Verdict |
| --- | --- |
| Keep the control nodes from electing a leader | Rejected. `group rebuild 0` and `status` need a leader on empty disks. |
| Mark the initial members as unpermitted | Rejected. It is a stored field, and an operator who forgot the variable would have to empty the disks again. |
| Ask only the leader for its permit | Rejected. One host that is reinstalled from the original files would do. |
| Delete the permit when it is used | Rejected. Adding a group copies the original files to the hosts again. The claim is a second file, which that leaves alone. |
| Delete the wait for announcements too | Only for one-time permits. The variable can remain in a unit file, so it keeps the 4.5 s and the refusal beside an earlier cluster's groups. |

The private variable with which `dev` skipped the wait is gone, and so is its field in `GetGroupProgressRequest`.

**A regression, found by another model-run tester.** A first `dev` or `cluster init` that was interrupted before its last permit never wrote the others, and the cluster waited for good. Both now
complete their permits until a node has started, or `env.sh` exists. `dev` fails at once if the permits are used and every data directory is gone
(`TestPermitsAreWrittenOnlyUntilANodeHasStarted`, `TestInterruptedInitIsCompletedWithItsPermits`).

**What remains.** If every control node has an unused permit or the variable, and no group with partitions runs, the cluster is new by the operator's word.

**Tests.** `TestClusterWithoutItsVolumesDeniesAndAcceptsNothing`, `TestEmptyRecordsStartNoClusterWhileANodeLacksAPermit` and `TestOneTimePermitCoversOnlyItsFirstDataDirectory`.
The two scenarios that need a second cluster now set the variable.

**Cost.** One more step for bare flags and for Kubernetes. The first registration needs an answer from every control node.
