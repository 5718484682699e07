package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

func putConcurrently(t *testing.T, c *Client) {
	var writers errgroup.Group
	for range 50 {
		writers.Go(func() error { return putTestKey(t, c) })
	}
	requireSuccess(t, writers.Wait())
}

// waitUntilDisconnected waits until c has noticed that stopped has closed its connections.
func waitUntilDisconnected(t *testing.T, c *Client, stopped *mockNode) {
	connections, err := c.getNodes([]string{stopped.address})[0].getConnections()
	requireSuccess(t, err)
	for _, connection := range connections {
		ctx := newTestContext(t)
		connection.WaitForStateChange(ctx, connectivity.Ready)
		// The stream's goroutine sees the end of the connection separately.
		for connection.multiplexer.IsOpen() {
			requireSuccess(t, ctx.Err())
			time.Sleep(time.Millisecond)
		}
	}
}

func TestConcurrentCallsShareOneLookup(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		putConcurrently(t, newTestClient(t, cluster.control.getAddresses()))
		requireCallCount(t, cluster.control, "Lookup", 1)
		requireCallCount(t, cluster.source, "Put", 50)
	})
}

func TestLeaderIsCachedAfterRedirect(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithoutRetries())
		cluster.source.setLeader(2, respondWith(nil))
		for range 5 {
			requireSuccess(t, putTestKey(t, c))
		}
		requireCallCount(t, cluster.source, "Put", 6)
	})
}

func TestDataNodeEndpointLeadsToControlGroup(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		cluster.control.setLeader(1, respondWith(cluster.source.getRoute(0, 1)))
		route := &bulkmoverpb.Route{Addresses: cluster.control.getAddresses()}
		endpoint := startMockNode(t, refuseWith(bulkmoverpb.Refusal_REASON_NOT_LEADER, route))
		requireSuccess(t, putTestKey(t, newTestClient(t, []string{endpoint.address}, WithoutRetries())))
	})
}

func TestMoveWithRouteNeedsNoLookup(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithoutRetries())
		cluster.source.setHandler(refuseWith(bulkmoverpb.Refusal_REASON_MOVED, cluster.destination.getRoute(1, 2)))
		putConcurrently(t, c)
		requireCallCount(t, cluster.control, "Lookup", 1)
	})
}

func TestRouteWithLowerEpochIsIgnored(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setHandler(refuseWith(bulkmoverpb.Refusal_REASON_MOVED, cluster.destination.getRoute(0, 3)))
		stale := refuseWith(bulkmoverpb.Refusal_REASON_MOVED, cluster.source.getRoute(0, 2))
		cluster.destination.setLeader(0, switchAfter(3, stale, respondWith(nil)))
		requireSuccess(t, putTestKey(t, c))
		requireCallCount(t, cluster.source, "Put", 1)
	})
}

func TestRecreatedPartitionIsFoundAtLowerEpoch(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		cluster.control.setLeader(0, respondWith(cluster.source.getRoute(0, 9)))
		c := cluster.newWarmClient(t, WithoutRetries())
		cluster.source.setHandler(refuseWith(bulkmoverpb.Refusal_REASON_MOVED, nil))
		cluster.control.setLeader(0, respondWith(cluster.destination.getRoute(0, 1)))
		requireSuccess(t, putTestKey(t, c))
		requireCallCount(t, cluster.destination, "Put", 1)
	})
}

func TestDroppedPartitionIsNotFound(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		for _, options := range [][]Option{nil, {WithoutRetries()}} {
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t, options...)
			cluster.source.setHandler(refuseWith(bulkmoverpb.Refusal_REASON_MOVED, nil))
			cluster.control.setLeader(0, refuseWith(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil))
			err := putTestKey(t, c)
			requireErrorClass(t, err, ErrInvalid)
			if _, isCached := c.partitions.Load(testPartition); isCached || !errors.Is(err, ErrNotFound) {
				t.Fatalf("error %v, cached %t; expected ErrNotFound and no cache entry", err, isCached)
			}
		}
	})
}

func TestWarmCacheFollowsMoveWithoutControlGroup(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.control.stopNodes()
		cluster.source.setHandler(refuseWith(bulkmoverpb.Refusal_REASON_MOVED, cluster.destination.getRoute(0, 2)))
		cluster.destination.setLeader(0,
			switchAfter(2, refuseWith(bulkmoverpb.Refusal_REASON_MOVED, nil), respondWith(nil)))
		requireSuccess(t, putTestKey(t, c))
	})
}

