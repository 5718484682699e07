# A rolled-back group started while its only witness was down

Found by a model-run test of the store.

**Symptom.** While the control group was down, a source was backed up, completed its move, and was restored across a reboot. Its
destination stayed down. After 25 s the source served the moved partition, and the old values of its other partitions.

**Cause.** [The check against a move's other group](bug-rollback-during-control-outage-gives-two-owners.md) had two timeouts, 20 s in the control
leader and 25 s in the node, so that one group without a majority would not stop others after a power loss.

**Fix.** Both are deleted. The wait ends when the witness answers, through a leader or its waiting logs. A rebuilt witness answers too,
and a removed one has no move. `status` and the node's log name every awaited group, the command `group accept-restore 0 --yes --lost-groups IDS`, and its risk.

The timeouts had hidden a deadlock. A witness whose accepted restore waited for the starting group's report counted as silent, although its leader
answered. It is now asked (`TestWitnessWhoseRestoreWaitsForTheStartingGroupAnswers`).

A model-run test of the fix found a second one. With two voters in each group, one rebooted voter of each waited forever: its log was no majority, and its running peer
sent none. Half of the voters now suffice, because they intersect every majority (`TestOneWaitingLogAnswersForAWitnessWithTwoVoters`).

Another test found that logs which were fenced as old counted as the witness's answer, although its running voter knew more. They no longer do
(`TestLogsThatAreFencedAsOldAreNoWitness`). Nor do logs that wait for an absent voter, which alone could expose them
(`TestLogsThatWaitForAVoterAreNoWitness`). So a power loss that one host of the witness does not survive now stops both groups until the witness is accepted.

**Rejected.** Naming `accept-restore` for the waiting group. It works, and the manual recommends it for disks that are copies. But after a power loss of
the whole cluster it completes only after `--lost-groups` as well, and it suspends the moving partition even on current disks.

**Tests.** `TestRolledBackSourceWaitsForItsOnlyWitness`, `TestReportedCommandEndsTheWaitForAWitness`,
`TestClusterWithMovesInBothDirectionsRecoversFromRebootOfEveryHost`, `control.TestRolledBackSourceWaitsWhileItsOnlyWitnessIsDown`. On real processes, a read 40 s after
the start returned the moved partition's value before the fix, and nothing after it. `TestOnlyTheControlGroupOrAnOperatorEndsTheWaitForAWitness` required the
timeout, and now requires the wait and its command.

**Cost.** After a power loss, a group with an unfinished move serves nothing until the move's other group or an operator acts. A witness that needs over 1.5 s for each answer
counts as silent, and cannot be declared lost; `accept-restore` for the waiting group ends that wait. `GroupProgress.awaited_groups` is now a list, in an encoding that earlier nodes read.
