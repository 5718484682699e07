# One damaged file cost the whole store at the next start

**Found by** model-run tests of the store and of repairs. The first and last rows were known from the design.

| Fault | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| A table is missing or truncated | The store was deleted, with the only intact copy of a block that its peers needed. | Pebble's consistency check fails the open. | The store opens without the check, and restores that table's range. |
| A flipped bit in the manifest | The start deleted intact tables, without an error. | Pebble takes the record for a torn write, and removes the tables that the earlier version does not list. | Those files stay until the store is current and has no damage. Scrub passes beyond the store's index are forgotten. |
| The manifest's marker file is missing | The same. Found while testing the previous row. | Pebble creates a new database. | A directory with tables is never created again. |
| A flipped bit in `OPTIONS-*` | The open was retried for ever. | The file has no checksum, and the error was not on a list. | The file is removed before each open. |
| Any other failure to read the manifest | The same, or a full copy after one transient error | The list | A read-only open tries again. Its failure is damage, unless it is a lack of resources or permissions. |
| A repair's change meets a damaged block | The store was replaced as a whole. | The summary needs each previous record. | The repair continues without them, adopts its peer's summary, and requests a rescan. The range is restored afterwards. |

**Rejected.** Telling a torn manifest from a damaged one by its content: damage to the last record, or zeroed sectors at the end, look
exactly like a torn write, and calling a torn write damage would condemn every replica after a power loss. `DB.SSTables` cannot list the
missing tables, because it fails on them; their numbers come from the text of the open's error.

**Tests.** All failed before the fix: `TestStoreOpensWithDamagedTableOfRecords`, `TestOpenWithDamagedManifestDeletesNoTable`,
`TestStoreOpensWithDamagedOptionsFile`, `TestOpenRepeatsFailedReadOfManifest`, `TestRepairThatMeetsDamageKeepsTheStore`.

**Cost.** The partial tables that a crash leaves occupy the disk until the store has caught up.

**A regression.** My first version left a truncated table to the first read of its footer. A model-run test then replaced a table with a
valid one of another size, which the store served. Every table that fails Pebble's check is now unreadable until it is restored
(`TestTableOfAnotherSizeIsNeverRead`).

**The manifest's copy.** Keeping the tables did not make them readable. Each write to the manifest now also goes to an unsynced
`manifest-copy-*` file, which replaces a damaged manifest at the open (`TestDamagedManifestIsReplacedByItsCopy`). That costs one more
write for each of its records, and one more reading of the manifest at a start. The scrub reads neither file, so damage to both
between two starts is not noticed in time.

**Marker files and the state.** Pebble's two marker files hold nothing that cannot be derived, so the open creates missing ones again
(`TestStoreOpensWithoutItsMarkerFiles`). A store whose state block is damaged is still copied in full, but its peers can
[fetch from it](bug-intact-block-in-unusable-copy.md). A copy of the state in a separate file was rejected, because it cannot be written
atomically with a flush. A second state key in a table of its own would cost a file and a sync in every flush.
