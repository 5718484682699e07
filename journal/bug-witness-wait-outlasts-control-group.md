# The wait for the other group of a move outlasted the control group

Found by a model-run test of the store.

**Symptom.** A rebooted source waited for its destination, and the control group stopped. The source never started, and
`accept-restore --without-control-group` was refused. This was a regression of [the check against a move's other
group](bug-rollback-during-control-outage-gives-two-owners.md).

**Cause.** Only a later answer of the control group ended the wait.

**Fix.** The node then waits for the control group, as after any reboot, and `--without-control-group` ends that wait. Ending it after 25 s
without an answer was tried first: a rolled-back source then served old values although the other group had returned.

**Test.** `TestOnlyTheControlGroupOrAnOperatorEndsTheWaitForAWitness`.

**Cost.** The group is down until the control group returns or an operator acts.

**A sibling.** A destination with 450 ms of delay also kept its source down: each consultation needed a new poll, which outlasted the node's call.
It now uses the latest poll (`TestWitnessIsConsultedWithoutANewPoll`).
