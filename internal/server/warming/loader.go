package warming

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	// A step holds a view and a disk slot. It ends after this much work, and only then waits for the pacer.
	maxStepBytes     = 128 << 10
	maxStepReadCount = 1024
	keysPerYield     = 16
	// If this many keys in a row each need a block of their own, the range is sparse. Of the next sparseSkipCount
	// keys, only the hot ones are then read.
	sparseLoadCount, sparseSkipCount = 4, 128
	// At minChargedStepBytes and a disk's usual rate, the warming of a move uses about half a core.
	maxFullyChargedReadCount, minChargedStepBytes = 4096, 32 << 10
)

// Loader repeats another node's reads on this node. It is safe for concurrent use.
//
// Most keys are read once, and loading a block for each would read the whole partition in vain. It therefore loads
// the blocks with several recent reads: those of a hot key, and those of a range in which neighboring keys share
// blocks. Each recent read may load an equal share of limitBytes, which bounds the total.
type Loader struct {
	limitBytes  int64
	workerCount int
	// diskSlots bounds the reads that a client's read can find ahead of it at the disk.
	diskSlots   *semaphore.Weighted
	loadedBytes atomic.Uint64
}

// NewLoader returns a loader for a node that can cache limitBytes, with at most workerCount disk reads in progress.
func NewLoader(limitBytes int64, workerCount int) *Loader {
	return &Loader{
		limitBytes:  limitBytes,
		workerCount: workerCount,
		diskSlots:   semaphore.NewWeighted(int64(workerCount)),
	}
}

// GetLoadedBytes returns the stored size of all blocks that the loader has added to the block cache.
func (l *Loader) GetLoadedBytes() uint64 { return l.loadedBytes.Load() }

// RepeatReads loads the blocks that reads need from store, and charges those that were not cached to pacer.
// totalReadCount is that of the request.
func (l *Loader) RepeatReads(
	ctx context.Context, store *partition.Store, reads *clusterpb.WarmCacheRequest_Reads,
	totalReadCount uint64, pacer pacing.Pacer,
) error {
	if len(reads.Keys) != len(reads.ScannedBytes) || uint64(len(reads.Keys)) > totalReadCount {
		return bulkmoverpb.NewInvalid("the request has %d keys, %d scanned_bytes and a total_read_count of %d",
			len(reads.Keys), len(reads.ScannedBytes), totalReadCount)
	}
	if len(reads.Keys) == 0 {
		return nil
	}
	sorted := make([]keyReads, len(reads.Keys))
	for index, key := range reads.Keys {
		sorted[index] = keyReads{key: key, count: 1, scannedBytes: min(reads.ScannedBytes[index], maxScannedBytes)}
	}
	var yielder stepYielder
	slices.SortFunc(sorted, func(a, b keyReads) int {
		yielder.countStep()
		return bytes.Compare(a.key, b.key)
	})
	keys := mergeEqualKeys(sorted)
	workers, ctx := errgroup.WithContext(ctx)
	for share := range slices.Chunk(keys, (len(keys)+l.workerCount-1)/l.workerCount) {
		worker := &loadWorker{
			Loader:       l,
			store:        store,
			remaining:    share,
			bytesPerRead: float64(l.limitBytes) / float64(totalReadCount),
		}
		workers.Go(func() error { return worker.run(ctx, pacer) })
	}
	return workers.Wait()
}

// NewStepPacer returns a pacer that spreads out the warming of a move, for a request with readCount reads. A handover has
// a timeout of seconds, and does not use it.
//
// A step of one block costs far more CPU time than copying that block, so each is charged as a full one. The charge falls
// for a request with over maxFullyChargedReadCount reads, because the warming of a busy partition has to keep up with its copy.
func NewStepPacer(pacer pacing.Pacer, readCount int) pacing.Pacer {
	stepBytes := maxStepBytes * maxFullyChargedReadCount / max(readCount, maxFullyChargedReadCount)
	return stepPacer{pacer, max(stepBytes, minChargedStepBytes)}
}

