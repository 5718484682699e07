package client

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

// startClusterNode starts a group of one mock node, behind the checks that a real node of clusterID applies.
func startClusterNode(t *testing.T, clusterID string, groupID uint64, handler mockHandler) *mockGroup {
	listener := listenInMemory(t)
	n := &mockNode{listener: listener, address: listener.Addr().String()}
	n.setHandler(handler)
	multiplexer := multiplex.NewServer(multiplex.Handler{Serve: n.serveMultiplexedCall}, testBudget)
	t.Cleanup(multiplexer.Close)
	n.server = transport.NewServer(transport.Config{ClusterID: clusterID}, grpc.WaitForHandlers(true),
		grpc.UnaryInterceptor(n.serveCall))
	bulkmoverpb.RegisterKVServer(n.server, mockKVServer{multiplexer: multiplexer})
	bulkmoverpb.RegisterDirectoryServer(n.server, bulkmoverpb.UnimplementedDirectoryServer{})
	go func() { _ = n.server.Serve(listener) }()
	t.Cleanup(n.server.Stop)
	return &mockGroup{id: groupID, nodes: []*mockNode{n}}
}

func TestClientKeepsTheClusterOfItsFirstAnswer(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		owner, otherOwner :=
			startClusterNode(t, "öwn", 1, respondWith(nil)), startClusterNode(t, "other", 1, respondWith(nil))
		control := startClusterNode(t, "öwn", 0, respondWith(otherOwner.getRoute(0, 1)))
		c := newTestClient(t, control.getAddresses(), WithoutRetries())
		// The first write is unary and tries to open the stream, which the later ones would use.
		for range 20 {
			err := putTestKey(t, c)
			requireErrorClass(t, err, ErrRetryable)
			if !strings.Contains(err.Error(), `for cluster "öwn"; this node is in cluster "other"`) {
				t.Fatalf("error %q does not name both clusters", err)
			}
			time.Sleep(5 * time.Millisecond)
		}

		control.setHandler(respondWith(owner.getRoute(0, 2)))
		for owner.countCalls("Multiplex") == 0 {
			putUntilSuccess(t, c)
		}
		requireCallCount(t, otherOwner, "Put", 0)
	})
}

func TestConfiguredClusterSkipsAnEndpointOfAnother(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		owner, otherOwner :=
			startClusterNode(t, "own", 1, respondWith(nil)), startClusterNode(t, "other", 1, respondWith(nil))
		control := startClusterNode(t, "own", 0, respondWith(owner.getRoute(0, 1)))
		otherControl := startClusterNode(t, "other", 0, respondWith(otherOwner.getRoute(0, 1)))
		c := newTestClient(t, append(otherControl.getAddresses(), control.getAddresses()...), WithClusterID("own"))
		requireSuccess(t, putTestKey(t, c))
		requireCallCount(t, owner, "Put", 1)
		requireCallCount(t, otherControl, "Lookup", 0)
	})
}

func TestWrongClusterIDIsReportedAsTheCause(t *testing.T) {
	const timeout, expectedText = 7 * time.Second, `is in cluster "own", not in cluster "typo"`
	for _, isEndpointDown := range []bool{false, true} {
		runSimulated(t, func(t *testing.T) {
			first, second := startClusterNode(t, "own", 0, respondWith(nil)), startClusterNode(t, "own", 0, respondWith(nil))
			if isEndpointDown {
				second.nodes[0].server.Stop()
			}
			c := newTestClient(t, append(first.getAddresses(), second.getAddresses()...), WithClusterID("typo"), WithUnreachableTimeout(timeout))
			startedAt := time.Now()
			_, statusError := c.Admin().GetStatus(context.Background(), &bulkmoverpb.GetStatusRequest{})
			for _, err := range []error{statusError, c.Put(context.Background(), "p", []byte("key"), nil)} {
				if requireErrorClass(t, err, ErrRetryable); !strings.Contains(err.Error(), expectedText) || strings.Contains(err.Error(), "control group") {
					t.Errorf("error is %q; expected %q as the only cause", err, expectedText)
				}
			}
			// The endpoint that is down could be in the named cluster.
			if elapsed := time.Since(startedAt); isEndpointDown && elapsed < timeout || !isEndpointDown && elapsed > 100*time.Millisecond {
				t.Errorf("the calls took %v with isEndpointDown=%t", elapsed, isEndpointDown)
			}
		})
	}
}

// nonLoopbackConnection is a connection in memory that reports an address of a documentation network as its peer.
type nonLoopbackConnection struct{ net.Conn }

func (nonLoopbackConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestPlaintextClientBeyondLoopbackNeedsAClusterID(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		owner := startClusterNode(t, "other", 1, respondWith(nil))
		control := startClusterNode(t, "other", 0, respondWith(owner.getRoute(0, 1)))
		dialer := WithDialOptions(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dialInMemory(ctx, address)
			return nonLoopbackConnection{connection}, err
		}))
		err := putTestKey(t, newTestClient(t, control.getAddresses(), dialer))
		requireErrorClass(t, err, ErrInvalid)
		if !strings.Contains(err.Error(), `in cluster "other". Set --cluster-id`) {
			t.Fatalf("error %q names neither the cluster nor the flag", err)
		}
		requireCallCount(t, control, "Lookup", 0)
		requireSuccess(t, putTestKey(t, newTestClient(t, control.getAddresses(), dialer, WithClusterID("other"))))
	})
}
