package partition

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/VictoriaMetrics/fastcache"
	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

const (
	// The record cache gets one part in recordCacheDivisor of the engine's cache bytes, up to maxRecordCacheBytes.
	// A third of that is for its index.
	recordCacheDivisor  = 5
	maxRecordCacheBytes = 96 << 20
	// minRecordBufferBytes is the least that fastcache allocates. An engine with a smaller share has no record cache.
	minRecordBufferBytes = 32 << 20
	// The copy of a record over maxCachedRecordBytes costs about as much as finding it in the block cache.
	maxCachedRecordBytes = 2 << 10
	// A batch with more keys than maxCachedBatchKeys is part of a load or a move. It discards its store's entries,
	// which costs less than updating them, and evicts none of another store.
	maxCachedBatchKeys = 4096
	recordStripeCount  = 4096

	// The first byte of a cached entry tells whether the key exists. The value follows.
	absentMarker, presentMarker = 0, 1
)

// recordCache holds the current values of recently used keys of all stores, outside the Go heap. A hit takes one hash
// lookup, where Pebble searches a memtable and each level. See journal/foreground-cost.md.
//
// Invariant: an entry under a store's current namespace equals what a read of its database returns. A batch therefore
// removes its keys before its commit, and a read adds a key only if no batch touched the key's stripe meanwhile.
type recordCache struct {
	// entries is nil if the cache is disabled.
	entries       *fastcache.Cache
	lastNamespace atomic.Uint64
	stripes       [recordStripeCount]recordStripe
	versions      versionEstimates
}

// recordStripe orders the additions and removals of the keys that hash to it.
type recordStripe struct {
	mutex sync.Mutex
	// version is incremented at the end of each write. writeCount is the number of writes in progress.
	version    atomic.Uint64
	writeCount int
}

// newRecordCache also returns the part of cacheBytes that the cache takes.
func newRecordCache(cacheBytes int64) (_ *recordCache, usedBytes int64) {
	usedBytes = min(cacheBytes/recordCacheDivisor, maxRecordCacheBytes)
	// fastcache rounds its size up to a multiple of its minimum.
	bufferBytes := usedBytes * 2 / 3 / minRecordBufferBytes * minRecordBufferBytes
	if bufferBytes == 0 {
		return &recordCache{}, 0
	}
	return &recordCache{entries: fastcache.New(int(bufferBytes))}, bufferBytes * 3 / 2
}

// close makes the cache's memory available to the next one.
func (c *recordCache) close() {
	if c.entries != nil {
		c.entries.Reset()
	}
}

// cachedRecords is one store's part of a recordCache.
type cachedRecords struct {
	cache *recordCache
	// namespace begins the key of each entry. It is 0 while nothing may be cached, and no other value is used twice.
	namespace atomic.Uint64
}

// recordBuffers is the memory for one lookup or update.
type recordBuffers struct {
	key, entry  []byte
	stripeIndex uint64
}

var recordBufferPool = sync.Pool{New: func() any { return new(recordBuffers) }}

// setKey returns the stripe of the key.
func (b *recordBuffers) setKey(cache *recordCache, namespace uint64, dataKey []byte) *recordStripe {
	b.key = append(binary.LittleEndian.AppendUint64(b.key[:0], namespace), dataKey...)
	b.stripeIndex = xxh3.Hash(b.key) % recordStripeCount
	return &cache.stripes[b.stripeIndex]
}

// setEntry returns false for a record that is too large to be cached.
func (b *recordBuffers) setEntry(marker byte, value []byte) bool {
	if len(b.key)+len(value) > maxCachedRecordBytes {
		return false
	}
	b.entry = append(append(b.entry[:0], marker), value...)
	return true
}

// suspend discards all entries, and stops caching until resume. An update other than a batch runs between the two.
func (r *cachedRecords) suspend() { r.namespace.Store(0) }

func (r *cachedRecords) resume() {
	if r.cache.entries != nil {
		r.namespace.Store(r.cache.lastNamespace.Add(1))
	}
}

