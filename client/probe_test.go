package client

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// newKeepaliveFreeContext returns a context that ends before the keepalive can close a stalled connection.
func newKeepaliveFreeContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func respondSlowly(ctx context.Context, _ any) (proto.Message, error) {
	return nil, notify.Sleep(ctx, 3*maxStallTimeout)
}

func TestSlowCallCompletesAtLeaderWithTwoAddresses(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		control := startMockGroup(t, 0, handleRequests[*bulkmoverpb.GetStatusRequest](respondSlowly))
		aliases := strings.Split(strings.ReplaceAll(strings.Join(control.getAddresses(), ","), "127.0.0.1", "localhost"), ",")
		_, err := newTestClient(t, aliases).Admin().GetStatus(newTestContext(t), &bulkmoverpb.GetStatusRequest{})
		requireSuccess(t, err)
	})
}

func TestSlowCallCompletesWhileTwoFollowersServe(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setLeader(1, handlePuts(respondSlowly))
		cluster.source.nodes[2].setHandler(handlePuts(respondSlowly))
		requireSuccess(t, putTestKey(t, c))
	})
}

func TestCallLeavesTheOnlyConnectionOnceItStalls(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		marker := []byte("stall-this-connection")
		var hasStalled atomic.Bool
		c := startMockCluster(t).newWarmClient(t, WithConnections(1), WithoutRelays(),
			withOneStalledConnection(marker, &hasStalled))
		ctx := newKeepaliveFreeContext(t)
		for range 20 {
			requireSuccess(t, c.Put(ctx, testPartition, marker, nil))
		}
		if !hasStalled.Load() {
			t.Fatal("no connection stalled")
		}
	})
}

// slowReader returns at most 2 KiB per millisecond.
type slowReader struct{ net.Conn }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return r.Conn.Read(buffer[:min(len(buffer), 2<<10)])
}

func TestSlowLinkDoesNotRestartALargeResponse(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t, WithDialOptions(grpc.WithContextDialer(
			func(ctx context.Context, address string) (net.Conn, error) {
				socket, err := dialInMemory(ctx, address)
				return slowReader{socket}, err
			})))
		page := &bulkmoverpb.ScanResponse{Records: []*bulkmoverpb.Record{{Key: testKey, Value: make([]byte, 2<<20)}}}
		cluster.source.setLeader(0, handleRequests[*bulkmoverpb.ScanRequest](respondWith(page)))
		_, err := c.Scan(newTestContext(t), &bulkmoverpb.ScanRequest{Partition: testPartition})
		requireSuccess(t, err)
		// A starved mock node can really be silent. Only the fifth attempt would outlast the transfer by its age alone.
		if count := cluster.source.countCalls("Scan"); count > 3 {
			t.Errorf("the response was requested %d times", count)
		}
	})
}

// The first follower that relays the Scan loses its own path to the leader.
func TestCallLeavesARelayThatHasLostTheLeader(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		var failedRelay atomic.Value
		forwardCalls := func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if headers, _ := metadata.FromOutgoingContext(ctx); len(headers[DirectHeader]) > 0 ||
				!strings.HasPrefix(method, "/bulkmover.") {
				return invoke(ctx, method, request, response, connection, options...)
			}
			if method == bulkmoverpb.KV_Scan_FullMethodName {
				failedRelay.CompareAndSwap(nil, connection.Target())
			}
			if failedRelay.Load() == connection.Target() {
				<-ctx.Done()
			}
			return status.FromContextError(ctx.Err()).Err()
		}
		c := newTestClient(t, cluster.control.getAddresses(), WithDialOptions(grpc.WithChainUnaryInterceptor(forwardCalls)),
			withDialFilter(func(address string) bool { return address != cluster.source.nodes[0].address }))
		_, err := c.Scan(newKeepaliveFreeContext(t), &bulkmoverpb.ScanRequest{Partition: testPartition})
		requireSuccess(t, err)
	})
}

// The first node redirects the read, and becomes the leader while the second one holds it.
func TestAbandonedReadIsRepeatedEvenWithoutRetries(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		c.settings.disableRetries = true
		connections, err := c.getNode(cluster.source.nodes[1].address).getConnections()
		requireSuccess(t, err)
		waitForHandshake(t.Context(), connections[0], time.Minute)
		cluster.source.nodes[1].setHandler(blockUntilCancelled)
		cluster.source.nodes[0].setHandler(switchAfter(1,
			refuseWith(bulkmoverpb.Refusal_REASON_NOT_LEADER, cluster.source.getRoute(1, 0)), respondWith(nil)))
		_, _, err = c.Get(newTestContext(t), testPartition, testKey)
		requireSuccess(t, err)
	})
}
