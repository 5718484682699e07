package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestFirstBatchesCarryTheFenceOfTheWritersCreation(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c, ctx := cluster.newWarmClient(t), newTestContext(t)
		var fenceCount, countAtCreation atomic.Int64
		cluster.source.setLeader(0, func(_ context.Context, request any) (proto.Message, error) {
			switch request := request.(type) {
			case *bulkmoverpb.AdvanceFenceRequest:
				return &bulkmoverpb.AdvanceFenceResponse{Fence: fmt.Append(nil, fenceCount.Add(1))}, nil
			case *bulkmoverpb.BatchRequest:
				if string(request.Fence) != fmt.Sprint(countAtCreation.Load()) {
					t.Errorf("a batch carries fence %s, expected %d from NewFencedWriter", request.Fence, countAtCreation.Load())
				}
			}
			return nil, nil
		})
		writer, err := c.NewFencedWriter(ctx, testPartition)
		requireSuccess(t, err)
		countAtCreation.Store(fenceCount.Load())
		var batches errgroup.Group
		for range 8 {
			batches.Go(func() error { return writer.Batch(ctx, []*bulkmoverpb.Mutation{{Key: testKey}}) })
		}
		requireSuccess(t, batches.Wait())
	})
}
