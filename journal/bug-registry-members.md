# A rebuild trusted the nodes that a registry lists

**Found by** a model-run tester, in three forms:

- A group whose nodes had been replaced could not be accepted after a power loss, because the reports of its present nodes were ignored.
- `group rebuild` of such a group demanded the dead nodes.
- Spares that had been nodes of a removed group were assigned to it again, so no dead node was replaced.

**Cause.** A registry has the nodes that a group had at its first operation, and keeps removed groups. Only a leader's answer corrected the record that a rebuild made from it.

**Fix.** Such a record is provisional until the group has a leader or is accepted (control/reported_members.go). It follows the members in the most recent waiting log, or else the nodes that ask to form the group.
Both still need the operator's command. A spare is assigned only from a leader's answer or a confirmed record, and a node in two records belongs to the confirmed one.

Updating the nodes in every registry was rejected. Each replacement would cost a write in every group, and one just before the loss would still be missing.

**Tests.** `TestRecordFromARegistryFollowsAWaitingLog`, `TestPresentNodesCanRebuildAGroupThatOnlyARegistryNames` and `TestRecordFromARegistryAssignsNoSpare`.

**Cost.** A spare that was a node of a removed group is unusable until that group is removed again.
