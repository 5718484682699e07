//go:build cgo

package node

// isPebbleInHeap is false because Pebble allocates its blocks and memtables with malloc.
const isPebbleInHeap = false