func TestColdCacheAsksEndpointsWithoutControlGroup(t *testing.T) {
	for name, ownerIndex := range map[string]int{"leader": 0, "follower": 1} {
		runSimulatedSubtest(t, name, func(t *testing.T) {
			cluster := startMockCluster(t)
			cluster.control.stopNodes()
			redirectLookups := func(handler mockHandler) mockHandler {
				return func(ctx context.Context, request any) (proto.Message, error) {
					if _, isLookup := request.(*bulkmoverpb.LookupRequest); isLookup {
						return refuseWith(bulkmoverpb.Refusal_REASON_NOT_LEADER, cluster.control.getRoute(0, 0))(ctx,
							request)
					}
					return handler(ctx, request)
				}
			}
			cluster.destination.setHandler(redirectLookups(refuseWith(bulkmoverpb.Refusal_REASON_MOVED, nil)))
			owner := cluster.source.nodes[ownerIndex]
			owner.setHandler(redirectLookups(*owner.handler.Load()))
			c := newTestClient(t, slices.Concat(cluster.control.getAddresses(), cluster.destination.getAddresses(),
				[]string{owner.address}))
			requireSuccess(t, putTestKey(t, c))
			requireCallCount(t, cluster.source, "Put", 1)

			cluster.source.setLeader(2, respondWith(nil))
			requireSuccess(t, putTestKey(t, c))
		})
	}
}

func TestReplacedReplicasAreLookedUpAgain(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.stopNodes()
		waitUntilDisconnected(t, c, cluster.source.nodes[0])
		cluster.destination.id = cluster.source.id
		cluster.control.setLeader(0, respondWith(cluster.destination.getRoute(0, 1)))
		requireSuccess(t, putTestKey(t, c))
	})
}

func TestUnsentWriteGoesToAnotherReplica(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithoutRetries())
		cluster.source.nodes[0].server.Stop()
		waitUntilDisconnected(t, c, cluster.source.nodes[0])
		cluster.source.setLeader(2, respondWith(nil))
		requireSuccess(t, putTestKey(t, c))
	})
}

func TestWriteSkipsNodeThatNeverCompletesHandshake(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		route := cluster.source.getRoute(0, 1)
		route.LeaderAddress = listenInMemory(t).Addr().String()
		route.Addresses = append(route.Addresses, route.LeaderAddress)
		cluster.control.setLeader(0, respondWith(route))
		requireSuccess(t, putTestKey(t, newTestClient(t, cluster.control.getAddresses(), WithoutRetries())))
		requireCallCount(t, cluster.source, "Put", 1)
	})
}

func TestStalledReadGoesToNewLeader(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(2, respondWith(&bulkmoverpb.GetResponse{Found: true}))
		cluster.source.nodes[0].setHandler(blockUntilCancelled)
		if _, found, err := c.Get(newTestContext(t), testPartition, testKey); err != nil || !found {
			t.Fatalf("Get returned found %t and error %v, expected the new leader's response", found, err)
		}
	})
}

func TestStalledWriteIsResentToTheNewOwner(t *testing.T) {
	for _, event := range []string{"election", "move"} {
		runSimulatedSubtest(t, event, func(t *testing.T) {
			cluster := startMockCluster(t)
			c := cluster.newWarmClient(t)
			recorder := &idRecorder{}
			cluster.source.setLeader(1, recorder.wrapHandler(respondWith(nil)))
			cluster.destination.setLeader(0, recorder.wrapHandler(respondWith(nil)))
			if event == "move" {
				cluster.source.setHandler(refuseWith(bulkmoverpb.Refusal_REASON_MOVED,
					cluster.destination.getRoute(0, 2)))
			}
			cluster.source.nodes[0].setHandler(recorder.wrapHandler(blockUntilCancelled))
			requireSuccess(t, putTestKey(t, c))
			recorder.requireOneWrite(t)
		})
	}
}

func TestSlowWriteAtLiveLeaderCompletes(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(0, func(ctx context.Context, request any) (proto.Message, error) {
			if _, isPut := request.(*bulkmoverpb.PutRequest); isPut {
				_ = notify.Sleep(ctx, minAbandonedWriteAge+maxStallTimeout)
			}
			return nil, nil
		})
		requireSuccess(t, putTestKey(t, c))
		requireCallCount(t, cluster.source, "Put", 1)
	})
}

func TestTimeoutStopsPreferringNode(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(1, respondWith(nil))
		cluster.source.nodes[0].setHandler(blockUntilCancelled)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if err := c.Put(ctx, testPartition, testKey, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error is %v, expected context.DeadlineExceeded", err)
		}
		requireSuccess(t, putTestKey(t, c))
	})
}

func TestUnreachableClusterNamesEndpoints(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		stopped := startMockGroup(t, 0, respondWith(nil))
		stopped.stopNodes()
		c := newTestClient(t, stopped.getAddresses(), WithUnreachableTimeout(50*time.Millisecond))
		_, statusError := c.Admin().GetStatus(newTestContext(t), &bulkmoverpb.GetStatusRequest{})
		for _, err := range []error{putTestKey(t, c), statusError} {
			requireErrorClass(t, err, ErrRetryable)
			if !strings.Contains(err.Error(),
				"cannot reach the cluster through endpoints "+strings.Join(stopped.getAddresses(), ",")) {
				t.Errorf("error %q does not name the endpoints", err)
			}
		}
	})
}
