package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// Another client drops and creates the partition, as quickly as the control group permits, while a response with the
// old partition's position is in transit.
func TestLostAttemptJustAfterAnotherClientsCreationIsRepeated(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		const newPosition = 7
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(0, handlePuts(func(context.Context, any) (proto.Message, error) {
			time.Sleep(bulkmoverpb.MaxWritePositionAge)
			return nil, nil
		}))
		requireSuccess(t, putTestKey(t, c))
		cluster.source.nodes[0].writePosition.Store(newPosition)
		cluster.source.setLeader(0, handlePuts(switchAfter(1, failWith(errMockUnknownOutcome),
			func(_ context.Context, request any) (proto.Message, error) {
				if id := request.(*bulkmoverpb.PutRequest).WriteId; id.Position != newPosition {
					return nil, bulkmoverpb.NewStaleWriteIDError(testPartition, id, newPosition)
				}
				return nil, nil
			})))
		requireSuccess(t, putTestKey(t, c))
	})
}
