//go:build !(linux && cgo)

package node

// unmapLargeAllocations has nothing to configure without glibc.
func unmapLargeAllocations() {}
