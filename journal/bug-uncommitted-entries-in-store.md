# Uncommitted entries stayed in a store

**Found by** a model-run test of the library.

**Symptom.** A node returned a value that was never committed, after kills alone.

**Cause.** The host's Raft library applied a deposed leader's entries and then a snapshot, which it expects to replace all state. The store kept those
entries.

**Fix.** `Restore` looks its last applied entry up in the snapshot's table of terms. Unless it is there, each copy forgets its queue and [checks its
store](bug-store-from-another-history.md) again.

**Tests.** `TestStoreFromAnotherHistoryIsNotServed`.

**Cost.** A host that sets no `Entry.Term` reopens its stores at each snapshot that it installs.
