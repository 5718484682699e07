package workload

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

const (
	loadBatchBytes  = 1 << 20
	loadBatchKeys   = 8192
	loadConcurrency = 8

	// Limits of one load batch or scan page.
	bulkRequestTimeout  = time.Minute
	bulkRequestAttempts = 5
)

// Load writes every key, in ascending order unless the shape is ShapeGraph. It then overwrites 10% and deletes 2% of
// them. Each batch of that second pass changes one range of keys, and the ranges come in random order, so the
// files that it leaves overlap all others. Load adds the bytes of each acknowledged batch to writtenBytes.
func (m *Model) Load(ctx context.Context, store Store, writtenBytes *atomic.Uint64) error {
	spans := m.listSpans(uint64(min(loadBatchBytes/m.Shape.GetMeanRecordBytes(), loadBatchKeys)))
	err := m.writeBatches(ctx, store, writtenBytes, spans, func(batch *loadBatch, index uint64) {
		if m.Shape == ShapeGraph {
			index = m.permuteIndex(index)
		}
		batch.addPut(m.Dataset, index, 0)
		if generation, isLive := m.getLoadedState(index); isLive {
			batch.liveKeyCount++
			batch.liveBytes += int64(KeyBytes + m.getValueSize(index, generation))
		}
	})
	if err != nil {
		return err
	}
	spans = m.listSpans(4 * spans[0].end)
	rand.New(rand.NewPCG(m.seed, 0)).Shuffle(len(spans), func(i, j int) { spans[i], spans[j] = spans[j], spans[i] })
	return m.writeBatches(ctx, store, writtenBytes, spans, func(batch *loadBatch, index uint64) {
		if generation, isLive := m.getLoadedState(index); !isLive {
			batch.mutations = append(batch.mutations, &bulkmoverpb.Mutation{Key: m.appendKey(nil, index), Delete: true})
		} else if generation == overwriteGeneration {
			batch.addPut(m.Dataset, index, generation)
		}
	})
}

type loadBatch struct {
	mutations []*bulkmoverpb.Mutation
	data      []byte // backs the keys and values of the puts

	// What these keys contribute to the model's totals once the whole load has finished.
	liveKeyCount, liveBytes int64
}

func (b *loadBatch) addPut(dataset *Dataset, index uint64, generation uint32) {
	start := len(b.data)
	b.data = dataset.appendValue(dataset.appendKey(b.data, index), index, generation)
	b.mutations = append(b.mutations,
		&bulkmoverpb.Mutation{Key: b.data[start : start+KeyBytes], Value: b.data[start+KeyBytes:]})
}

// writeBatches calls add for each key index, and sends one batch per span.
func (m *Model) writeBatches(
	ctx context.Context, store Store, writtenBytes *atomic.Uint64, spans []keySpan, add func(*loadBatch, uint64),
) error {
	return visitSpans(ctx, spans, loadConcurrency, func(ctx context.Context, start, end uint64) error {
		batch := loadBatch{data: make([]byte, 0, loadBatchBytes+KeyBytes)}
		for index := start; index < end; index++ {
			add(&batch, index)
		}
		if len(batch.mutations) == 0 {
			return nil
		}
		// A batch is idempotent, so it is sent again after an unknown outcome.
		err := retryBulkRequest(ctx, func(ctx context.Context) error {
			return store.Batch(ctx, m.Partition, batch.mutations)
		})
		if err != nil {
			return fmt.Errorf("load partition %q: %w", m.Partition, err)
		}
		m.liveKeyCount.Add(batch.liveKeyCount)
		m.liveBytes.Add(batch.liveBytes)
		writtenBytes.Add(uint64(len(batch.data)))
		return nil
	})
}

// keySpan is the key indexes [start, end).
type keySpan struct{ start, end uint64 }

// listSpans divides the dataset into ascending spans of at most keyCount keys.
func (d *Dataset) listSpans(keyCount uint64) []keySpan {
	var spans []keySpan
	for start := uint64(0); start < d.KeyCount; start += keyCount {
		spans = append(spans, keySpan{start, min(start+keyCount, d.KeyCount)})
	}
	return spans
}

// visitSpans starts visit on each of spans, in order.
func visitSpans(
	ctx context.Context, spans []keySpan, concurrency int, visit func(ctx context.Context, start, end uint64) error,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, span := range spans {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error { return visit(groupContext, span.start, span.end) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func retryBulkRequest(ctx context.Context, send func(context.Context) error) error {
	for attempt := 1; ; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, bulkRequestTimeout)
		err := send(attemptContext)
		cancel()
		if err == nil || attempt == bulkRequestAttempts || ctx.Err() != nil || errors.Is(err, client.ErrInvalid) {
			return err
		}
	}
}

// ListLoadedRecords yields, without end, the records that Load leaves, in a random order that begins at rank. Writing
// them again changes no model of a partition without other writes. The slices are valid until the next record.
func (d *Dataset) ListLoadedRecords(rank uint64) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for record := []byte(nil); ; rank++ {
			index := d.permuteIndex(rank % d.KeyCount)
			if generation, isLive := d.getLoadedState(index); isLive {
				record = d.appendValue(d.appendKey(record[:0], index), index, generation)
				if !yield(record[:KeyBytes], record[KeyBytes:]) {
					return
				}
			}
		}
	}
}
