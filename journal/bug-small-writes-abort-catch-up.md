# Small writes aborted a move that was catching up

**Found by** a model-run test of moves. It was a regression of the rule that aborts a move which its writes outrun.

**Symptom.** A reverse move with a backlog of large deletions, a limit of 200 kB/s and 10 small puts per second aborted after 67 s with "cannot catch
up", although it sent 181 kB/s and the partition was written at 148 B/s.

**Cause.** The rule measures the lag in log entries. That number rose while the backlog's bytes fell.

**Fix.** The abort also requires a write rate of at least a quarter of the sending rate. The margin allows for the different ways in which the two
rates are measured; it was chosen, not tuned.

**Test.** `TestRisingLagAbortsAMoveOnlyAtAComparableWriteRate` fails without the fix. The original case completed in 97 s, in one run.

**Limit.** Above that quarter, the rule still counts entries, so it can abort a move that gains slowly or whose entries differ in size.

Such a move [no longer aborts](bug-outrun-move-never-ends.md), and that entry names the test that replaces these.
