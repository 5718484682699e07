# What deletes or replaces records, and why each is safe

A model-labelled audit, from a search for every removal, rename, range deletion, ingest and excise in the node. The rows of
`internal/storage/partition` were read in full. For the others, the calls and the stated conditions were read, not the protocols behind them.

## In a store (`internal/storage/partition`)

| Call | What it removes | Why that is safe |
| --- | --- | --- |
| `recordWriter.commitRecords` | Overwritten and deleted keys | A committed write, or a change batch that `PlanTransfer` accepted and whose checksum matched. It is atomic with the digest. |
| `ingestChunks`, `writeChunks` | Nothing | A chunk is accepted only outside the coverage. `IngestSplit` is off, so no table is cut. |
| `Restore.Apply` | A key range | It refuses while a part is missing. The replacement is verified and synced first, the swap is atomic and reads no table, and a rescan follows. |
| `Restore.applyOverlay` | Single keys that the store cannot read | Their values are a peer's at a known index. Keys written since are skipped, and a rescan follows. |
| `ResetMetadata` | The change index | The floor rises with it. The write results are copied first, and counted. |
| `DiscardMetadata` | The write results | They are unreadable, a peer reports no damage, and the repair compares their checksums. If that peer fails first, the repair waits; no record is removed. |
| `EvictResults`, and `evicts_results` | Old write results | Their IDs are stale from the same log entry on. |
| `trimChangeIndex` | Old change records | Exports below the floor are refused. A merge removes only entries whose keys are listed later. |
| Pebble's compactions | Their inputs | A failed read fails the compaction. Inputs go only after the manifest is synced. Their output is not read back until the next scrub. |
| `pebble.Open`, `RemoveUnlistedFiles` | Tables that the manifest does not list | At once if every manifest is intact and as long as its copy, and every listed table is there. Otherwise postponed until the copy is usable, the catalog is current, and no table is known to be damaged. |
| `restoreManifest` | A damaged manifest | Its copy is intact, at least as long, and synced before the rename. |
| `removeIngestFiles`, `Restore.Close`, and `*.log` and `OPTIONS-*` at an open | Temporary files | They are links or copies, and the write-ahead log is empty. |
| `Engine.removeFile` | A file of a removed store | It truncates only a file with one link. |

## Whole stores (`move`)

| Call | Why that is safe |
| --- | --- |
| `releaseSource` | The destination has read the partition back and the keep time has passed, or a later move or drop has superseded the move. |
| The end of an incoming move without activation | The source owns the partition. A kept copy that the move used stays (`selectIfUnused`). |
| `dropPartition`, and a creation that replaces a store | The operator's command, which the catalog orders by its ID |
| `disownPartition`, `endOutgoingMoves` | After `accept-restore`, by what the directory shows |
| `removeOrphans` | A current catalog does not list the store. |
| `SupersedeStore` | Only a rename, unless the store has no table |
| `RemoveSupersededStore` | The replacement has a peer's digest, is durable, and has no known damage and no pending rescan. |
| `RemoveStore` in a host that cannot supersede | **Weaker:** two peers have just read all of their records, and found their digest. |
| Staging's collection | The file is applied durably, or no command needs it. A missing file is fetched again, or a repair replaces its command. |

## Errors that Pebble could swallow

`checkedFS` records every failed read of a table below Pebble, so no dropped error hides damage. The excise was the one place found
that turns an error into missing keys. `TestReadsWithRandomErrorsFailOrAreExact` checks point reads, scans and exports under random errors.
