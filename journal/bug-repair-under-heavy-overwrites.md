# A repair under heavy overwrites ended only with the load

Found by a model-run test of the store.

**Symptom.** Once, under about 55 MB/s of overwrites, a repair beside a damaged table lasted until the load stopped.

**Trials.** Three nodes and their client shared four cores of a busy machine, with a partition of 50 MB. One follower was killed,
and returned behind the log. With default settings its repair ended after 13 s at 44 MB/s, and with a damaged table after 36 s at
16 MB/s, one run each. With a log retention of 16 MiB, at 35 to 39 MB/s, two of three repairs had not ended after 70 s, and one of
those two had no damage. The third ended after 25 s, at an index that the log had dropped already, so another began.

**Result.** Damage is not necessary for it. A repair must overtake the writes, and end within the log's retention, which was under
half a second of writes there. It did not occur with the default retention. No code changed.

**Test.** In `simulation.TestKnownIssueRepairLastsAsLongAsWritesThatOutrunTheLogRetention`, a change batch takes 1 s and the log holds 0.4 s of
writes. The follower still lags after a minute and 32 repairs. With a log of 8 s it catches up.

**Why it is open.** A repair ends at its last batch's snapshot, and the replica's own log must still hold every later write. Keeping more of that log
only moves the threshold, because the log must stay bounded. Slowing the writes would let one follower throttle its group.
