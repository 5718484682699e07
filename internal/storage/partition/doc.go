// Package partition stores one replica of one partition in its own Pebble database, and implements
// both sides of a transfer: exporting chunks and change batches, and applying them.
//
// Ownership: an Engine owns the caches and limits that the stores of a node share. One goroutine at
// a time mutates a Store; any goroutine may read it, open a View or call Flush.
//
// Ordering: every mutation writes the StoreState atomically with its data. After a power loss a
// store holds the result of a prefix of its mutations, and the Raft log replays the rest.
//
// Durability: there is no write-ahead log. A mutation is durable once a later Flush returns, or once
// GetDurableIndex reaches its index.
package partition
