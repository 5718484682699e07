package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
)

var errMockUnknownOutcome = status.Error(codes.Unavailable, "leadership was lost")

// requireErrorClass checks that err matches expected and neither of the other classes.
func requireErrorClass(t *testing.T, err, expected error) {
	t.Helper()
	for _, class := range []error{ErrRetryable, ErrInvalid, ErrOutcomeUnknown} {
		if errors.Is(err, class) != errors.Is(expected, class) {
			t.Fatalf("errors.Is(%v, %q) is %t; expected class %q", err, class, errors.Is(err, class), expected)
		}
	}
}

func TestRefusalsAreRetriedUnlessDisabled(t *testing.T) {
	for _, reason := range []bulkmoverpb.Refusal_Reason{
		bulkmoverpb.Refusal_REASON_NOT_LEADER, bulkmoverpb.Refusal_REASON_CUTOVER, bulkmoverpb.Refusal_REASON_MOVED,
		bulkmoverpb.Refusal_REASON_OVERLOADED, bulkmoverpb.Refusal_REASON_UNAVAILABLE,
	} {
		runSimulatedSubtest(t, reason.String(), func(t *testing.T) {
			cluster := startMockCluster(t)
			retrying, nonRetrying := cluster.newWarmClient(t), cluster.newWarmClient(t, WithoutRetries())
			cluster.source.setHandler(switchAfter(8, refuseWith(reason, nil), respondWith(nil)))
			err := putTestKey(t, nonRetrying)
			requireErrorClass(t, err, ErrRetryable)
			if actual := bulkmoverpb.GetRefusal(err).GetReason(); actual != reason {
				t.Fatalf("refusal reason is %v, expected %v", actual, reason)
			}
			requireSuccess(t, putTestKey(t, retrying))
			requireCallCount(t, cluster.source, "Put", 9)
		})
	}
}

func TestWriteWithUnknownOutcomeIsResentWithItsID(t *testing.T) {
	for _, test := range []struct {
		isConnectionLost bool
		valueBytes       int
		multiplexedCount int64
	}{{false, 0, 1}, {true, 0, 1}, {false, multiplex.MaxPayloadBytes, 0}, {true, multiplex.MaxPayloadBytes, 0}} {
		runSimulatedSubtest(t, fmt.Sprintf("%+v", test), func(t *testing.T) {
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t)
			recorder := &idRecorder{}
			cluster.source.setHandler(recorder.wrapHandler(respondWith(nil)))
			leader := cluster.source.nodes[0]
			leader.setHandler(recorder.wrapHandler(func(ctx context.Context, request any) (proto.Message, error) {
				if test.isConnectionLost {
					go leader.server.Stop()
					return blockUntilCancelled(ctx, request)
				}
				return nil, errMockUnknownOutcome
			}))
			requireSuccess(t, c.Put(newTestContext(t), testPartition, testKey, make([]byte, test.valueBytes)))
			recorder.requireOneWrite(t)
			requireCallCount(t, cluster.source, "Put", 2)
			requireCallCount(t, cluster.source, "Multiplex", test.multiplexedCount)
		})
	}
}

func TestRedirectDoesNotHideLeaderRefusal(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithRetryTimeout(30*time.Millisecond))
		cluster.source.setLeader(0, refuseWith(bulkmoverpb.Refusal_REASON_UNAVAILABLE, nil))
		err := putTestKey(t, c)
		requireErrorClass(t, err, ErrRetryable)
		if actual := bulkmoverpb.GetRefusal(err).GetReason(); actual != bulkmoverpb.Refusal_REASON_UNAVAILABLE {
			t.Fatalf("error %q has reason %v, expected the leader's REASON_UNAVAILABLE", err, actual)
		}
	})
}

func TestReadIsRepeatedAfterFailure(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(0, switchAfter(2, failWith(errMockUnknownOutcome), respondWith(nil)))
		_, _, err := c.Get(newTestContext(t), testPartition, testKey)
		requireSuccess(t, err)
	})
}

