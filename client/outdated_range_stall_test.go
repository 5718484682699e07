package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// serveMergedRange is a leader whose lowest range has every key again.
func serveMergedRange(_ context.Context, request any) (proto.Message, error) {
	if name, _ := bulkmoverpb.ValidateRequest(request); name == testPartition {
		return nil, nil
	}
	return nil, bulkmoverpb.ConvertToStatus(&messagepb.RefusalError{
		Refusal: &bulkmoverpb.Refusal{Reason: bulkmoverpb.Refusal_REASON_MOVED, IsMerged: true},
	})
}

func TestCallToAMergedRangeLeavesAStalledLeader(t *testing.T) {
	for name, stall := range map[string]func(*mockCluster){
		"the next leader reports the merge": func(cluster *mockCluster) {
			cluster.control.stopNodes()
			cluster.source.setLeader(1, serveMergedRange)
			cluster.source.nodes[0].setHandler(blockUntilCancelled)
		},
		"the directory denies the range": func(cluster *mockCluster) {
			cluster.source.setHandler(blockUntilCancelled)
			cluster.control.setLeader(0, func(ctx context.Context, request any) (proto.Message, error) {
				if request.(*bulkmoverpb.LookupRequest).Partition == upperRangeName {
					return refuseWith(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil)(ctx, request)
				}
				return cluster.destination.getRoute(0, 5), nil
			})
		},
	} {
		runSimulatedSubtest(t, name, func(t *testing.T) {
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t)
			cluster.source.setLeader(0, serveRanges(func(*bulkmoverpb.RangeBounds, any) proto.Message { return nil }))
			_, _, err := c.Get(newTestContext(t), testPartition, upperKey)
			requireSuccess(t, err)
			time.Sleep(2 * refreshInterval)
			stall(cluster)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, _, err = c.Get(ctx, testPartition, upperKey)
			requireSuccess(t, err)
		})
	}
}
