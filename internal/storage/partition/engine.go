package partition

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/crlib/fifo"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/internal/rpc/workerpool"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	defaultCacheBytes       = 256 << 20
	defaultMemtableBytes    = 512 << 20
	defaultOpenTableCount   = 8192
	defaultCachedTableCount = 1 << 17
	defaultReadCount        = 64
)

// EngineConfig configures an Engine. A zero field selects its default.
type EngineConfig struct {
	FS vfs.FS
	// CacheBytes sizes the record cache and the block cache. The latter also uses the unused part of MemtableBytes.
	CacheBytes int64
	// MemtableBytes is the target for the memtables of all stores; see memtables.go.
	MemtableBytes int64
	// CachedTableCount sizes the table cache, and OpenTableCount bounds the descriptors of those tables.
	CachedTableCount, OpenTableCount int
	// ReadCount bounds the blocks that are being read from tables; further reads wait.
	ReadCount int
	// CompactionCount lowers the number of concurrent compactions, which otherwise follows the cores.
	CompactionCount int
	// StoreCount bounds the stores that are open or opening. The default is no limit.
	StoreCount int
	// RetainedChangeIndexBytes limits the change index of a store that a move needs.
	RetainedChangeIndexBytes uint64
	// CompactionPacer admits the writes of compactions, and is charged less for them as a store falls behind.
	CompactionPacer pacing.Pacer
	// Priorities, if set, lets the node's other work go before the writes to a busy range.
	Priorities Priorities
	Logger     *slog.Logger
}

// Engine holds the caches and limits that the stores of one node share.
type Engine struct {
	fs                 vfs.FS
	logger             *slog.Logger
	memtableLimitBytes int64
	deferralPolicy     deferralPolicy
	priorities         Priorities
	blockCache         *pebble.Cache
	recordCache        *recordCache
	fileCache          *pebble.FileCache
	descriptors        *descriptorPool
	blockReads         *fifo.Semaphore
	fileReadCount      atomic.Int64
	parallelReads      parallelReads
	// writeIterators has a unit for each iterator that reads previous records for writes. An iterator holds a block of
	// each level, which can be as large as a value. Writes never wait for a unit: without one they use point reads.
	writeIterators *semaphore.Weighted
	// recordReaders runs the reads of the previous records of writes.
	recordReaders *workerpool.Pool[func()]
	// newClones has the path of each directory that the next open may treat as Store.isNewClone.
	newClones sync.Map
	// storeSlots has a unit for each store that is open or opening. Pebble panics if it runs out of descriptors.
	storeSlots    *semaphore.Weighted
	storeLimit    int
	compactions   *compactionLimiter
	baseOptions   *pebble.Options
	writerOptions sstable.WriterOptions
	readerOptions sstable.ReaderOptions

	retainedChangeIndexBytes uint64
	isChangeIndexLimitFixed  bool
	results                  resultCache
	// spareDiskBytes is the free disk space above reservedFreeBytes.
	spareDiskBytes atomic.Uint64

	reclaimerWakeup chan struct{}
	// exiting is closed by PrepareExit.
	exiting chan struct{}

	stopWorkers context.CancelFunc
	workers     sync.WaitGroup
	// opening counts the Open calls in progress.
	opening sync.WaitGroup

	mutex    sync.Mutex
	stores   map[*Store]struct{}
	isClosed bool
	// filterBytes is the size of the key filters of all stores, and at most filterLimitBytes.
	filterBytes, filterLimitBytes int64
	// releaseUnusedCache ends the reservation of reserveUnusedCacheLocked.
	releaseUnusedCache func()
	// releaseFilterCache ends the reservation of the larger of filterBytes and yieldedCacheBytes.
	releaseFilterCache func()
	yieldedCacheBytes  int64
}

