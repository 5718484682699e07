# A store from an abandoned history was served

**Found by** model-run tests of the consensus layer and of the operator's procedures.

**Symptom.** After an accepted restore, a returning node was `current`, and as leader returned discarded values. A store that had been copied later
than its log dropped new writes as applied already.

**Cause.** A store's position was an index alone, and a restored group uses indexes again.

**Fix.** The catalog keeps the first index of each of its last 4,096 terms, and a store records a term before it gets any data from it. A copy
compares the two once, before it uses its store. A store that is ahead of the catalog waits. One from another history, or one that is still ahead of a
current catalog, is copied again in full.

The term is stored by a mutation of its own, once per term. Passing it with each command would have changed every host's `Store`, and would have
missed the chunks that an ingest adds before it sets the applied index. Treating every store that is ahead of the snapshot as divergent would not do,
since each restart has one. A store of an earlier release has no term until its next command, and is checked by its index.

**Tests.** `TestStoreFromAnotherHistoryIsNotServed`, `TestStoreAheadOfTheLogWaitsForIt`, `TestStoreAheadOfACurrentCatalogIsRepaired`,
`TestStoreWithoutTermIsNotServedPastItsLastCommand`.

**Cost.** Catalog format 3. A store exports nothing until the log's replay has reached it. If every replica's store is ahead of its log, the partition
is not served.
