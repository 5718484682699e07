# A backup that the writes outran never ended

**Found by** a model-run tester, with writes of 3 MB/s and `--max-rate 2MB/s`. The command showed 100% and kept filling its location.

**Cause.** A change batch has the newest values of its keys, so the files are one version only once a batch reaches the latest write. Nothing ended the chase.

**Fix.** The backup fails with that cause once its passes over the backlog have stopped shrinking, and have written more than
a full copy and 32 MiB. Its checkpoint drops the range, so the next run starts anew. A limit on the changes' size alone would also end a long
backlog that converges, and exceeding `--max-rate` would break its promise.

The first attempt compared each pass with the previous one, and failed one of three runs: the backlog fluctuated between 52 and 66 entries, and each dip counted as progress.

The second counted log entries and compared them with their lowest number. Another model-run tester imported 120 MB, which makes few large entries, and then wrote
at 40% of the backup's rate: the later backlogs had fewer bytes but more entries, and the backup failed seconds before its end. A pass is now compared
with the mean of those since the lowest, so the decline after a burst counts, and progress in either bytes or entries suffices. The range's present size cannot be the limit:
with writes of new keys it grows faster than the copy.

**Cost.** A backup whose rate is within about a tenth of the write rate fails, although it could have ended much later. One that is outrun fails in its third pass at the earliest.

**Tests.** `TestBackupEndsOnlyIfItsWritesOutrunIt`, `TestFluctuatingBacklogIsNoConvergence` and `TestBackupConvergesAfterImport`, of the decision alone.
