package client

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// fenceHoldFactor times the duration of a refused attempt is enough to repeat that attempt.
const fenceHoldFactor = 2

// FencedWriter writes batches that cannot apply late. A batch is given up when its call returns ErrOutcomeUnknown or
// its process ends. It has applied, or never will, once a later call of NewFencedWriter, or of any FencedWriter's Batch,
// has succeeded for the partition. Writers that are still running continue, one at a time.
//
// Each range of a split partition has its own fence, so another writer's Batch shows that only for the range that it wrote.
//
// A FencedWriter is safe for concurrent use.
type FencedWriter struct {
	client    *Client
	partition string
	// isShared is true for a writer from NewSharedFencedWriter.
	isShared bool
	ranges   sync.Map // start key -> *rangeFence
	// unfencedBatches holds each batch that is given up, until an AdvanceFence has begun after that and ended in the range
	// of its key. Whichever range an attempt addressed, only the present fence of that range lets it apply.
	unfencedBatches sync.Map // *unfencedBatch -> nil
	// suggestedBatchBytes is from the latest response.
	suggestedBatchBytes atomic.Uint32
}

// unfencedBatch is a batch that may still apply. key is that of its first mutation.
type unfencedBatch struct{ key []byte }

// rangeFence is the state of a FencedWriter for the range that starts at startKey.
type rangeFence struct {
	writer   *FencedWriter
	startKey []byte
	// fence is nil if the next attempt must advance the fence, which it does while it holds advanceLock. Unless isShared,
	// it is a fence that no other writer has obtained. Any other range refuses it, so an outdated startKey costs one attempt.
	fence       atomic.Pointer[bulkmoverpb.AdvanceFenceResponse]
	advanceLock *semaphore.Weighted
	// holdMs is the hold_ms of the next AdvanceFence.
	holdMs atomic.Uint32
}

// NewFencedWriter advances the fence of partition and returns a writer for it.
func (c *Client) NewFencedWriter(ctx context.Context, partition string) (*FencedWriter, error) {
	return c.newFencedWriter(ctx, partition, false)
}

// NewSharedFencedWriter is NewFencedWriter for loaders that write different keys of one partition in parallel. Such a
// writer uses the fence of other shared writers instead of waiting for them. So a batch that it has given up can still
// apply after another shared writer's later Batch.
func (c *Client) NewSharedFencedWriter(ctx context.Context, partition string) (*FencedWriter, error) {
	return c.newFencedWriter(ctx, partition, true)
}

func (c *Client) newFencedWriter(ctx context.Context, partition string, isShared bool) (*FencedWriter, error) {
	if _, err := bulkmoverpb.ValidateRequest(&bulkmoverpb.AdvanceFenceRequest{Partition: partition}); err != nil {
		return nil, newCallError(err, false, nil)
	}
	writer := &FencedWriter{client: c, partition: partition, isShared: isShared}
	if err := visitRanges(func(startKey []byte) (*bulkmoverpb.RangeBounds, error) {
		advanced, err := writer.getRangeFence(startKey).obtainFence(ctx, time.Now())
		return advanced.GetBounds(), err
	}, writer.ranges.Clear); err != nil {
		return nil, err
	}
	return writer, nil
}

func (w *FencedWriter) getRangeFence(startKey []byte) *rangeFence {
	state, isKnown := w.ranges.Load(string(startKey))
	if !isKnown {
		state, _ = w.ranges.LoadOrStore(string(startKey), &rangeFence{writer: w, startKey: startKey, advanceLock: semaphore.NewWeighted(1)})
	}
	return state.(*rangeFence)
}

// Batch applies all of mutations, in order, or none. If the partition has an atomic prefix, their keys must share that.
func (w *FencedWriter) Batch(ctx context.Context, mutations []*bulkmoverpb.Mutation) error {
	if err := bulkmoverpb.ValidateMutations(mutations); err != nil {
		return newCallError(err, false, nil)
	}
	_, err := w.sendBatch(ctx, &bulkmoverpb.BatchRequest{Partition: w.partition, Mutations: mutations})
	return err
}

// BatchByRange is for loaders. It takes keys with any atomic prefixes, and applies one Batch for each of their ranges.
// After an error, some of those may have applied.
func (w *FencedWriter) BatchByRange(ctx context.Context, mutations []*bulkmoverpb.Mutation) error {
	if err := bulkmoverpb.ValidateMutations(mutations); err != nil {
		return newCallError(err, false, nil)
	}
	return runByRange(ctx, w.client, w.partition, mutations, (*bulkmoverpb.Mutation).GetKey,
		func(ctx context.Context, part []*bulkmoverpb.Mutation) (bool, error) {
			return w.sendBatch(ctx, &bulkmoverpb.BatchRequest{Partition: w.partition, Mutations: part, AllowsAnyPrefixes: true})
		})
}

func (w *FencedWriter) sendBatch(ctx context.Context, request *bulkmoverpb.BatchRequest) (hasCrossedBoundary bool, _ error) {
	response := &bulkmoverpb.WriteResponse{}
	batch := w.client.newCall(bulkmoverpb.KV_Batch_FullMethodName, kindIdentifiedWrite, w.partition, request, response)
	batch.fenced = &fencedAttempt{writer: w}
	batch.routeByKey(request.Mutations[0].Key)
	err := batch.run(ctx)
	if err == nil {
		w.suggestedBatchBytes.Store(response.SuggestedBatchBytes)
	} else if errors.Is(err, ErrOutcomeUnknown) {
		w.unfencedBatches.Store(&unfencedBatch{key: bytes.Clone(request.Mutations[0].Key)}, nil)
	}
	return batch.hasCrossedBoundary(err), err
}

