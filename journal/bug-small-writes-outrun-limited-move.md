# Small writes outrun a move with a rate limit (open)

Found by a model-run test of the store.

**Symptom.** Under 1,500 writes of 24 bytes per second, a move limited to 1.25 times the write rate had not ended after 4 to 6
minutes, in 4 of 4 runs.

**Cause.** By reading, write results count against the limit but not in the measured write rate, and the check for an outrun move
waits for a change batch of the maximum size.

**Fix.** None was attempted.

**Test.** None yet.
