# A rollback of every disk across a reboot is served

Found by a model-run test of the store.

**Symptom.** Copy every node's directory, write a key, put the copies back and reboot every host. The cluster starts by itself and
returns the earlier value.

**Cause.** No fix inside the cluster is possible. Take a cluster that loses power at the moment of the copies, and one that runs
on and is then rolled back to them. At the next start, every disk and every memory has the same content in both, and the clock
shows only that time has passed. Any rule that serves the first serves the second. The same holds for one data group and the
control group, if no other group has taken part in a later operation. The only alternatives are a witness outside the cluster, or
an operator's command after every power loss, which would be given in both cases.

**Mitigation.** If another group has taken part in a later operation, its first report shows the rollback, and [a second owner
stops serving](bug-two-owners-after-control-and-data-restore.md).

**Later.** The proof holds only for block-level images. File copies are [now detected](copied-and-reverted-disks.md), and the rest is an assumption in docs/guarantees.md.
