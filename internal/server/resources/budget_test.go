package resources

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestMemorySharesFitTheLimit(t *testing.T) {
	for limitBytes := int64(MinMemoryBytes); limitBytes < 2<<40; limitBytes += limitBytes / 7 {
		b := NewBudget(Limits{MemoryBytes: limitBytes})
		totalBytes := b.CacheBytes + b.MemtableBytes + b.BulkBytes + b.LogCacheBytes + b.ApplyQueueBytes +
			b.RequestBytes + b.ForwardedBytes + b.ResponseBytes + b.CallBytes + b.ResultBytes +
			int64(b.CachedTableCount)*cachedTableBytes +
			int64(b.ReadCount)*2*bulkmoverpb.MaxValueBytes + int64(b.StreamCount)<<21
		if totalBytes > limitBytes*7/8 {
			t.Errorf("the shares of a limit of %d bytes sum to %d", limitBytes, totalBytes)
		}
	}
}

func TestDescriptorSharesFitTheLimit(t *testing.T) {
	for limit := MinDescriptorCount; limit < 1<<21; limit += limit / 7 {
		for _, existingStoreCount := range []int{0, (limit - 160) / descriptorsPerStore} {
			b := NewBudget(Limits{MemoryBytes: 1 << 40, DescriptorCount: limit, ExistingStoreCount: existingStoreCount})
			total := fixedDescriptorCount + b.StoreCount*descriptorsPerStore + b.OpenTableCount +
				b.ClientConnectionCount + b.PendingConnectionCount
			for b.BulkDescriptors.TryAcquire(1) {
				total++
			}
			if total > limit || b.StoreCount < max(existingStoreCount, 1) {
				t.Errorf("a limit of %d with %d stores has shares that sum to %d: %+v",
					limit, existingStoreCount, total, *b)
			}
		}
	}
}

func TestLargeNodeCachesTheIndexOfTwoTerabytes(t *testing.T) {
	b := NewBudget(Limits{MemoryBytes: 16 << 30, DescriptorCount: 1024})
	if b.CachedTableCount < 131072 || b.CacheBytes < 2*2.4e9 {
		t.Errorf("the node caches %d tables and %d bytes of blocks", b.CachedTableCount, b.CacheBytes)
	}
}

func TestExplicitCacheSizeTakesNothingFromOtherShares(t *testing.T) {
	standard := NewBudget(Limits{MemoryBytes: 2 << 30})
	b := NewBudget(Limits{MemoryBytes: 2 << 30, CacheBytes: 3 << 30})
	if b.CacheBytes != 3<<30 || b.MemoryBytes-b.CacheBytes != standard.MemoryBytes-standard.CacheBytes {
		t.Errorf("the cache has %d of %d bytes", b.CacheBytes, b.MemoryBytes)
	}
}

func TestCachesOfManyNodesLeaveTheMachineMemory(t *testing.T) {
	const machineBytes = 64 << 30
	b := NewBudget(Limits{MemoryBytes: Environment{MachineBytes: machineBytes}.SelectMemoryLimit(1)})
	for _, nodeCount := range []int64{1, 3, 9} {
		// Every node fills its cache as soon as it may.
		var cacheBytes int64
		for range 100 {
			cacheBytes = b.SelectCacheSize(cacheBytes, machineBytes, machineBytes-nodeCount*cacheBytes)
			if nodeCount*cacheBytes > machineBytes*7/8 {
				t.Fatalf("%d nodes have %d bytes of cache each", nodeCount, cacheBytes)
			}
		}
		if expectedBytes := min(b.CacheBytes, machineBytes*3/4/nodeCount); cacheBytes < expectedBytes*9/10 {
			t.Errorf("%d nodes have %d bytes of cache each; expected about %d", nodeCount, cacheBytes, expectedBytes)
		}
	}
}

func TestHeapLimitLeavesRoomForMalloc(t *testing.T) {
	b := NewBudget(Limits{MemoryBytes: MinMemoryBytes})
	for mallocBytes := int64(0); mallocBytes <= MinMemoryBytes/2; mallocBytes += 32 << 20 {
		heapBytes := b.GetHeapLimit(false, mallocBytes)
		if heapBytes+max(mallocBytes, b.CacheBytes+b.MemtableBytes) > MinMemoryBytes*9/10 ||
			heapBytes < MinMemoryBytes/4 {
			t.Errorf("with %d bytes from malloc the heap may have %d", mallocBytes, heapBytes)
		}
	}
}

func TestBlockCacheYieldsToPageCacheOnlyInCgroup(t *testing.T) {
	for _, test := range []struct{ memoryBytes, cgroupBytes, storedBytes, minBlockBytes, maxBlockBytes int64 }{
		{4 << 30, 0, 10e9, 1300 << 20, 1400 << 20},
		{4 << 30, 4 << 30, 10e9, 256 << 20, 400 << 20},
		{MinMemoryBytes, MinMemoryBytes, 1e12, minCacheBytes, minCacheBytes},
		// The indexes of 2 TB take 2.4 GB.
		{16 << 30, 16 << 30, 2e12, 2 * 2.4e9, 6 << 30},
	} {
		b := NewBudget(Limits{MemoryBytes: test.memoryBytes, CgroupBytes: test.cgroupBytes})
		blockBytes := b.CacheBytes - b.SelectPageCacheBytes(test.storedBytes)
		if blockBytes < test.minBlockBytes || blockBytes > test.maxBlockBytes {
			t.Errorf("blocks get %d bytes in %+v", blockBytes, test)
		}
	}
}
