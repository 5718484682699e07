# The wait for the other group of a move outlasted the control group

Found by a model-run test of the store.

**Symptom.** A rebooted source waited for its destination, and the control group stopped. The source never started, and
`accept-restore --without-control-group` was refused. This was a regression of [the check against a move's other
group](bug-rollback-during-control-outage-gives-two-owners.md).

**Cause.** Only a later answer of the control group ended the wait.

**Fix.** The node itself ends the wait after 25 s.

**Test.** `TestWaitForTheOtherGroupOfAMoveEndsWithoutTheControlGroup`.

**Cost.** The group then starts without that check, as it does when the other group stays down.

**A sibling.** A destination with 450 ms of delay also kept its source down: each consultation needed a new poll, which outlasted the node's call.
It now uses the latest poll (`TestWitnessIsConsultedWithoutANewPoll`).
