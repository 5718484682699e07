package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// See journal/bugs/client.md#shared-writer-reuses-abandoned-fence.
func TestSharedWriterNeverReusesTheFenceOfItsAbandonedBatch(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		writer, err := cluster.newWarmClient(t).NewSharedFencedWriter(newTestContext(t), testPartition)
		requireSuccess(t, err)
		var fenceIndex atomic.Uint32
		var isStalled atomic.Bool
		cluster.source.setHandler(func(ctx context.Context, request any) (proto.Message, error) {
			switch request := request.(type) {
			case *bulkmoverpb.AdvanceFenceRequest:
				// A node answers a shared request for a hold with its current fence.
				if request.HoldMs == 0 {
					fenceIndex.Add(1)
				}
				return &bulkmoverpb.AdvanceFenceResponse{Fence: []byte{15: byte(fenceIndex.Load())}}, nil
			case *bulkmoverpb.BatchRequest:
				if isStalled.Load() {
					<-ctx.Done()
					return nil, ctx.Err()
				}
			}
			return nil, nil
		})
		mutations := []*bulkmoverpb.Mutation{{Key: testKey}}
		requireSuccess(t, writer.Batch(newTestContext(t), mutations))
		lateRefusal := fencedAttempt{state: writer.getRangeFence(nil), fence: &bulkmoverpb.AdvanceFenceResponse{}, startedAt: time.Now()}
		lateRefusal.recordStaleFence()

		abandonedIndex := fenceIndex.Load()
		isStalled.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		requireErrorClass(t, writer.Batch(ctx, mutations), ErrOutcomeUnknown)
		isStalled.Store(false)
		requireSuccess(t, writer.Batch(newTestContext(t), mutations))
		if fenceIndex.Load() == abandonedIndex {
			t.Fatal("a later batch succeeded, and the fence of the abandoned one is still current")
		}
	})
}