// GetSuggestedBatchBytes returns the bytes of keys and values above which a batch delays the group's other partitions,
// as of the latest successful Batch. It returns 0 if there is no such limit.
func (w *FencedWriter) GetSuggestedBatchBytes() int { return int(w.suggestedBatchBytes.Load()) }

// obtainFence returns the writer's fence, and first advances it if needed. Its retry timeout counts from startedAt.
func (r *rangeFence) obtainFence(ctx context.Context, startedAt time.Time) (*bulkmoverpb.AdvanceFenceResponse, error) {
	if fence := r.fence.Load(); fence != nil {
		return fence, nil
	}
	if err := r.acquireAdvanceLock(ctx); err != nil {
		return nil, err
	}
	defer r.advanceLock.Release(1)
	if fence := r.fence.Load(); fence != nil {
		return fence, nil
	}
	return r.advanceFence(ctx, r.startKey, startedAt)
}

func (r *rangeFence) acquireAdvanceLock(ctx context.Context) error {
	if err := r.advanceLock.Acquire(ctx, 1); err != nil {
		return newCallError(bulkmoverpb.NewUnavailable("the writer has not advanced its fence yet"), false, err)
	}
	return nil
}

// advanceFence calls AdvanceFence at the range that holds key, which the client expects to be r. It requires advanceLock.
func (r *rangeFence) advanceFence(ctx context.Context, key []byte, startedAt time.Time) (*bulkmoverpb.AdvanceFenceResponse, error) {
	w := r.writer
	request := &bulkmoverpb.AdvanceFenceRequest{Partition: w.partition, HoldMs: r.holdMs.Load(), IsShared: w.isShared, IsForRange: true}
	unfenced := w.listUnfencedBatches()
	if len(unfenced) > 0 && w.isShared {
		request.HoldMs = 0 // A shared request for a hold can return the current fence, which such a batch carries.
	}
	response := &bulkmoverpb.AdvanceFenceResponse{}
	advance := w.client.newCall(bulkmoverpb.KV_AdvanceFence_FullMethodName, kindIdempotentWrite, w.partition,
		request, response)
	advance.startedAt = startedAt
	if err := advance.runAtRange(ctx, key, func() {}); err != nil {
		return nil, err
	}
	r.holdMs.CompareAndSwap(request.HoldMs, 0)
	if w.getRangeFence(response.Bounds.GetStartKey()).fence.Store(response); bytes.Equal(key, r.startKey) {
		r.fence.Store(response)
	}
	for _, batch := range unfenced {
		// A writer that names one range reaches no other, and that range refuses a key outside its bounds.
		if response.Bounds.ContainsKey(batch.key) || advance.routedPartition == "" {
			w.unfencedBatches.Delete(batch)
		}
	}
	return response, nil
}

func (w *FencedWriter) listUnfencedBatches() (batches []*unfencedBatch) {
	for batch := range w.unfencedBatches.Range {
		batches = append(batches, batch.(*unfencedBatch))
	}
	return batches
}

// fenceUnknownOutcomes advances the fence of each range that holds the keys of a batch which the writer has given up.
func (w *FencedWriter) fenceUnknownOutcomes(ctx context.Context, startedAt time.Time) error {
	for _, batch := range w.listUnfencedBatches() {
		state := w.getRangeFence(w.client.getRangeTable(w.partition).findRange(w.partition, batch.key).startKey)
		err := state.acquireAdvanceLock(ctx)
		if err != nil {
			return err
		}
		if _, isUnfenced := w.unfencedBatches.Load(batch); isUnfenced {
			_, err = state.advanceFence(ctx, batch.key, startedAt)
		}
		if state.advanceLock.Release(1); err != nil {
			return err
		}
	}
	return nil
}

// fencedAttempt describes the latest attempt of a FencedWriter's batch.
type fencedAttempt struct {
	writer    *FencedWriter
	state     *rangeFence
	fence     *bulkmoverpb.AdvanceFenceResponse
	startedAt time.Time
	// staleCount counts the batch's attempts that were refused for their fence.
	staleCount int
}

// attachFence prepares the next attempt of a FencedWriter's batch. Its error ends the call.
func (c *call) attachFence(ctx context.Context) error {
	if c.fenced == nil {
		return nil
	}
	state := c.fenced.writer.getRangeFence(c.rangeStartKey)
	var fence *bulkmoverpb.AdvanceFenceResponse
	err := c.fenced.writer.fenceUnknownOutcomes(ctx, c.startedAt)
	if err == nil {
		fence, err = state.obtainFence(ctx, c.startedAt)
	}
	if failure, hasFailed := errors.AsType[*callError](err); hasFailed {
		// The error's class must describe the batch, not the AdvanceFence.
		if c.mayHaveApplied {
			return newUnknownOutcomeError(failure.status.Err(), failure.cause)
		}
		return newCallError(failure.status.Err(), false, failure.cause)
	}
	c.fenced.state, c.fenced.fence, c.fenced.startedAt = state, fence, time.Now()
	c.request.(*bulkmoverpb.BatchRequest).Fence = fence.Fence
	return nil
}

// recordStaleFence handles the refusal of the attempt because the partition has another fence.
func (a *fencedAttempt) recordStaleFence() {
	r := a.state
	a.staleCount++
	holdMs := uint32(min(fenceHoldFactor*time.Since(a.startedAt)+time.Millisecond, bulkmoverpb.MaxFenceHold).Milliseconds())
	for previous := r.holdMs.Load(); previous < holdMs && !r.holdMs.CompareAndSwap(previous, holdMs); {
		previous = r.holdMs.Load()
	}
	r.fence.CompareAndSwap(a.fence, nil)
}
