package client

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// handleRequests passes requests of type Request to handler, and answers any other, such as a probe, with success.
func handleRequests[Request any](handler mockHandler) mockHandler {
	return func(ctx context.Context, request any) (proto.Message, error) {
		if _, isMatch := request.(Request); isMatch {
			return handler(ctx, request)
		}
		return nil, nil
	}
}

// handleLookups passes the lookups of the test partition to handler, and refuses other calls as a control node does.
func handleLookups(handler mockHandler) mockHandler {
	return func(ctx context.Context, request any) (proto.Message, error) {
		if lookup, isLookup := request.(*bulkmoverpb.LookupRequest); !isLookup {
			return refuseWith(bulkmoverpb.Refusal_REASON_MOVED, nil)(ctx, request)
		} else if lookup.Partition != testPartition {
			return refuseWith(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil)(ctx, request)
		}
		return handler(ctx, request)
	}
}

var handlePuts = handleRequests[*bulkmoverpb.PutRequest]

func TestCallIgnoresNotFoundOfAnEarlierLookup(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		refusalDecided := make(chan struct{})
		cluster.control.setLeader(0, handleLookups(switchAfter(1, func(ctx context.Context, request any) (proto.Message, error) {
			close(refusalDecided)
			time.Sleep(maxStallTimeout)
			return refuseWith(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil)(ctx, request)
		}, respondWith(cluster.source.getRoute(0, 1)))))
		c := newTestClient(t, cluster.control.getAddresses())
		for ctx, isDecided := newTestContext(t), false; !isDecided; requireSuccess(t, ctx.Err()) {
			select {
			case <-refusalDecided:
				isDecided = true
			case <-c.startLookup(c.getPartitionEntry(testPartition), nil, 0).done: // It timed out before it connected.
			}
		}
		requireSuccess(t, putTestKey(t, c))
	})
}

func TestCorrectedFenceIsNeverAFinalRefusal(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		ctx, cancel := context.WithCancel(newTestContext(t))
		defer cancel()
		cancelAfterRefusal := func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			err := invoke(ctx, method, request, response, connection, options...)
			if len(bulkmoverpb.GetRefusal(err).GetCurrentFence()) > 0 {
				cancel()
			}
			return err
		}
		c := cluster.newWarmClient(t, WithDialOptions(grpc.WithChainUnaryInterceptor(cancelAfterRefusal)))
		writer, err := c.NewFencedWriter(ctx, testPartition)
		requireSuccess(t, err)
		cluster.source.setLeader(0, handleRequests[*bulkmoverpb.BatchRequest](failWith(
			bulkmoverpb.ConvertToStatus(messagepb.NewStaleFenceRefusal(testPartition, []byte("0123456789abcdef"))))))
		requireErrorClass(t, writer.Batch(ctx, []*bulkmoverpb.Mutation{{Key: testKey}}), ErrRetryable)
	})
}

func TestWriteThatIsAlwaysStaleIsSentOnceWithoutAnID(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		for _, failure := range []error{nil, errMockUnknownOutcome} {
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t, WithRetryTimeout(10*time.Second))
			cluster.source.setHandler(handlePuts(func(_ context.Context, request any) (proto.Message, error) {
				if id := request.(*bulkmoverpb.PutRequest).WriteId; id != nil {
					return nil, newStaleRefusal(id.Position + 100_000)
				}
				return nil, failure
			}))
			if err := putTestKey(t, c); failure == nil {
				requireSuccess(t, err)
			} else {
				requireErrorClass(t, err, ErrOutcomeUnknown)
			}
			requireCallCount(t, cluster.source, "Put", 3)
		}
	})
}

func TestNewClientRefusesEndpointsOfTwoClusters(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		otherOwner := startClusterNode(t, "other", 1, respondWith(nil))
		otherControl := startClusterNode(t, "other", 0, respondWith(otherOwner.getRoute(0, 1)))
		control := startClusterNode(t, "own", 0, respondWith(nil))
		c := newTestClient(t, append(otherControl.getAddresses(), control.getAddresses()...))
		c.settings.clusterCheckTimeout = time.Minute
		err := putTestKey(t, c)
		requireErrorClass(t, err, ErrInvalid)
		if !strings.Contains(err.Error(), `"own"`) || !strings.Contains(err.Error(), `"other"`) {
			t.Errorf("error %q does not name both clusters", err)
		}
		requireCallCount(t, otherOwner, "Put", 0)
	})
}

func TestWriteAfterACreationReadsTheNewPartitionsPosition(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster, recorder := startMockCluster(t), &idRecorder{}
		c := cluster.newWarmClient(t)
		c.getPartitionEntry(testPartition).writePosition.expiresAfter.Add(int64(time.Hour))
		cluster.source.nodes[0].writePosition.Store(7)
		cluster.source.setLeader(0, recorder.wrapHandler(respondWith(nil)))
		cluster.control.setLeader(0, respondWith(nil))
		_, err := c.Admin().CreatePartition(newTestContext(t), &bulkmoverpb.CreatePartitionRequest{Name: testPartition, Group: 1})
		requireSuccess(t, err)
		requireSuccess(t, putTestKey(t, c))
		if position := recorder.ids[0].Position; position != 7 {
			t.Errorf("the write has position %d, expected 7", position)
		}
	})
}
