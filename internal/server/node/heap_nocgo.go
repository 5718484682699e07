//go:build !cgo

package node

// isPebbleInHeap is true because Pebble allocates its blocks and memtables from the Go heap.
const isPebbleInHeap = true
