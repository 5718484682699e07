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
	"github.com/porchester-graph/bulkmover/internal/pacing"
	"github.com/porchester-graph/bulkmover/internal/partition"
)

const (
	// A step holds a view and a disk slot. It ends after this much work, and only then waits for the pacer.
	maxStepBytes     = 1 << 20
	maxStepReadCount = 1024
)

// Loader repeats another node's reads on this node. It is safe for concurrent use.
//
// Each of the sender's recent reads may load an equal share of limitBytes. Reads of a hot range share their
// blocks, so all of them fit. Reads that are scattered over more data than a cache can hold are mostly skipped.
type Loader struct {
	limitBytes  int64
	workerCount int
	// diskSlots bounds the reads that a client's read can find ahead of it at the disk.
	diskSlots   *semaphore.Weighted
	loadedBytes atomic.Uint64
}

// NewLoader returns a loader for a node that can cache limitBytes, with at most workerCount disk reads in progress.
func NewLoader(limitBytes int64, workerCount int) *Loader {
	return &Loader{limitBytes: limitBytes, workerCount: workerCount, diskSlots: semaphore.NewWeighted(int64(workerCount))}
}

// GetLoadedBytes returns the stored size of all blocks that the loader has added to the block cache.
func (l *Loader) GetLoadedBytes() uint64 { return l.loadedBytes.Load() }

// RepeatReads loads the blocks that reads need from store, and charges those that were not cached to pacer.
// totalReadCount is that of the request.
func (l *Loader) RepeatReads(
	ctx context.Context, store *partition.Store, reads *clusterpb.WarmCacheRequest_Reads, totalReadCount uint64, pacer pacing.Pacer,
) error {
	if len(reads.Keys) != len(reads.ScannedBytes) || uint64(len(reads.Keys)) > totalReadCount {
		return bulkmoverpb.NewInvalid("the request has %d keys, %d scanned_bytes and a total_read_count of %d",
			len(reads.Keys), len(reads.ScannedBytes), totalReadCount)
	}
	if len(reads.Keys) == 0 {
		return nil
	}
	sorted := make([]read, len(reads.Keys))
	for index, key := range reads.Keys {
		sorted[index] = read{key: key, scannedBytes: min(reads.ScannedBytes[index], maxScannedBytes)}
	}
	slices.SortFunc(sorted, func(a, b read) int { return bytes.Compare(a.key, b.key) })
	workers, ctx := errgroup.WithContext(ctx)
	for share := range slices.Chunk(sorted, (len(sorted)+l.workerCount-1)/l.workerCount) {
		worker := &loadWorker{Loader: l, store: store, remaining: share, bytesPerRead: float64(l.limitBytes) / float64(totalReadCount)}
		workers.Go(func() error { return worker.run(ctx, pacer) })
	}
	return workers.Wait()
}

// loadWorker repeats the reads of one key range, in ascending order.
type loadWorker struct {
	*Loader
	store        *partition.Store
	remaining    []read
	bytesPerRead float64
	// creditBytes is the shares of the reads so far, less what they have loaded.
	creditBytes float64
}

func (w *loadWorker) run(ctx context.Context, pacer pacing.Pacer) error {
	for len(w.remaining) > 0 {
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
	for count := 0; count < maxStepReadCount && stepBytes < maxStepBytes && len(w.remaining) > 0; count++ {
		next := w.remaining[0]
		w.remaining = w.remaining[1:]
		if w.creditBytes += w.bytesPerRead; w.creditBytes <= 0 {
			continue
		}
		loadedBytes, err := blocks.Load(next.key, int(next.scannedBytes))
		if err != nil {
			return stepBytes, err
		}
		w.creditBytes -= float64(loadedBytes)
		stepBytes += loadedBytes
	}
	return stepBytes, nil
}
