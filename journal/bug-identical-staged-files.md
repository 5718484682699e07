# A move aborted if two change batches had the same content

**Found by** a model-run tester, who wrote one value twice during a rate-limited move. Every destination replica then waited
for a file, and the move aborted after a minute.

**Cause.** A staged file is named after its content. Both batches were staged, the first was applied, and the file expired as
applied before the second was proposed.

**Fix.** Each staging request of a transfer records a use of the file. A file with several uses is kept like an unapplied one: for 60 s
after the latest request, which the mover renews, and until the store has no queued command. So is a file from before a restart.

| Option | Why not |
| --- | --- |
| Subtract a use for each applied command | A repeated proposal puts one item into the log twice. |
| Count every call of `Area.Stage` | A lagging replica's fetches join the mover's downloads, so it would keep all of its files. |
| Put the batch's indexes into its file | The format belongs to the host, so each host would need the fix. |

**Cost.** A renewal looks like a second use, so a file that waited 15 s for its proposal stays up to 60 s longer. `move.Staging` has
a new method, `RecordUse`.

**Test.** `TestFileOfTwoItemsOutlastsTheFirstCommand`.

## A committed file that every replica has lost

That also aborted the move after a minute. The mover now starts the copy again in a new store, once, so the move ends without an operator. A second loss, or a damaged table, still aborts it.

The whole partition is sent again. The file alone cannot be: its command names a checksum, and the snapshot that it came from has ended. The command cannot be skipped either, because a
replica that is down may have applied it. That would need a replicated command which voids the ingest and discards such a replica's copy, and was not built.

**Tests.** `TestMoveStartsAgainWhenAFileIsLostEverywhere`, the same with changing movers, and `TestMoveAbortsWhenAFileIsLostEverywhereTwice`. The first two, and the test of an outdated copy with lost
files, required the abort before. With the same faults they now require the commit.
