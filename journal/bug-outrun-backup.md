# A backup that the writes outran never ended

**Found by** a model-run tester, with writes of 3 MB/s and `--max-rate 2MB/s`. The command showed 100% and kept filling its location.

**Cause.** A change batch has the newest values of its keys, so the files are one version only once a batch reaches the latest write. Nothing ended the chase.

**Fix.** The backup fails with that cause once two passes over the backlog have not taken it a tenth below its lowest value, and have written more than
a full copy and 32 MiB. Its checkpoint drops the range, so the next run starts anew. A limit on the changes' size alone would also end a long
backlog that converges, and exceeding `--max-rate` would break its promise.

The first attempt compared each pass with the previous one, and failed one of three runs: the backlog fluctuated between 52 and 66 entries, and each dip counted as progress.

**Cost.** A backup whose rate is within about a tenth of the write rate fails, although it could have ended much later.

**Tests.** `TestBackupEndsOnlyIfItsWritesOutrunIt` and `TestFluctuatingBacklogIsNoConvergence`, of the decision alone.