type stepPacer struct {
	pacing.Pacer
	minByteCount int
}

func (p stepPacer) Wait(ctx context.Context, byteCount int) error {
	return p.Pacer.Wait(ctx, max(byteCount, p.minByteCount))
}

// keyReads is all recent reads of one key.
type keyReads struct {
	key []byte
	// scannedBytes is that of the longest.
	scannedBytes, count uint32
}

// mergeEqualKeys overwrites sorted with one element for each key.
func mergeEqualKeys(sorted []keyReads) []keyReads {
	merged := sorted[:1]
	for _, next := range sorted[1:] {
		if last := &merged[len(merged)-1]; bytes.Equal(last.key, next.key) {
			last.scannedBytes, last.count = max(last.scannedBytes, next.scannedBytes), last.count+next.count
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// loadWorker repeats the reads of one key range, in ascending order.
type loadWorker struct {
	*Loader
	store        *partition.Store
	remaining    []keyReads
	bytesPerRead float64
	// creditBytes rises by bytesPerRead for each read taken from remaining, and falls by the bytes loaded.
	creditBytes float64
	// loadCount is the number of consecutive keys that have each loaded a block.
	loadCount int
	// skipCount is the number of keys that are still taken to be in a sparse range.
	skipCount int
	yielder   pacing.Yielder
}

func (w *loadWorker) run(ctx context.Context, pacer pacing.Pacer) error {
	for w.skipKeys(); len(w.remaining) > 0; w.skipKeys() {
		loadedBytes, err := w.runStep(ctx)
		w.loadedBytes.Add(uint64(loadedBytes))
		if err == nil && loadedBytes > 0 {
			err = pacer.Wait(ctx, loadedBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isNextKeySelected reports whether the first remaining key is to be read.
func (w *loadWorker) isNextKeySelected() bool {
	// The credit may be negative by half a step, because the first read can also load a table's index and filter.
	hasCredit := w.creditBytes >= -maxStepBytes/2
	return len(w.remaining) > 0 && (w.skipCount == 0 || w.remaining[0].count >= hotReadCount) && hasCredit
}

func (w *loadWorker) takeNextKey() keyReads {
	next := w.remaining[0]
	w.remaining, w.skipCount = w.remaining[1:], max(w.skipCount-1, 0)
	w.creditBytes += w.bytesPerRead * float64(next.count)
	return next
}

func (w *loadWorker) skipKeys() {
	for len(w.remaining) > 0 && !w.isNextKeySelected() {
		w.takeNextKey()
	}
}

// runStep reads selected keys while they are close together. Pebble reads ahead of an iterator, also across gaps
// of many blocks, so any sign of a gap ends the step, and its iterator.
func (w *loadWorker) runStep(ctx context.Context) (stepBytes int, _ error) {
	if err := w.diskSlots.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer w.diskSlots.Release(1)
	view, err := w.store.NewView()
	if err != nil {
		return 0, err
	}
	defer view.Close()
	blocks, err := view.NewBlockLoader()
	if err != nil {
		return 0, err
	}
	defer blocks.Close()
	for index := range maxStepReadCount {
		isSparse, next := w.skipCount > 0, w.takeNextKey()
		loadedBytes, err := blocks.Load(next.key, int(next.scannedBytes))
		if err != nil {
			return stepBytes, err
		}
		w.creditBytes -= float64(loadedBytes)
		stepBytes += loadedBytes
		if index%keysPerYield == 0 {
			w.yielder.YieldWithinShare()
		}
		w.loadCount++
		if loadedBytes == 0 || isSparse {
			w.loadCount = 0
		}
		if w.loadCount == sparseLoadCount {
			w.loadCount, w.skipCount = 0, sparseSkipCount
		}
		if isSparse || w.skipCount > 0 || w.loadCount > 1 || stepBytes >= maxStepBytes || !w.isNextKeySelected() {
			break
		}
	}
	return stepBytes, nil
}
