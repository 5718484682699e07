# A known group is rebuilt only on command

**Problem.** Three empty disks counted as a rebuild. In a model-run test, a group's hosts started without their data volumes. The group formed again, took a move, and
the source deleted its copy. Once the volumes were back, the partition existed only in the directories that they hid.

**Invariant** (control/group_formation.go). A registered group forms only as the incarnation that its record in the control group names. An incarnation is the random
replica ID that the group's lowest node draws for its empty disk. Waiting nodes send theirs, and `group rebuild` stores it in one write with its sequence number. That write also
lists the former incarnation as superseded.

| Option | Verdict |
| --- | --- |
| Wait only if the directory assigns the group a partition | An empty group can hold kept copies and the decisions of moves, and its disks would return beside a second group. |
| A flag in the group's record that the first formation clears | A new field, so nothing before `finalize-upgrade`. A flag that nobody uses also waits for the next unmounted start. |
| Name the incarnation in advance | Chosen. Other disks have another ID, so nothing has to be cleared, and the previous release reads the record. The nodes must run before the command. |

The command uses only a request that arrives after it has started. An earlier one can be from before the volumes were mounted.

**The former disks.** A node with a superseded incarnation was already fenced, and no leader admits a node whose status it has refused, so none discards its log. A poll accepted such a group from the
recorded voters, and now refuses. `accept-restore` was first made to refuse too. That was taken back: a rebuild by mistake could then not be undone, every earlier backup could
only be exported, and the previous release permits it. The command already says that later writes are lost, and it deletes none of the rebuilt disks.

**An incarnation that the record has never seen** was at first accepted from exactly the recorded voters, because a restored control group can lack the permission. A model-run test
started a whole cluster without its volumes, created partitions, and gave only the control nodes theirs back. The first poll then superseded the real disks, finalized the upgrade, and marked the
records as old for good. A poll now accepts such a group only if it has this control group's registry. Any other counts as a request to form, which `group rebuild` can grant, so nodes of the previous
release wait for the command too. A group with another control group's registry or a higher version must be emptied first.

**An unreachable control group** already kept an empty data group waiting. One with old disks could lack the group, and now answers only after its first polls have brought the registries.

**An empty control group** knows no data node, so nothing can keep it from forming. It then denied every partition, and let empty data groups form. Now, while it has
issued no operation and a group with operations of another control group announces itself, it answers neither (control/earlier_control_group.go), and it never registers a group that has another one's registry.
A stray group therefore cannot stop a cluster that is in use. `fault-test` then found a denial 0.2 s after the election, before any announcement. Empty records now deny
no name for 4.5 s. A data group that had lost its volumes at the same time formed in that window too. At first only one with a sync marker
waited, which a reboot deletes. Now every group waits for those 4.5 s, and so does the first creation. A [one-time permit](bug-unmounted-cluster.md) has since replaced that wait. Without one, if every data group that
has partitions is down, nothing can tell the control group from a new one. Its nodes replace their sync markers, so hosts that have not rebooted need `accept-restore` when their volumes return.

**A running move** needs no control group. In a model-run test, its source was cut off while its destination formed under empty control nodes, and the move then completed into that group.
No wait can exclude that, so a leader begins a move only from a group that its registry lists (`checkMoveSource`). An empty control group cannot register the real source.
That alone failed if every group had formed again and the source got its volumes back first, because the registry then has the source's ID. So the call also names the source's control incarnation.
That is a header, because a field of the command would wait for the finalization.

**Tests.** scenario/unmounted_cluster_test.go, `TestGroupWithoutItsVolumesWaitsForThem`, `TestDisksFromBeforeRebuildAreKeptAndWait`, `TestControlGroupWithoutItsVolumesDeniesNoPartition` and
`TestRebuildPermitsOneIncarnationAcrossLeaderChanges`.
