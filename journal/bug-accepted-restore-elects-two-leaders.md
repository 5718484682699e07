# An accepted restore elected two leaders

Found by a model-run test of the store.

**Symptom.** Nodes 4 and 5 of {4, 5, 6} were backed up and then replaced. After a reboot with node 6 down, the operator started
both replacements and both backups, and accepted the restore. Each pair elected a leader. When node 6 returned, the backups'
leader took over, and a write that had been acknowledged after the restore was lost.

**Cause.** Every node of the group adopted a restore, and went back to the membership in its own log. Two memberships can have
disjoint majorities. The control group then completed the same restore a second time.

**Fix.** A restore now names its nodes: the members in the most recent log among the recorded nodes that run
(control/restored_nodes.go). Fenced nodes report their own logs' members, because a membership that a node has only heard of may
belong to no disk that still exists. The list travels with the restore count, and any other node with a log is fenced instead of
adopting it. If the operator starts or stops nodes before a leader is elected, a repeated command selects again. The control group
also ignores a leader that lacks a completed restore.

**Tests.** `TestBackupsOfReplacedNodesTakeNoPartInARestore`; `TestGroupIsRestoredToItsEarlierMembersOnceTheReplacementsAreLost`
checks that the earlier members can still be restored.

**Cost.** A fenced node replays its log once.

**The control group** had the same fault. Its list is the membership that the accepting node knows, and a replaced node redirects the command
(`TestBackupsOfReplacedControlNodesTakeNoPartInARestore`). Backups that reach no later member learn of those from the
[data groups](bug-old-control-records.md#records-that-predate-a-group-or-its-nodes).
