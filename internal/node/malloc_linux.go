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
*/
import "C"
