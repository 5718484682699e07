# A committed move was recorded as aborted

Found by a model-run test of the control group. Both groups lost power between the commit and the activation. The source started on empty directories, and the move was
aborted. Its own disks came back, and the destination activated. The directory named the wrong group for good, and `group remove` accepted the one with the only copy.
Two more faults had the same cause. A node with the abandoned history made the destination activate after the source's restore, so both served. And a prepared move could not
be cancelled while its source was down.

**Cause.** Nothing could stop a prepared destination, so the control group had to wait for the source, or guess.

**Fix.** `RevokeIncoming.prevents_activation` makes the destination's log decide: a move is activated or revoked, never both. After a revocation the destination has never served, so
the frozen store of a source that has committed is still current. That source reverts its commit, on the control group's abort or in the fence of its restore. The
record notes a revocation before it is sent, because a delayed one could otherwise block a move whose cancellation had been refused. A move that an earlier release
aborted without its source is reopened at load, and is then revoked or completed. A committed move whose destination has lost its copy can now be cancelled too.

Turning `aborted` into `completed` once the commit shows was the suggested fix. Operators act on `aborted`, and a second restore could choose the other history.

The first version of the revert lost the record of the previous move. A model-run test showed that its kept copy was then released, and that it could not be reversed. A commit now keeps
that record until the delivery (`TestRevertedCommitLeavesThePreviousMoveReversible`).

**Tests.** `TestSourceThatReturnsAfterRebuildRevertsItsCommit`, `TestPreparedMoveIsCancelledWithoutItsSource` and `TestCommittedMoveToRebuiltDestinationCanBeCancelled`.
`TestPreparedMoveWaitsForItsSource` required the wait; its other half is now `TestActivatedMoveCompletesWithoutItsSource`.

**Cost.** A source's commit is no longer final by itself. Writes are still refused while the partition's owner has no majority.
