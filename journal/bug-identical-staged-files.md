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