func TestContextEndDuringBackoffIsRetryable(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		routed := call{client: newTestClient(t, []string{listenInMemory(t).Addr().String()}), kind: kindWrite}
		routed.recordAttempt(t.Context(), newUnsentOutcome("mock refusal"))
		err := routed.buildError(routed.waitForNextRound(ctx))
		requireErrorClass(t, err, ErrRetryable)
		if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "mock refusal") {
			t.Fatalf("error is %v, expected context.Canceled and the refusal", err)
		}
	})
}

func TestEndedContextSendsNothing(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		for _, c := range []*Client{cluster.newWarmClient(t), newTestClient(t, cluster.control.getAddresses())} {
			requireErrorClass(t, c.Put(ctx, testPartition, testKey, nil), ErrRetryable)
		}
		requireCallCount(t, cluster.source, "Put", 0)
	})
}

func TestRetryTimeoutEndsRetries(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithRetryTimeout(30*time.Millisecond))
		cluster.source.setLeader(0, refuseWith(bulkmoverpb.Refusal_REASON_OVERLOADED, nil))
		requireErrorClass(t, putTestKey(t, c), ErrRetryable)
	})
}

func TestBackoffStaysShortDuringCutover(t *testing.T) {
	backoff := computeBackoff(0, 0)
	if backoff != 2*time.Millisecond {
		t.Fatalf("first backoff is %v, expected 2ms", backoff)
	}
	for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed += backoff {
		if backoff = computeBackoff(backoff, elapsed); backoff > 25*time.Millisecond {
			t.Fatalf("backoff after %v is %v, expected at most 25ms", elapsed, backoff)
		}
	}
}

func TestBackoffGrowsOnlyForOldCallsAmongMany(t *testing.T) {
	for _, test := range []struct {
		callCount         int64
		elapsed, expected time.Duration
	}{
		{callCount: 100, elapsed: time.Minute, expected: 10 * time.Millisecond},
		{callCount: 50_000, elapsed: 40 * time.Millisecond, expected: 10 * time.Millisecond},
		{callCount: 50_000, elapsed: 2 * time.Second, expected: 500 * time.Millisecond},
		{callCount: 50_000, elapsed: time.Minute, expected: time.Second},
	} {
		if backoff := computeCrowdedBackoff(test.callCount, test.elapsed); backoff != test.expected {
			t.Errorf("among %d calls, the backoff after %v is %v; expected %v", test.callCount, test.elapsed, backoff, test.expected)
		}
	}
}

func TestInvokeReturnsServerStatusUnchanged(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithoutRetries())
		for _, expected := range []error{
			bulkmoverpb.NewInvalid("mock conflict"),
			bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_CUTOVER, cluster.source.getRoute(0, 1), "mock cutover"),
			errMockUnknownOutcome,
		} {
			cluster.source.setHandler(failWith(expected))
			if actual := status.Convert(putTestKey(t, c)).Proto(); !proto.Equal(actual, status.Convert(expected).Proto()) {
				t.Errorf("status is %v, expected %v", actual, expected)
			}
		}
	})
}

func TestLimitsAreCheckedBeforeSending(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c, ctx := newTestClient(t, cluster.control.getAddresses()), newTestContext(t)
		largest := &bulkmoverpb.Mutation{Key: testKey, Value: make([]byte, bulkmoverpb.MaxValueBytes)}
		_, multiGetError := c.MultiGet(ctx, testPartition, [][]byte{testKey, nil})
		_, createError := c.Admin().CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: "\xff", Group: 1})
		for _, err := range []error{
			c.Put(ctx, "", testKey, nil),
			c.Put(ctx, strings.Repeat("p", bulkmoverpb.MaxPartitionNameBytes+1), testKey, nil),
			c.Put(ctx, testPartition, testKey, make([]byte, bulkmoverpb.MaxValueBytes+1)),
			c.Delete(ctx, testPartition, make([]byte, bulkmoverpb.MaxKeyBytes+1)),
			c.Batch(ctx, testPartition, nil),
			c.Batch(ctx, testPartition, []*bulkmoverpb.Mutation{largest, largest}),
			multiGetError, createError,
		} {
			requireErrorClass(t, err, ErrInvalid)
		}
		requireCallCount(t, cluster.control, "Lookup", 0)
		requireCallCount(t, cluster.control, "CreatePartition", 0)
	})
}

