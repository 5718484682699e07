# Cutting a table dropped intact records

**Found by** two model-run tests: a history checker with random bit flips, and a test of repairs.

**How it showed.** A replica with two damaged blocks restored one range, and kept 1 of 5,000 records with the right digest. Read errors
of under a second did the same. One flipped bit during a move left a replica without 12 of 90 records, and the source was then deleted.

**Cause.** Pebble 2.1.7 cuts a table in `IngestAndExcise`, and in `Ingest` if `IngestSplit` is on. It seeks for the bounds of each
remainder and never checks the iterator's error (`determineLeftTableBounds`, `determineRightTableBounds`). A failed read therefore looks
like an empty remainder, which it drops. There is no newer version.

**Fix.** `IngestSplit` is off. A restore calls Pebble's private `DB.ingest` with `looseExciseBounds`, which takes the edges of the span as
the bounds and reads nothing (`partition/excise.go`).

| Option | Why not |
| --- | --- |
| A patched Pebble | `go install` refuses a `replace` directive, and a copy has 116,000 lines. |
| Verify the edge tables first | A prototype passed the reproduction, but a read can first fail during the excise. |
| Make the swallowed error fail the excise | A damaged or missing table could then never be cut, so one that spans 2 TB would need a single replacement of 2 TB. |
| Ingest a range deletion instead | The damaged table stays until a compaction reads it, which fails. |

Pebble refuses a loose remainder that begins at its own last key. A span that would end there takes that key in too (`findExciseEnd`).

**Tests.** `TestRestoreKeepsRecordsBesideDamagedEdgeBlock`, `TestRestoreKeepsRecordsIfReadsFailDuringTheExcise` and
`TestIngestKeepsRecordsBesideDamagedBlock` lost records before the fix. `TestRandomRestoresChangeNoRecord` covers loose bounds.

**Cost.** The call uses `go:linkname` and a copy of one struct's layout; `TestExciseMatchesPebbleVersion` stops an unchecked upgrade.
Pebble guesses the size of a cut table, which affects only compaction scores and chunk boundaries. A chunk that falls within a compacted
table now lands one level higher and is rewritten once more; a default move [shows no cost](cost-of-safety-fixes.md). No format changes.
