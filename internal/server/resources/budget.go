// Package resources divides a node's memory limit and descriptor limit among its consumers. Each consumer
// enforces its own share, so clients cannot take what Raft, the stores or a transfer need.
// See journal/resource-budget.md.
package resources

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// MinMemoryBytes is the lowest limit whose shares admit the largest request, response and chunk.
	MinMemoryBytes = 1 << 30
	// MinDescriptorCount is the lowest RLIMIT_NOFILE with which a node starts.
	MinDescriptorCount = 256

	minCacheBytes = 96 << 20
	// In a cgroup, blocks get minCacheBytes and one part in cgroupCacheDivisor of its limit, or else one part in
	// indexCacheDivisor of the stored bytes, which is twice the size of the tables' indexes.
	cgroupCacheDivisor, indexCacheDivisor = 16, 400
	// cachedTableBytes is the heap that one entry of the table cache takes.
	cachedTableBytes = 1280
	// descriptorsPerStore is the 10 that an open Pebble database holds apart from its tables, the output of a
	// flush, and a read of the Raft log.
	descriptorsPerStore = 12
	// fixedDescriptorCount covers the listeners, the Raft log, the group's connections and compaction outputs.
	fixedDescriptorCount = 96
)

// Limits is what one node may use.
type Limits struct {
	MemoryBytes     int64
	DescriptorCount int
	// CacheBytes, unless 0, replaces the block cache's share. Any excess over that share is added to MemoryBytes.
	CacheBytes int64
	// CgroupBytes is the Environment's. It bounds the node's memory and its page cache together.
	CgroupBytes int64
	// ExistingStoreCount is the number of stores on disk. They open even if they exceed their share.
	ExistingStoreCount int
}

// Budget is the shares of one node. Its fields do not change.
type Budget struct {
	MemoryBytes     int64
	DescriptorCount int
	cgroupBytes     int64

	// CacheBytes sizes the block cache, and MemtableBytes the memtables of all stores.
	CacheBytes, MemtableBytes int64
	// BulkBytes bounds what bulk transfer holds: exported files in memory and receive blocks.
	BulkBytes int64
	// LogCacheBytes bounds the cached Raft log entries. ApplyQueueBytes bounds the entries that wait for a store.
	LogCacheBytes, ApplyQueueBytes int64
	// RequestBytes bounds the unary requests in progress, and ResponseBytes the unary responses that
	// clients have not received.
	RequestBytes, ResponseBytes int64
	// ForwardedBytes bounds the unary requests that wait for another node.
	ForwardedBytes int64
	// CallBytes bounds the multiplexed calls in progress, and ResultBytes their unsent results.
	CallBytes, ResultBytes int64
	// WriteCount bounds the writes that Raft is processing, and WaitingWriteBytes those that wait for it. Small
	// writes at both limits leave an eighth of CallBytes for reads.
	WriteCount, WaitingWriteBytes int
	// GarbageBytes bounds the growth of the Go heap between two collections. LeaderGarbageBytes replaces it on a leader.
	GarbageBytes, LeaderGarbageBytes int64
	// ReadCount bounds the blocks that are being read from tables, and separately the scans in progress.
	// Writes can have half as many iterators.
	// The size of a block is unknown until it is read, and it can hold the largest value.
	ReadCount int
	// CompactionCount bounds the concurrent compactions, each of which holds about six copies of its largest value.
	CompactionCount int
	// StreamCount bounds the streams of clients, each of which has buffers in both directions.
	StreamCount int

	// CachedTableCount bounds the tables whose footers and properties are in memory.
	CachedTableCount int
	// StoreCount bounds the open stores, and OpenTableCount the descriptors of their tables.
	StoreCount, OpenTableCount int
	// ClientConnectionCount bounds the connections that serve clients. PendingConnectionCount bounds those
	// that have not been admitted as a client's or a peer's.
	ClientConnectionCount, PendingConnectionCount int
	// BulkDescriptors has one unit for each file or socket that bulk transfer may hold open. Acquire all units
	// of one operation at once before opening, and release them after closing. It has at least 32.
	BulkDescriptors *semaphore.Weighted
}

// NewBudget divides limits. A limit below its minimum gets the shares of the minimum.
func NewBudget(limits Limits) *Budget {
	b := &Budget{MemoryBytes: max(limits.MemoryBytes, MinMemoryBytes), cgroupBytes: limits.CgroupBytes}
	b.divideMemory()
	if limits.CacheBytes != 0 {
		b.MemoryBytes += max(limits.CacheBytes-b.CacheBytes, 0)
		b.CacheBytes = limits.CacheBytes
	}
	b.DescriptorCount = max(limits.DescriptorCount, MinDescriptorCount)
	b.divideDescriptors(limits.ExistingStoreCount)
	return b
}

