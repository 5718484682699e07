package client

import (
	"context"
	"errors"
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
// A FencedWriter is safe for concurrent use.
type FencedWriter struct {
	client    *Client
	partition string
	// isShared is true for a writer from NewSharedFencedWriter.
	isShared bool
	// fence is nil if the next attempt must advance the fence, which it does while it holds advanceLock. Unless isShared,
	// it is a fence that no other writer has obtained, and that no batch carries which was given up.
	fence       atomic.Pointer[[]byte]
	advanceLock *semaphore.Weighted
	// holdMs is the hold_ms of the next AdvanceFence.
	holdMs atomic.Uint32
	// hasUnknownOutcome is set from the end of a batch that is given up until the writer has advanced the fence.
	hasUnknownOutcome atomic.Bool
	// suggestedBatchBytes is from the latest response.
	suggestedBatchBytes atomic.Uint32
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
	writer := &FencedWriter{client: c, partition: partition, isShared: isShared, advanceLock: semaphore.NewWeighted(1)}
	if _, err := writer.obtainFence(ctx, time.Now()); err != nil {
		return nil, err
	}
	return writer, nil
}

// Batch applies all of mutations, in order, or none.
func (w *FencedWriter) Batch(ctx context.Context, mutations []*bulkmoverpb.Mutation) error {
	request := &bulkmoverpb.BatchRequest{Partition: w.partition, Mutations: mutations}
	if _, err := bulkmoverpb.ValidateRequest(request); err != nil {
		return newCallError(err, false, nil)
	}
	response := &bulkmoverpb.WriteResponse{}
	batch := w.client.newCall(bulkmoverpb.KV_Batch_FullMethodName, kindIdentifiedWrite, w.partition, request, response)
	batch.fenced = &fencedAttempt{writer: w}
	err := batch.run(ctx)
	if err == nil {
		w.suggestedBatchBytes.Store(response.SuggestedBatchBytes)
	} else if errors.Is(err, ErrOutcomeUnknown) {
		w.hasUnknownOutcome.Store(true)
		w.fence.CompareAndSwap(batch.fenced.fence, nil)
	}
	return err
}

// GetSuggestedBatchBytes returns the bytes of keys and values above which a batch delays the group's other partitions,
// as of the latest successful Batch. It returns 0 if there is no such limit.
func (w *FencedWriter) GetSuggestedBatchBytes() int { return int(w.suggestedBatchBytes.Load()) }

// obtainFence returns the writer's fence, and first advances it if needed. Its retry timeout counts from startedAt.
func (w *FencedWriter) obtainFence(ctx context.Context, startedAt time.Time) (*[]byte, error) {
	if fence := w.fence.Load(); fence != nil {
		return fence, nil
	}
	if err := w.advanceLock.Acquire(ctx, 1); err != nil {
		return nil, newCallError(bulkmoverpb.NewUnavailable("the writer has not advanced its fence yet"), false, err)
	}
	defer w.advanceLock.Release(1)
	if fence := w.fence.Load(); fence != nil {
		return fence, nil
	}
	request := &bulkmoverpb.AdvanceFenceRequest{Partition: w.partition, HoldMs: w.holdMs.Load(), IsShared: w.isShared}
	hasUnknownOutcome := w.hasUnknownOutcome.Load()
	if hasUnknownOutcome && w.isShared {
		request.HoldMs = 0 // A shared request for a hold can return the current fence, which that batch carries.
	}
	response := &bulkmoverpb.AdvanceFenceResponse{}
	advance := w.client.newCall(bulkmoverpb.KV_AdvanceFence_FullMethodName, kindIdempotentWrite, w.partition,
		request, response)
	advance.startedAt = startedAt
	if err := advance.run(ctx); err != nil {
		return nil, err
	}
	w.holdMs.CompareAndSwap(request.HoldMs, 0)
	w.hasUnknownOutcome.CompareAndSwap(hasUnknownOutcome, false)
	w.fence.Store(&response.Fence)
	return &response.Fence, nil
}

// fencedAttempt describes the latest attempt of a FencedWriter's batch.
type fencedAttempt struct {
	writer    *FencedWriter
	fence     *[]byte
	startedAt time.Time
	// staleCount counts the batch's attempts that were refused for their fence.
	staleCount int
}

// attachFence prepares the next attempt of a FencedWriter's batch. Its error ends the call.
func (c *call) attachFence(ctx context.Context) error {
	if c.fenced == nil {
		return nil
	}
	fence, err := c.fenced.writer.obtainFence(ctx, c.startedAt)
	if failure, hasFailed := errors.AsType[*callError](err); hasFailed {
		// The error's class must describe the batch, not the AdvanceFence.
		if c.mayHaveApplied {
			return newUnknownOutcomeError(failure.status.Err(), failure.cause)
		}
		return newCallError(failure.status.Err(), false, failure.cause)
	}
	c.fenced.fence, c.fenced.startedAt = fence, time.Now()
	c.request.(*bulkmoverpb.BatchRequest).Fence = *fence
	return nil
}

// recordStaleFence handles the refusal of the attempt because the partition has another fence.
func (a *fencedAttempt) recordStaleFence() {
	w := a.writer
	a.staleCount++
	holdMs := uint32(min(fenceHoldFactor*time.Since(a.startedAt)+time.Millisecond, bulkmoverpb.MaxFenceHold).Milliseconds())
	for previous := w.holdMs.Load(); previous < holdMs && !w.holdMs.CompareAndSwap(previous, holdMs); {
		previous = w.holdMs.Load()
	}
	w.fence.CompareAndSwap(a.fence, nil)
}
