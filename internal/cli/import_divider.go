package cli

import (
	"context"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// firstBatchBytes bounds the batches that are sent before the group has answered one.
const firstBatchBytes = 16 << 10

// batchWriter is the part of client.FencedWriter that an import uses.
type batchWriter interface {
	BatchByRange(ctx context.Context, mutations []*bulkmoverpb.Mutation) error
	GetSuggestedBatchBytes() int
}

// batchDivider writes batches in parts of the size that the group suggests. A group replicates and applies a batch as
// a whole, so a large one would delay its other partitions at any rate.
type batchDivider struct {
	writer      batchWriter
	hasResponse atomic.Bool
}

// writeBatch writes the parts of mutations one after another.
func (d *batchDivider) writeBatch(ctx context.Context, mutations []*bulkmoverpb.Mutation) error {
	for len(mutations) > 0 {
		maxBytes := firstBatchBytes
		if d.hasResponse.Load() {
			maxBytes = d.writer.GetSuggestedBatchBytes()
		}
		count := min(countMutationsWithin(mutations, maxBytes), bulkmoverpb.MaxBatchKeys)
		if err := d.writer.BatchByRange(ctx, mutations[:count]); err != nil {
			return err
		}
		d.hasResponse.Store(true)
		mutations = mutations[count:]
	}
	return nil
}

// countMutationsWithin returns the length of the longest prefix within maxBytes, and at least 1. A maxBytes of 0 is no limit.
func countMutationsWithin(mutations []*bulkmoverpb.Mutation, maxBytes int) int {
	byteCount := 0
	for index, mutation := range mutations {
		if byteCount += len(mutation.Key) + len(mutation.Value); maxBytes > 0 && byteCount > maxBytes {
			return max(index, 1)
		}
	}
	return len(mutations)
}
