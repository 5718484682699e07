# The restore of a wide range deleted it before fetching it

**Found by** a model-run test of the store.

**How it showed.** Two replicas had a flipped bit in a small table whose keys spanned 1.15 GB. Both deleted the whole range. The third
then found a damaged block of its own, which no node had any more.

**Cause.** Above 1 GiB, a restore removed the range and left it to a repair, provided that some peer knew of no damage.

**Fix.** `Restore.Apply` refuses while any part of its range is missing. A wide range is replaced in pieces of 16 chunks, each fetched
first. The pieces cut through the damaged table, which [bug-excise-drops-records.md](bug-excise-drops-records.md) makes possible.

**Tests.** `TestRestoreRemovesNoRangeThatItLacks` kept 248 of 1,000 records before the fix. `TestMissingTableIsRestoredInPieces`.

**Cost.** A restore fetches one chunk at a time, where a repair has a window of them. The replica keeps serving its other ranges meanwhile.
