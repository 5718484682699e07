package client

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The writer's AdvanceFence runs between the read of the position and the attempt. Its handler stands for another call that
// changes the client's cache then.
func TestAttemptHasAnIssuedPositionAfterACacheChange(t *testing.T) {
	for name, changeCache := range map[string]func(*Client){
		"removed entry":    func(c *Client) { c.partitions.Delete(testPartition) },
		"another creation": func(c *Client) { c.forgetPartition(testPartition) },
	} {
		runSimulatedSubtest(t, name, func(t *testing.T) {
			const expectedPosition = 7
			cluster := startMockCluster(t)
			c, leader := newTestClient(t, cluster.control.getAddresses()), cluster.source.nodes[0]
			leader.writePosition.Store(expectedPosition - 1)
			leader.setHandler(respondWith(&bulkmoverpb.AdvanceFenceResponse{Fence: []byte("first")}))
			writer, err := c.NewFencedWriter(newTestContext(t), testPartition)
			requireSuccess(t, err)
			writer.getRangeFence(nil).fence.Store(nil)
			leader.setHandler(func(_ context.Context, request any) (proto.Message, error) {
				batch, isBatch := request.(*bulkmoverpb.BatchRequest)
				if !isBatch {
					leader.writePosition.Store(expectedPosition)
					changeCache(c)
					return &bulkmoverpb.AdvanceFenceResponse{Fence: []byte("second")}, nil
				}
				if batch.WriteId.Position != expectedPosition {
					t.Errorf("the attempt has position %d; expected %d", batch.WriteId.Position, expectedPosition)
				}
				return nil, nil
			})
			requireSuccess(t, writer.Batch(newTestContext(t), []*bulkmoverpb.Mutation{{Key: testKey}}))
			requireCallCount(t, cluster.source, "Batch", 1)
		})
	}
}