func TestNewRejectsInvalidConfiguration(t *testing.T) {
	for _, endpoints := range [][]string{nil, {""}, {"localhost"}, {"localhost:"}} {
		if _, err := New(endpoints); err == nil {
			t.Errorf("New(%q) succeeded", endpoints)
		}
	}
	if _, err := New([]string{"localhost:1"}, WithConnections(0)); err == nil {
		t.Error("New succeeded with 0 connections per node")
	}
}

func TestClosedClientRefusesCalls(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		c := startMockCluster(t).newWarmClient(t)
		c.Close()
		requireErrorClass(t, putTestKey(t, c), ErrInvalid)
	})
}

func TestEveryMethodHasKind(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		for service, methods := range startMockNode(t, nil).server.GetServiceInfo() {
			for _, method := range methods.Methods {
				if _, ok := methodKinds["/"+service+"/"+method.Name]; !ok && !method.IsClientStream {
					t.Errorf("methodKinds lacks %s/%s", service, method.Name)
				}
			}
		}
	})
}

func TestStartMoveIsRepeatedWithOneRequestID(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		control := startMockGroup(t, 0, respondWith(nil))
		requestIDs := make(chan string, 2)
		handler := switchAfter(1, failWith(errMockUnknownOutcome), respondWith(&bulkmoverpb.Move{Id: 7}))
		control.setHandler(func(ctx context.Context, request any) (proto.Message, error) {
			start, ok := request.(*bulkmoverpb.StartMoveRequest)
			if !ok {
				return nil, errMockUnknownOutcome
			}
			requestIDs <- start.RequestId
			return handler(ctx, request)
		})
		request := &bulkmoverpb.StartMoveRequest{Partition: testPartition, DestinationGroup: 2}
		_, err := newTestClient(t, control.getAddresses()).Admin().StartMove(newTestContext(t), request)
		requireSuccess(t, err)
		if first, second := <-requestIDs, <-requestIDs; first == "" || first != second || request.RequestId != "" {
			t.Fatalf("request IDs are %q and %q, and the caller's is %q; expected two equal IDs and an unchanged request",
				first, second, request.RequestId)
		}
	})
}

func TestGroupChangesGetRequestID(t *testing.T) {
	for _, request := range []any{
		&bulkmoverpb.ReplaceNodeRequest{}, &bulkmoverpb.RemoveNodeRequest{}, (*bulkmoverpb.TransferLeaderRequest)(nil),
	} {
		if addRequestID(request).(interface{ GetRequestId() string }).GetRequestId() == "" {
			t.Errorf("a %T has no request ID", request)
		}
	}
}

func TestDropIsRepeatedWithTheSameSequenceNumber(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		control := startMockGroup(t, 0, respondWith(nil))
		numbers := make(chan uint64, 2)
		handler := switchAfter(1, failWith(errMockUnknownOutcome), respondWith(nil))
		control.setHandler(func(ctx context.Context, request any) (proto.Message, error) {
			numbers <- request.(sequencedRequest).GetSequenceNumber()
			return handler(ctx, request)
		})
		admin := newTestClient(t, control.getAddresses()).Admin()
		_, err := admin.DropPartition(newTestContext(t), &bulkmoverpb.PartitionRequest{Name: testPartition})
		requireSuccess(t, err)
		if first, second := <-numbers, <-numbers; first == 0 || first != second {
			t.Errorf("the sequence numbers are %d and %d; expected one nonzero number", first, second)
		}
	})
}

