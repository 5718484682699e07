# A store without a term was trusted under a new log

**Found by** a model's review of the code. It was reproduced in a test of one replica, not with separate processes.

**How it showed.** A store of an earlier release, from an abandoned history, served without any comparison after its node had joined again, if its
applied index was exactly the current one. Only the periodic comparison of digests would have found it.

**Cause.** Such a store has no term, so only its index is checked. Any other index leads to a repair, which ends at a peer's digest.

**Fix.** After a peer's snapshot that does not continue the node's own catalog, each store without a term begins that repair. Doing so at every
start was rejected: after an upgrade no replica has a term, so each would wait for the others.

**Test.** `TestStoreWithoutTermIsComparedAfterItsLogWasDiscarded` failed before.

**Cost.** One empty repair for each partition that has not been written since the upgrade. A crash between the snapshot and the start of that repair
still leaves the store to the periodic comparison.
