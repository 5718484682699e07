# The sweep of a small partition never ended

**Found by** a model-run test of the store, without any fault.

**How it showed.** After a burst of overwrites, an idle node used one core, and wrote 50 to 100 MB/s under a load of 50 small puts per
second. The store could not be closed or dropped.

**Cause.** A sweep ended only once its obsolete bytes were below a sixteenth of the live bytes. Write results and the overhead of tables
counted as obsolete, and no compaction removes them. The loop also relied on `Compact` to notice a cancelled context, which it does not
when it has no work.

**Fix.** A sweep also ends after a round that leaves little above the bottom level: a sixteenth of the live bytes, or 16 MiB. That
measures what another round could merge, whatever the estimate of live bytes misses. Each step checks the context.

**Test.** `TestSweepEndsAfterEveryRecordIsDeleted` hung before the fix.

**Cost.** None known.
