# Wrong estimates of two rates aborted a move that was gaining

A model-run test of the store gave the lead: an abort message named half of the true sending rate. Unit tests confirmed it.

**Symptom.** A move that gained slowly on its writes aborted with "cannot catch up".

**Causes.** The sending rate counted only applied batches, and under a low rate limit one batch takes half of a period. Also, a new
mover continues its predecessor's period, and could judge it by one sample of the write rate, taken in the burst after the election.

**Fix.** Batches in flight count as sent, and a mover observes the writes for 10 s before it aborts.

**Tests.** `mover.TestBatchInFlightCountsTowardsTheSendingRate` and `TestBurstAfterALeaderChangeDoesNotAbortAMoveThatGains` failed before.

**Cost.** A move that is narrowly outrun aborts later, and not while its source changes its leader more often than every 10 s.

Such a move [no longer aborts](bug-outrun-move-never-ends.md), and that entry names the test that replaces these.
