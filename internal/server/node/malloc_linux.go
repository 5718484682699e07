package node

// Pebble allocates its block cache with malloc. glibc gives each thread an arena, and a block that is
// freed in one arena is of no use to another, so a cache that turns over doubles the node's RSS. One
// arena avoids that; see journal/follower-repair.md. The constructor runs before Go starts a thread.
// A build without cgo omits this file, and keeps the cache in the Go heap.

/*
#include <malloc.h>
#include <stdlib.h>

__attribute__((constructor)) static void limitMallocArenas(void) {
#ifdef M_ARENA_MAX
	if (getenv("MALLOC_ARENA_MAX") == NULL) {
		mallopt(M_ARENA_MAX, 1);
	}
#endif
}

static void setMappingThreshold(int bytes) {
#ifdef M_MMAP_THRESHOLD
	mallopt(M_MMAP_THRESHOLD, bytes);
	// The previous call also ends the automatic growth of this threshold, whose default is 128 KiB.
	mallopt(M_TRIM_THRESHOLD, 8 * bytes);
#endif
}
*/
import "C"

// unmapLargeAllocations makes malloc return each allocation of 1 MiB or more to the kernel when it is freed.
// glibc otherwise keeps those of up to 32 MiB, and the gaps between them took hundreds of MiB. Every such
// allocation then costs its page faults; see journal/resource-budget.md.
func unmapLargeAllocations() { C.setMappingThreshold(1 << 20) }
