# An interrupted start made an old log pass its sync marker

**Found by** a model-run test of the log's repair.

**Symptom.** A node was started from an older copy of its directory, and stopped within a second. At its next start it formed a majority with a lagging node, and an acknowledged write was lost.

**Cause.** The marker is an offset, and the finding that the log was behind it stayed in memory until the peers had answered. Anything appended meanwhile could make up the difference. That was a few
bytes until a clean stop began to add 4 KiB of padding, for bug-damaged-log-discarded-whole.md.

**Fix.** The first write to such a log lowers its generation, so that no offset reaches the marker. Changing the marker instead was rejected: the current disk would then count as old after one
start with the wrong mount.

**Test.** `replica.TestOldLogStaysOldAlthoughItGrowsPastItsSyncMarker`. **Cost.** One sync at the start from an old disk.
