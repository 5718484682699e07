# Old records cancelled a move that was running

Found by a model-run review of the code.

**Symptom.** A control backup showed a move as queued, and the move had started since. After the restore, `move cancel` reported
it as aborted, while its source went on and could commit it.

**Cause.** A queued move is cancelled, and started, on the record alone. Its ID is known to the records, so only its completion
exposed them.

**Fix.** Neither happens until every group has reported. A report lists the group's outgoing moves, and a queued one among them is
tracked as running, so its cancellation goes through its source.

**Tests.** control/restored_queue_test.go.

**Cost.** After a power loss of the control group, a data group that is down also delays the start and the cancellation of queued
moves, until it reports or is declared lost.