func TestRefusalAfterUnknownOutcomeStaysUnknown(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		control := startMockGroup(t, 0, respondWith(nil))
		control.setHandler(switchAfter(1, failWith(errMockUnknownOutcome),
			refuseWith(bulkmoverpb.Refusal_REASON_UNAVAILABLE, nil)))
		_, err := newTestClient(t, control.getAddresses(), WithoutRetries()).Admin().CancelMove(newTestContext(t),
			&bulkmoverpb.MoveRequest{Id: 7})
		requireErrorClass(t, err, ErrOutcomeUnknown)
		if refusal := bulkmoverpb.GetRefusal(err); refusal != nil {
			t.Fatalf("error has refusal %v, expected none", refusal)
		}
	})
}

func TestWaitForMoveReportsUntilEnd(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		expected := []bulkmoverpb.MoveState{
			bulkmoverpb.MoveState_MOVE_STATE_COPYING, bulkmoverpb.MoveState_MOVE_STATE_ABORTED,
		}
		respondWithState := func(state bulkmoverpb.MoveState) mockHandler {
			return respondWith(&bulkmoverpb.Move{Progress: &bulkmoverpb.MoveProgress{State: state}})
		}
		control := startMockGroup(t, 0, switchAfter(1, respondWithState(expected[0]), respondWithState(expected[1])))
		var states []bulkmoverpb.MoveState
		move, err := newTestClient(t, control.getAddresses()).WaitForMove(newTestContext(t), 7,
			func(move *bulkmoverpb.Move) {
				states = append(states, move.Progress.State)
			})
		if err != nil || !HasEnded(move) || !slices.Equal(states, expected) {
			t.Fatalf("WaitForMove reported %v and returned %v, %v; expected %v", states, move, err, expected)
		}
	})
}

func TestScanAllJoinsPagesUpToLimit(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(0, func(_ context.Context, request any) (proto.Message, error) {
			scan, _ := request.(*bulkmoverpb.ScanRequest)
			page := &bulkmoverpb.ScanResponse{}
			for _, key := range []string{"a", "b", "c", "d", "e"} {
				if count := len(page.Records); count == 2 || count > 0 && count == int(scan.GetLimit()) {
					page.NextKey = []byte(key)
					break
				}
				if key >= string(scan.GetStartKey()) {
					page.Records = append(page.Records, &bulkmoverpb.Record{Key: []byte(key)})
				}
			}
			return page, nil
		})
		for limit, expected := range map[uint32]string{0: "abcde", 2: "ab", 3: "abc", 9: "abcde"} {
			keys := ""
			for record, err := range c.ScanAll(newTestContext(t),
				&bulkmoverpb.ScanRequest{Partition: testPartition, Limit: limit}) {
				requireSuccess(t, err)
				keys += string(record.Key)
			}
			if keys != expected {
				t.Errorf("limit %d gave keys %q, expected %q", limit, keys, expected)
			}
		}
	})
}

// BenchmarkGet measures the client together with a mock server in the same process.
func BenchmarkGet(b *testing.B) {
	for _, connectionCount := range []int{1, defaultConnectionCount} {
		b.Run(fmt.Sprintf("connections=%d", connectionCount), func(b *testing.B) {
			c := startMockCluster(b).newWarmClient(b, WithConnections(connectionCount))
			b.SetParallelism(16)
			b.ReportAllocs()
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if _, _, err := c.Get(context.Background(), testPartition, testKey); err != nil {
						b.Error(err)
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
		})
	}
}

func TestInterceptorFromDialOptionsSeesOnlyUnaryCalls(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		var putCount atomic.Int64
		countPuts := func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if method == bulkmoverpb.KV_Put_FullMethodName {
				putCount.Add(1)
			}
			return invoke(ctx, method, request, response, connection, options...)
		}
		c := startMockCluster(t).newWarmClient(t, WithDialOptions(grpc.WithChainUnaryInterceptor(countPuts)))
		for expectedCount, valueBytes := range []int{0, multiplex.MaxPayloadBytes} {
			requireSuccess(t, c.Put(newTestContext(t), testPartition, testKey, make([]byte, valueBytes)))
			if count := putCount.Load(); count != int64(expectedCount) {
				t.Errorf("the interceptor saw %d calls after a Put of %d bytes, expected %d",
					count, valueBytes, expectedCount)
			}
		}
	})
}
