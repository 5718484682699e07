package client

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// FencedWriter writes batches that an earlier writer's delayed batch cannot overwrite. A batch is given up when its
// call returns ErrOutcomeUnknown or its process ends. One that another FencedWriter gave up before NewFencedWriter was
// called has applied, or never will, once that returns. One that it gave up before this writer's first Batch was
// called applies before all of this writer's batches, or never. Writers that are still running continue.
//
// A FencedWriter is safe for concurrent use.
type FencedWriter struct {
	client    *Client
	partition string
	fence     atomic.Pointer[[]byte]
	// hasStarted is true once the first Batch has advanced the fence, which it does while it holds startLock.
	hasStarted atomic.Bool
	startLock  *semaphore.Weighted
}

// NewFencedWriter advances the fence of partition and returns a writer for it.
func (c *Client) NewFencedWriter(ctx context.Context, partition string) (*FencedWriter, error) {
	writer := &FencedWriter{client: c, partition: partition, startLock: semaphore.NewWeighted(1)}
	if err := writer.advanceFence(ctx); err != nil {
		return nil, err
	}
	return writer, nil
}

func (w *FencedWriter) advanceFence(ctx context.Context) error {
	response, err := bulkmoverpb.NewKVClient(w.client).
		AdvanceFence(ctx, &bulkmoverpb.AdvanceFenceRequest{Partition: w.partition})
	if err == nil {
		w.fence.Store(&response.Fence)
	}
	return err
}

// startWriting advances the fence before the first batch. A running writer may have adopted the fence of
// NewFencedWriter, and have given up a batch that carries it since.
func (w *FencedWriter) startWriting(ctx context.Context) error {
	if err := w.startLock.Acquire(ctx, 1); err != nil {
		return newCallError(bulkmoverpb.NewUnavailable("the writer has not advanced its fence yet"), false, err)
	}
	defer w.startLock.Release(1)
	if w.hasStarted.Load() {
		return nil
	}
	err := w.advanceFence(ctx)
	if failure, isCallError := errors.AsType[*callError](err); isCallError {
		return newCallError(failure.status.Err(), false, failure.cause) // The batch itself was not sent.
	}
	w.hasStarted.Store(err == nil)
	return err
}

// Batch applies all of mutations, in order, or none.
func (w *FencedWriter) Batch(ctx context.Context, mutations []*bulkmoverpb.Mutation) error {
	request := &bulkmoverpb.BatchRequest{Partition: w.partition, Mutations: mutations}
	if _, err := bulkmoverpb.ValidateRequest(request); err != nil {
		return newCallError(err, false, nil)
	}
	if !w.hasStarted.Load() {
		if err := w.startWriting(ctx); err != nil {
			return err
		}
	}
	request.Fence = *w.fence.Load()
	batch := w.client.newCall(bulkmoverpb.KV_Batch_FullMethodName, kindIdentifiedWrite, w.partition, request,
		&bulkmoverpb.WriteResponse{})
	// After another writer's start or a move, the call sends the refused batch again with the current fence.
	batch.fence = &w.fence
	return batch.run(ctx)
}
