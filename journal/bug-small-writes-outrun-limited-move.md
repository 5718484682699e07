# Small writes outran a move with a rate limit

Found by a model-run test of the store.

**Symptom.** Under 1,500 writes of 24 bytes per second, a move limited to 1.25 times the write rate had not ended after 4 to 6
minutes, in 4 of 4 runs.

**Cause.** The limit was charged with a change batch's file, which also holds about 22 bytes for the result of each write. The
write rate, and the dry run's estimate, count only keys and values. The move was therefore slower than the writes, and took itself for faster.

**Fix.** A batch counts with its keys and values, for the limit and for the sending rate that decides an abort. The original case
then completed after 60 s. Adding the results to the write rate instead would only have named the cause, and left the move waiting.

**Test.** `simulation.TestMoveCompletesUnderSmallWritesJustBelowItsRateLimit` failed before.

**Cost.** The bytes on the network can exceed `--max-rate` by the results of the writes.
