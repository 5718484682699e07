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
	client    *Client
	partition string
	fence     atomic.Pointer[[]byte]
}

// NewFencedWriter advances the fence of partition and returns a writer for it.
func (c *Client) NewFencedWriter(ctx context.Context, partition string) (*FencedWriter, error) {
	writer := &FencedWriter{client: c, partition: partition}
	response, err := bulkmoverpb.NewKVClient(c).
		AdvanceFence(ctx, &bulkmoverpb.AdvanceFenceRequest{Partition: partition})
	if err != nil {
		return nil, err
	}
	writer.fence.Store(&response.Fence)
	return writer, nil
}

// Batch applies all of mutations, in order, or none.
func (w *FencedWriter) Batch(ctx context.Context, mutations []*bulkmoverpb.Mutation) error {
	request := &bulkmoverpb.BatchRequest{Partition: w.partition, Mutations: mutations, Fence: *w.fence.Load()}
	if _, err := bulkmoverpb.ValidateRequest(request); err != nil {
		return newCallError(err, false, nil)
	}
	batch := w.client.newCall(bulkmoverpb.KV_Batch_FullMethodName, kindIdentifiedWrite, w.partition, request,
		&bulkmoverpb.WriteResponse{})
	// After another writer's start or a move, the call sends the refused batch again with the current fence.
	batch.fence = &w.fence
	return batch.run(ctx)
}
