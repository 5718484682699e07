package clusterpb

// No log uses a store ID twice. A replay of the log at a start repeats each removal, which would delete the later store, and a
// replica that has missed the removal would take its earlier store for the later one.
//
// A store normally has the ID of the creation, move or split that made it. A command that can repeat such an ID derives one.

// Operation IDs never get as high as derivedStoreIDBase.
const derivedStoreIDBase = 1e18

// DeriveStoreID returns the ID of the store that a restart of a copy, or a replayed split, creates at log index.
func DeriveStoreID(index uint64) uint64 { return derivedStoreIDBase + index }
