# `node export` exited 0 with outdated records

**Found by** a model-run tester, who split a partition during an election, moved the upper range away and back, and exported it from the
stopped nodes. 100 of 150 records were missing or outdated.

**Cause.** The export replayed the log without `Catalog.RecordTerm`. Its catalog therefore accepted a split that the group had refused for
its `max_term`, and assigned the later commands to other stores. A fenced node's summary of its log had a second copy of that loop.

**Fix.** `replica.LogReplay` is the only replay outside the running replica. Reading the export's other half showed three more gaps:

- A store from a history that a restore has discarded was continued with the log. It is now exported as it is, with an error.
- A store whose ID the log had removed and used again was taken for the new one. Its files are now ignored. No test covers this.
- The source of a merge lost its ancestors when the catalog released it. Each store's history now keeps them.

The export's last line also gave the store's own count and digest, which are estimates after a split. It now hashes what it writes.

**Cost.** One more hash of each exported record; not measured.

**Tests.** `TestNodeExportMatchesModelAfterElectionsRestoresSplitsAndMerges`, `TestNodeExportFailsForStoreOfDiscardedHistory`,
`TestNodeExportReportsExactSummaryOfProvisionalRange`.
