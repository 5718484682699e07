package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// journal/bug-new-client-joins-other-cluster.md shows that no client can detect this.
func TestKnownIssueNewClientJoinsTheClusterThatReusesAllOfItsEndpoints(t *testing.T) {
	otherOwner := startClusterNode(t, "other", 1, respondWith(nil))
	otherControl := startClusterNode(t, "other", 0, respondWith(otherOwner.getRoute(0, 1)))
	var violation error
	if putTestKey(t, newTestClient(t, otherControl.getAddresses())) == nil {
		violation = errors.New(`cluster "other" acknowledged the write`)
	}
	knownissue.ExpectFailure(t, violation)
}

// Another client has dropped and created the partition. See journal/bug-recreated-partition-write-unknown.md.
func TestKnownIssueLostAttemptJustAfterAnotherClientsCreationHasAnUnknownOutcome(t *testing.T) {
	const newPosition = 7
	cluster := startMockCluster(t)
	c := cluster.newWarmClient(t)
	c.getPartitionEntry(testPartition).writePosition.expiresAfter.Add(int64(time.Hour))
	cluster.source.nodes[0].writePosition.Store(newPosition)
	cluster.source.setLeader(0, handlePuts(switchAfter(1, failWith(errMockUnknownOutcome),
		func(_ context.Context, request any) (proto.Message, error) {
			if id := request.(*bulkmoverpb.PutRequest).WriteId; id.Position != newPosition {
				return nil, bulkmoverpb.NewStaleWriteIDError(testPartition, id, newPosition)
			}
			return nil, nil
		})))
	err := putTestKey(t, c)
	knownissue.ExpectFailure(t, err)
	requireErrorClass(t, err, ErrOutcomeUnknown)
}
