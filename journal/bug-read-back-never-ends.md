# Compactions could keep a read-back from ending

Found by reading, after a model-run test of a 20 GB move had seen slow verifications. It was not reproduced on real processes.

**Symptom.** A scrub pass, or the read-back that a move's source waits for, read one table again and again.

**Cause.** A pass lists its tables again when a compaction has deleted the next one. The new list starts with the table that ends
at the cursor. If reading that, at the paced rate, took longer than the next table lived, the pass never got further.

**Fix.** The second new list at one cursor starts after the cursor.

**Test.** `partition.TestScrubEndsWhileCompactionsReplaceItsNextTable` failed before.

**Cost.** A pass can skip a replacement that ends exactly at its cursor, as it already skipped those that end before it.

**The slow verifications** have another cause. `partition verify` scans one snapshot and one list of files, so it always ends, but both
are paced. The 20 logical GB took 6 to 7 minutes on an overloaded machine.
