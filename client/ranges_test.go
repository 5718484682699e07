package client

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

var (
	testBoundary          = []byte("m")
	upperKey              = []byte("x")
	upperRangeName        = messagepb.FormatRangeName(testPartition, testBoundary)
	lowerBounds           = &bulkmoverpb.RangeBounds{EndKey: testBoundary}
	upperBounds           = &bulkmoverpb.RangeBounds{StartKey: testBoundary}
	testBoundsByName      = map[string]*bulkmoverpb.RangeBounds{testPartition: lowerBounds, upperRangeName: upperBounds}
	errMockConnectionLost = status.Error(codes.Unavailable, "mock: the connection was lost")
)

func listRequestKeys(request any) (keys [][]byte) {
	switch request := request.(type) {
	case *bulkmoverpb.MultiGetRequest:
		return request.Keys
	case *bulkmoverpb.BatchRequest:
		for _, mutation := range request.Mutations {
			keys = append(keys, mutation.Key)
		}
	default:
		if key, hasKey := getRoutingKey(request); hasKey {
			keys = append(keys, key)
		}
	}
	return keys
}

// serveRanges is a leader that has split testPartition. It calls serve for a request within the addressed range.
func serveRanges(serve func(bounds *bulkmoverpb.RangeBounds, request any) proto.Message) mockHandler {
	return func(_ context.Context, request any) (proto.Message, error) {
		name, _ := bulkmoverpb.ValidateRequest(request)
		bounds := testBoundsByName[name]
		if slices.ContainsFunc(listRequestKeys(request), func(key []byte) bool { return !bounds.ContainsKey(key) }) {
			return nil, bulkmoverpb.ConvertToStatus(messagepb.NewOutOfRangeRefusal(name, bounds.StartKey, bounds.EndKey))
		}
		return serve(bounds, request), nil
	}
}

func TestWriteKeepsItsIDAcrossSplitWithoutDirectory(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithRetryTimeout(time.Second))
		cluster.control.stopNodes()
		var first, repeated *bulkmoverpb.PutRequest
		cluster.source.setLeader(0, switchAfter(1, func(_ context.Context, request any) (proto.Message, error) {
			first = request.(*bulkmoverpb.PutRequest)
			return nil, errMockConnectionLost
		}, serveRanges(func(_ *bulkmoverpb.RangeBounds, request any) proto.Message {
			if put, isPut := request.(*bulkmoverpb.PutRequest); isPut {
				repeated = put
			}
			return nil
		})))
		requireSuccess(t, c.Put(newTestContext(t), testPartition, upperKey, nil))
		if repeated.Partition != upperRangeName || repeated.WriteId.IsFirstAttempt ||
			repeated.WriteId.Position != first.WriteId.Position || !bytes.Equal(repeated.WriteId.Nonce, first.WriteId.Nonce) {
			t.Fatalf("the first attempt is {%v}, and the last one {%v}", first, repeated)
		}
	})
}

func TestWriteFollowsMergeWithoutDirectory(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithoutRetries())
		cluster.source.setLeader(0, serveRanges(func(*bulkmoverpb.RangeBounds, any) proto.Message { return nil }))
		requireSuccess(t, c.Put(newTestContext(t), testPartition, upperKey, nil))
		cluster.control.stopNodes()
		cluster.source.setLeader(0, func(_ context.Context, request any) (proto.Message, error) {
			if name, _ := bulkmoverpb.ValidateRequest(request); name == testPartition {
				return nil, nil
			}
			return nil, bulkmoverpb.ConvertToStatus(&messagepb.RefusalError{
				Refusal: &bulkmoverpb.Refusal{Reason: bulkmoverpb.Refusal_REASON_MOVED, IsMerged: true},
			})
		})
		requireSuccess(t, c.Put(newTestContext(t), testPartition, upperKey, nil))
		if table := c.getRangeTable(testPartition); table != nil {
			t.Fatalf("the client still knows the ranges %v", table)
		}
	})
}

// A follower that relays a call looks the range up itself, and returns the directory's final refusal.
func TestRangeThatARelayDoesNotFindIsForgotten(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(0, serveRanges(func(*bulkmoverpb.RangeBounds, any) proto.Message { return nil }))
		requireSuccess(t, c.Put(newTestContext(t), testPartition, upperKey, nil))
		cluster.source.setLeader(0, func(ctx context.Context, request any) (proto.Message, error) {
			if name, _ := bulkmoverpb.ValidateRequest(request); name == testPartition {
				return nil, nil
			}
			return refuseWith(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil)(ctx, request)
		})
		requireSuccess(t, c.Put(newTestContext(t), testPartition, upperKey, nil))
	})
}

// The two parts of a split count their positions separately, so the upper one can refuse a later position of the lower one.
func TestLostAttemptHasNoPositionOfAnotherRange(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		const lowerPosition = 7
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		serve := serveRanges(func(bounds *bulkmoverpb.RangeBounds, _ any) proto.Message {
			return &bulkmoverpb.WriteResponse{WritePosition: lowerPosition, Bounds: bounds}
		})
		cluster.source.setLeader(0, serve)
		requireSuccess(t, c.Put(newTestContext(t), testPartition, []byte("a"), nil))
		cluster.source.setLeader(0, switchAfter(1, failWith(errMockConnectionLost), func(ctx context.Context, request any) (proto.Message, error) {
			if put := request.(*bulkmoverpb.PutRequest); put.Partition == upperRangeName && put.WriteId.Position == lowerPosition {
				return nil, bulkmoverpb.NewStaleWriteIDError(testPartition, put.WriteId, 0)
			}
			return serve(ctx, request)
		}))
		requireSuccess(t, c.Put(newTestContext(t), testPartition, upperKey, nil))
	})
}

