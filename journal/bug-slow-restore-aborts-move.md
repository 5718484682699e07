# A move aborted while its destination was restoring its damage

Found by a model-run test of the store.

**Symptom.** Each destination replica had another damaged block of one table of 20 MB, and bulk work was limited to 512 KiB/s. The move aborted after 60 s
with "no replica has been able to apply the move", 20 s before the restores would have ended.

**Cause.** The mover took a minute of damage in every replica for a block that none of them has. It could not tell a slow restore from a failing one.

**Fix.** A replica reports `is_restoring` until its attempts have failed seven times in a row, which takes about 6 s, and again after the next success. The minute
runs only while no replica applies or restores. The same case now completes, after 135 s.

**Rejected.** Counting finished restores misses a single piece that takes over a minute, as here. Counting fetched bytes takes an attempt that
fetches and then fails, again and again, for progress.

**Tests.** `mover.TestMoveWaitsForTheRestoresOfItsDestinationUntilTheyFail` failed before. `scenario.TestMoveAbortsIfDamageStopsEveryReplicaBeforeTheCutover`
shows that failing restores still end the move.

**Cost.** That abort comes about 6 s later. The report has a new field; a node that does not send it is judged as before. A restore that first fails for 6 s,
and whose next attempt takes over a minute, still counts as failing.
