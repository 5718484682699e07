package client

import (
	"context"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// FencedWriter writes batches that cannot apply late. Once NewFencedWriter has returned, a batch that another
// FencedWriter of the partition gave up, with ErrOutcomeUnknown or because its process ended, has applied or
// never will. Writers that are still running continue. A FencedWriter is safe for concurrent use.
type FencedWriter struct {
	service   bulkmoverpb.KVClient
	partition string
	fence     atomic.Pointer[[]byte]
}

// NewFencedWriter advances the fence of partition and returns a writer for it.
func (c *Client) NewFencedWriter(ctx context.Context, partition string) (*FencedWriter, error) {
	writer := &FencedWriter{service: bulkmoverpb.NewKVClient(c), partition: partition}
	response, err := writer.service.AdvanceFence(ctx, &bulkmoverpb.AdvanceFenceRequest{Partition: partition})
	if err != nil {
		return nil, err
	}
	writer.fence.Store(&response.Fence)
	return writer, nil
}

// Batch applies all of mutations, in order, or none.
func (w *FencedWriter) Batch(ctx context.Context, mutations []*bulkmoverpb.Mutation) error {
	for {
		request := &bulkmoverpb.BatchRequest{Partition: w.partition, Mutations: mutations, Fence: *w.fence.Load()}
		_, err := w.service.Batch(ctx, request)
		// After another writer's start or a move, the refused batch is sent again with the current fence.
		currentFence := bulkmoverpb.GetRefusal(err).GetCurrentFence()
		if len(currentFence) == 0 {
			return err
		}
		w.fence.Store(&currentFence)
	}
}
