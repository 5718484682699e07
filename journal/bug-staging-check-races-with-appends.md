# The check of free space for a transfer raced with appends

Found by the race detector, in the scenarios of CI.

**Symptom.** A node that was built with `-race` reported a data race, and exited.

**Cause.** To use a smaller margin for repairs, `CheckSpaceForStaging` copied the whole disk measurement, including the counter that appends update atomically.

**Fix.** It copies only the margin.

**Test.** The scenarios that `.ci/run` repeats with `-race`. **Cost.** None.