// visitValue is the function of that name for the current content of database. It caches the result if addsEntry is
// set.
func (r *cachedRecords) visitValue(
	database *pebble.DB, dataKey []byte, addsEntry bool, visit func(value []byte),
) error {
	namespace := r.namespace.Load()
	if namespace == 0 {
		return visitValue(database, dataKey, visit)
	}
	buffers := recordBufferPool.Get().(*recordBuffers)
	defer recordBufferPool.Put(buffers)
	stripe := buffers.setKey(r.cache, namespace, dataKey)
	buffers.entry = r.cache.entries.Get(buffers.entry[:0], buffers.key)
	if len(buffers.entry) > 0 {
		if buffers.entry[0] == presentMarker {
			visit(buffers.entry[1:])
		}
		return nil
	}
	version, hasEntry := stripe.version.Load(), addsEntry && buffers.setEntry(absentMarker, nil)
	err := visitValue(database, dataKey, func(value []byte) {
		hasEntry = hasEntry && buffers.setEntry(presentMarker, value)
		visit(value)
	})
	if err == nil && hasEntry {
		stripe.mutex.Lock()
		defer stripe.mutex.Unlock()
		if stripe.writeCount == 0 && stripe.version.Load() == version {
			r.cache.entries.Set(buffers.key, buffers.entry)
		}
	}
	return err
}

// hasEntry reports whether visitValue would not read the database.
func (r *cachedRecords) hasEntry(dataKey []byte) bool {
	namespace := r.namespace.Load()
	if namespace == 0 {
		return false
	}
	buffers := recordBufferPool.Get().(*recordBuffers)
	defer recordBufferPool.Put(buffers)
	buffers.setKey(r.cache, namespace, dataKey)
	buffers.entry = r.cache.entries.Get(buffers.entry[:0], buffers.key)
	return len(buffers.entry) > 0
}

// commitBatch commits batch, whose only operations on data keys are Set and Delete. Only the mutator may call it.
func (r *cachedRecords) commitBatch(batch *pebble.Batch) error {
	namespace := r.namespace.Load()
	if namespace == 0 {
		return batch.Commit(pebble.NoSync)
	}
	if batch.Count() > maxCachedBatchKeys {
		r.suspend()
		defer r.resume()
		return batch.Commit(pebble.NoSync)
	}
	buffers := recordBufferPool.Get().(*recordBuffers)
	defer recordBufferPool.Put(buffers)
	// The reader refers to the batch's memory, which a commit keeps or hands to the garbage collector.
	operations := batch.Reader()
	visitOperations := func(visit func(stripe *recordStripe, kind pebble.InternalKeyKind, value []byte)) {
		for reader := operations; ; {
			kind, storedKey, value, hasOperation, _ := reader.Next() // A batch that this process built is well-formed.
			if !hasOperation {
				return
			}
			if storedKey[0] == dataPrefix {
				stripe := buffers.setKey(r.cache, namespace, storedKey)
				stripe.mutex.Lock()
				visit(stripe, kind, value)
				stripe.mutex.Unlock()
			}
		}
	}
	visitOperations(func(stripe *recordStripe, _ pebble.InternalKeyKind, _ []byte) {
		stripe.writeCount++
		r.cache.entries.Del(buffers.key)
	})
	err := batch.Commit(pebble.NoSync)
	visitOperations(func(stripe *recordStripe, kind pebble.InternalKeyKind, value []byte) {
		stripe.writeCount--
		stripe.version.Add(1)
		r.cache.versions.countWrite(buffers.stripeIndex)
		// Of several operations on one key, only the last may be cached, and no write is in progress after that one.
		if err != nil || stripe.writeCount > 0 {
			return
		}
		marker := byte(absentMarker)
		if kind == pebble.InternalKeyKindSet {
			marker = presentMarker
		}
		if buffers.setEntry(marker, value) {
			r.cache.entries.Set(buffers.key, buffers.entry)
		}
	})
	return err
}
