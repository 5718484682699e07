# `node remove` could remove the only intact copy of a block

Found by a model-run review, and then reproduced on real processes.

**Symptom.** Two nodes reported the same damaged table while the third was down. `node remove` of the third succeeded, and the manual then says to delete its data directory.

**Cause.** A removal needed a majority of current voters, and a replica with a damaged table is current until a write needs that table.

**Fix.** One of the remaining current voters must also know of no damaged table. Damage that no scrub or read has found yet cannot be counted.
The command did not show the refusal's reason: the control group retried for as long as the command waits, and in both callers a follower's redirect then replaced the error.
It now retries for half of that time and reports each node's error, and the client keeps that report. The tests still missed the reason in 3 of 32 runs. In the one
whose message was kept, an attempt had returned a bare timeout; I infer that gRPC noticed the deadline before the context did, which the caller now allows for.

A model-run test of this fix removed a learner that had rejoined with the only store. The rule now covers every member that has joined.

**Tests.** `scenario.TestNodeWithTheOnlyIntactBlockIsNotRemoved` and `TestLearnerWithTheOnlyStoreIsNotRemoved`.

**Cost.** While a block is lost in every replica, no member can be removed until its partition is dropped.