// NewEngine returns an engine with no open store.
func NewEngine(config EngineConfig) *Engine {
	compactionPacer := cmp.Or[pacing.Pacer](config.CompactionPacer, pacing.Unlimited{})
	coreCount := runtime.GOMAXPROCS(0)
	e := &Engine{
		retainedChangeIndexBytes: cmp.Or(config.RetainedChangeIndexBytes, RetainedChangeIndexBytes),
		isChangeIndexLimitFixed:  config.RetainedChangeIndexBytes != 0,
		results:                  resultCache{epochSize: resultCacheEpochSize},

		fs:                 cmp.Or(config.FS, vfs.Default),
		logger:             cmp.Or(config.Logger, slog.Default()),
		memtableLimitBytes: cmp.Or(config.MemtableBytes, defaultMemtableBytes),
		priorities:         config.Priorities,
		deferralPolicy: deferralPolicy{
			decayTime: defaultDeferralDecayTime, minSweepObsoleteBytes: defaultMinSweepObsoleteBytes,
		},
		fileCache: pebble.NewFileCache(min(coreCount, 8),
			cmp.Or(config.CachedTableCount, defaultCachedTableCount)),
		descriptors:    &descriptorPool{limit: cmp.Or(config.OpenTableCount, defaultOpenTableCount)},
		blockReads:     newBlockReadSemaphore(cmp.Or(config.ReadCount, defaultReadCount)),
		writeIterators: semaphore.NewWeighted(int64(cmp.Or(config.ReadCount, defaultReadCount)+1) / 2),
		recordReaders:  workerpool.New(func(read func()) { read() }),
		storeSlots:     semaphore.NewWeighted(int64(cmp.Or(config.StoreCount, math.MaxInt))),
		storeLimit:     config.StoreCount,
		compactions: newCompactionLimiter(min(max(coreCount/2, 2), 8,
			cmp.Or(config.CompactionCount, math.MaxInt)), compactionPacer),
		stores:             make(map[*Store]struct{}),
		releaseUnusedCache: func() {},
		releaseFilterCache: func() {},
		reclaimerWakeup:    make(chan struct{}, 1),
		exiting:            make(chan struct{}),
	}
	e.spareDiskBytes.Store(math.MaxUint64)
	cacheBytes := cmp.Or(config.CacheBytes, defaultCacheBytes)
	e.filterLimitBytes = cacheBytes / 2
	var recordCacheBytes int64
	e.recordCache, recordCacheBytes = newRecordCache(cacheBytes)
	// Pebble subtracts every memtable from the capacity of the block cache.
	e.blockCache = pebble.NewCache(cacheBytes - recordCacheBytes + e.memtableLimitBytes +
		maxStoreCount*baseMemtableBytes)
	e.reserveUnusedCacheLocked()
	e.initializeOptions()

	ctx, cancel := context.WithCancel(context.Background())
	e.stopWorkers = cancel
	e.workers.Go(func() { e.compactions.runDispatcher(ctx) })
	e.workers.Go(func() { e.runMemtableReclaimer(ctx) })
	e.workers.Go(func() { e.runLowDiskSweeps(ctx) })
	e.workers.Go(func() { e.runCutTableRewrites(ctx) })
	return e
}

func (e *Engine) initializeOptions() {
	e.baseOptions = e.newBaseOptions()
	e.writerOptions = e.baseOptions.MakeWriterOptions(bottomLevel, pebbleFormat.MaxTableFormat())
	// WritingToLowestLevel would mark the deletions of a change batch as obsolete.
	e.writerOptions.WritingToLowestLevel = false
	// A filter would add to the CPU time and the bytes of every move. A compaction adds one when it rewrites the table.
	e.writerOptions.FilterPolicy = pebble.NoFilterPolicy
	e.readerOptions = e.baseOptions.MakeReaderOptions()
}

// Open opens the store in directory, or creates one with applied index 0 and no coverage. The error
// matches ErrDamaged if the store's manifest or state is corrupt or missing. Other damage is left to ListDamage.
func (e *Engine) Open(directory string) (*Store, error) {
	e.mutex.Lock()
	if e.isClosed {
		e.mutex.Unlock()
		return nil, fmt.Errorf("open store %s: %w", directory, ErrClosed)
	}
	e.opening.Add(1)
	e.mutex.Unlock()
	defer e.opening.Done()

	if !e.storeSlots.TryAcquire(1) {
		return nil, fmt.Errorf("open store %s: the node has %d open stores, "+
			"the most that its memory limit and open file limit permit", directory, e.storeLimit)
	}
	store, err := openStore(e, directory)
	if err != nil {
		e.storeSlots.Release(1)
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.stores[store] = struct{}{}
	e.reserveUnusedCacheLocked()
	return store, nil
}

// Close closes the stores that are still open and releases the caches.
func (e *Engine) Close() {
	e.mutex.Lock()
	wasClosed := e.isClosed
	e.isClosed = true
	e.mutex.Unlock()
	if wasClosed {
		return
	}
	e.opening.Wait()
	for _, store := range e.listStores() {
		if err := store.Close(); err != nil {
			store.logger.Error("closing the store failed", "error", err)
		}
	}
	e.stopWorkers()
	e.workers.Wait()
	defer e.recordReaders.Close()
	e.fileCache.Unref()
	e.blockCache.Unref()
	e.recordCache.close()
}

// GetCacheMetrics describes the block cache. Its size includes the key filters, which take their memory from it.
func (e *Engine) GetCacheMetrics() pebble.CacheMetrics {
	metrics := e.blockCache.Metrics()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	metrics.Size += e.filterBytes
	return metrics
}

// GetStoredBytes returns the sum of GetStoredBytes over the open stores.
func (e *Engine) GetStoredBytes() (storedBytes int64) {
	for _, store := range e.listStores() {
		storedBytes += int64(store.GetStoredBytes())
	}
	return storedBytes
}

func (e *Engine) listStores() []*Store {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Keys(e.stores))
}

func (e *Engine) unregisterStore(store *Store) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if _, isOpen := e.stores[store]; isOpen {
		e.storeSlots.Release(1)
	}
	delete(e.stores, store)
	e.reserveUnusedCacheLocked()
}