// lookUpRange is a directory that assigns the lower range to the source, and the upper one to the destination.
func (m *mockCluster) lookUpRange(_ context.Context, request any) (proto.Message, error) {
	route := m.source.getRoute(0, 2)
	if request.(*bulkmoverpb.LookupRequest).Partition == upperRangeName {
		route = m.destination.getRoute(0, 3)
	}
	route.RangeCount = 2
	return route, nil
}

func TestUpperRangeServesWhileLowestIsDown(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		cluster.source.stopNodes()
		cluster.control.setLeader(0, func(ctx context.Context, request any) (proto.Message, error) {
			if method, _ := grpc.Method(ctx); method == bulkmoverpb.Directory_ListRanges_FullMethodName {
				return &bulkmoverpb.ListRangesResponse{Ranges: []*bulkmoverpb.RangeBounds{lowerBounds, upperBounds}}, nil
			}
			return cluster.lookUpRange(ctx, request)
		})
		c := newTestClient(t, cluster.control.getAddresses(), WithoutRetries())
		requireSuccess(t, c.Put(newTestContext(t), testPartition, upperKey, nil))
		requireCallCount(t, cluster.destination, "Put", 1)
	})
}

func TestRangesOfDroppedPartitionAreForgotten(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := newTestClient(t, cluster.control.getAddresses())
		c.addBoundaries(testPartition, testBoundary)
		cluster.control.setLeader(0, func(ctx context.Context, request any) (proto.Message, error) {
			if request.(*bulkmoverpb.LookupRequest).Partition == upperRangeName {
				return refuseWith(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil)(ctx, request)
			}
			return cluster.source.getRoute(0, 1), nil
		})
		requireSuccess(t, c.Put(newTestContext(t), testPartition, upperKey, nil))
		requireCallCount(t, cluster.source, "Put", 1)
	})
}

func TestMultiGetIsDividedAndKeepsItsOrder(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(0, serveRanges(func(_ *bulkmoverpb.RangeBounds, request any) proto.Message {
			response := &bulkmoverpb.MultiGetResponse{ChangeToken: []byte("token")}
			if response.IsUnchanged = len(request.(*bulkmoverpb.MultiGetRequest).ChangeToken) > 0; response.IsUnchanged {
				return response
			}
			for _, key := range listRequestKeys(request) {
				response.Results = append(response.Results, &bulkmoverpb.GetResponse{Found: true, Value: key})
			}
			return response
		}))
		keys := bytes.Fields([]byte("a x b m a"))
		results, err := c.MultiGet(newTestContext(t), testPartition, keys)
		requireSuccess(t, err)
		if !slices.EqualFunc(results, keys, func(result *bulkmoverpb.GetResponse, key []byte) bool { return bytes.Equal(result.Value, key) }) {
			t.Fatalf("the results for keys %q are %v", keys, results)
		}
	})
}

func TestScanSkipsRangeWithoutRecords(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(0, serveRanges(func(bounds *bulkmoverpb.RangeBounds, _ any) proto.Message {
			if bounds == lowerBounds {
				return &bulkmoverpb.ScanResponse{NextKey: testBoundary}
			}
			return &bulkmoverpb.ScanResponse{Records: []*bulkmoverpb.Record{{Key: upperKey}}}
		}))
		page, err := c.Scan(newTestContext(t), &bulkmoverpb.ScanRequest{Partition: testPartition, Limit: 1})
		if err != nil || len(page.Records) != 1 || len(page.NextKey) > 0 {
			t.Fatalf("the first page is {%v}, with error %v; expected the only record", page, err)
		}
	})
}

func TestFencedWriterFencesEveryRange(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		var mutex sync.Mutex
		advanceCounts := map[*bulkmoverpb.RangeBounds]byte{}
		serve := serveRanges(func(bounds *bulkmoverpb.RangeBounds, request any) proto.Message {
			mutex.Lock()
			defer mutex.Unlock()
			if _, isAdvance := request.(*bulkmoverpb.AdvanceFenceRequest); !isAdvance {
				return nil
			}
			advanceCounts[bounds]++
			return &bulkmoverpb.AdvanceFenceResponse{Fence: []byte{15: advanceCounts[bounds]}, Bounds: bounds}
		})
		requireAdvanceCounts := func(lower, upper byte) {
			t.Helper()
			mutex.Lock()
			defer mutex.Unlock()
			if advanceCounts[lowerBounds] != lower || advanceCounts[upperBounds] != upper {
				t.Fatalf("the fences were advanced %v times; expected %d and %d", advanceCounts, lower, upper)
			}
		}
		cluster.source.setLeader(0, serve)
		writer, err := c.NewFencedWriter(newTestContext(t), testPartition)
		requireSuccess(t, err)
		requireAdvanceCounts(1, 1)

		cluster.source.setLeader(0, blockUntilCancelled)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		requireErrorClass(t, writer.Batch(ctx, []*bulkmoverpb.Mutation{{Key: upperKey}}), ErrOutcomeUnknown)
		cluster.source.setLeader(0, serve)
		requireSuccess(t, writer.Batch(newTestContext(t), []*bulkmoverpb.Mutation{{Key: testKey}}))
		requireAdvanceCounts(1, 2)
	})
}