// divideMemory raises each buffer's share by half of its minimum for each further GiB, up to the size beyond
// which it gains nothing. The block cache gets two fifths of each further GiB. What remains is for the copies
// that a message has while it is processed, and for the kernel's page cache.
func (b *Budget) divideMemory() {
	scaleShare := func(mebibytesAtMinimum, maxMebibytes int64) int64 {
		return min(mebibytesAtMinimum*(b.MemoryBytes+MinMemoryBytes)/(2*MinMemoryBytes), maxMebibytes) << 20
	}
	b.CacheBytes = minCacheBytes + (b.MemoryBytes-MinMemoryBytes)*2/5
	b.MemtableBytes = scaleShare(64, 1024)
	b.BulkBytes = scaleShare(128, 1024)
	b.LogCacheBytes, b.ApplyQueueBytes = scaleShare(8, 32), scaleShare(32, 128)
	b.RequestBytes, b.ResponseBytes = scaleShare(56, 192), scaleShare(56, 512)
	b.ForwardedBytes = b.RequestBytes
	b.CallBytes, b.ResultBytes = scaleShare(48, 128), scaleShare(16, 128)
	b.WriteCount, b.WaitingWriteBytes = int(b.CallBytes/(16<<10)), int(b.CallBytes*3/8)
	b.GarbageBytes = max(192<<20, b.MemoryBytes/32)
	b.LeaderGarbageBytes = max(b.GarbageBytes, min(b.MemoryBytes/10, 1<<30))
	b.ReadCount = int(b.MemoryBytes / (256 << 20))
	b.CompactionCount = int(b.MemoryBytes / (512 << 20))
	b.CachedTableCount = int(b.MemoryBytes / 32 / cachedTableBytes)
	b.StreamCount = int(b.MemoryBytes / (32 << 20))
}

// divideDescriptors also limits each count by the memory that its items take.
func (b *Budget) divideDescriptors(existingStoreCount int) {
	limitByMemory := func(count int, limitBytesPerItem int64) int {
		return int(min(int64(count), b.MemoryBytes/limitBytesPerItem))
	}
	remaining := b.DescriptorCount - fixedDescriptorCount
	// A store that is written holds up to 2 MiB outside MemtableBytes. The first 512 MiB are for large messages.
	storeCountByMemory := int((b.MemoryBytes - MinMemoryBytes/2) / (4 << 20))
	b.StoreCount = max(min(remaining*2/3/descriptorsPerStore, storeCountByMemory), existingStoreCount)
	remaining -= b.StoreCount * descriptorsPerStore
	bulkCount := max(remaining/16, 32)
	b.BulkDescriptors = semaphore.NewWeighted(int64(bulkCount))
	remaining -= bulkCount
	// An eighth is left for connections to and from other groups, which the limits on moves bound.
	b.OpenTableCount = limitByMemory(max(remaining/2, 16), 128<<10)
	b.ClientConnectionCount = limitByMemory(max(remaining/4, 8), 2<<20)
	b.PendingConnectionCount = limitByMemory(max(remaining/8, 6), 8<<20)
}

// GetHeapLimit returns the soft limit of the Go runtime. A quarter of the memory beside the block cache is
// left for the executable, the kernel's buffers and the allocation that happens during a collection.
func (b *Budget) GetHeapLimit(isPebbleInHeap bool, mallocBytes int64) int64 {
	limitBytes := b.MemoryBytes - (b.MemoryBytes-b.CacheBytes)/4
	if isPebbleInHeap {
		return limitBytes
	}
	// Fragmentation and large blocks can take mallocBytes past Pebble's shares. The heap yields up to half of its own.
	heapBytes := limitBytes - b.CacheBytes - b.MemtableBytes - int64(b.ReadCount)*bulkmoverpb.MaxValueBytes
	return min(heapBytes, max(limitBytes-mallocBytes, heapBytes/2))
}

// GetPauseThreshold returns the resident memory above which the node pauses its clients to collect garbage.
func (b *Budget) GetPauseThreshold() int64 { return b.MemoryBytes - (b.MemoryBytes-b.CacheBytes)/6 }

// SelectCacheSize returns the capacity, at most CacheBytes, of a block cache that holds usedBytes. It keeps a
// quarter of the machine available. It covers only an eighth of the distance, because other nodes do the same.
func (b *Budget) SelectCacheSize(usedBytes, machineBytes, availableBytes int64) int64 {
	return min(max(usedBytes+(availableBytes-machineBytes/4)/8, minCacheBytes), b.CacheBytes)
}

// SelectPageCacheBytes returns the part of CacheBytes that a node with storedBytes of tables leaves to the page cache.
//
// Every block enters the block cache through the page cache, so the two hold mostly the same blocks, and only the
// larger one saves disk reads. Without a cgroup, the page cache has at least the half of the machine that is outside
// the default limit. In a cgroup, it has only what the node leaves. See journal/cache-warming.md.
func (b *Budget) SelectPageCacheBytes(storedBytes int64) int64 {
	if b.cgroupBytes == 0 {
		return 0
	}
	blockBytes := max(minCacheBytes+b.cgroupBytes/cgroupCacheDivisor, storedBytes/indexCacheDivisor)
	return max(b.CacheBytes-blockBytes, 0)
}

// String names the limits, for logs and refusals.
func (b *Budget) String() string {
	return fmt.Sprintf("memory limit %s, open file limit %d", humanize.IBytes(uint64(b.MemoryBytes)), b.DescriptorCount)
}
