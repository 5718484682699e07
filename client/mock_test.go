package client

import (
	"context"
	"net"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

// mockHandler answers a unary call. A nil response stands for an empty message.
type mockHandler func(ctx context.Context, request any) (proto.Message, error)

// mockNode is a gRPC server whose behavior a test can replace at any time.
type mockNode struct {
	listener net.Listener
	address  string
	server   *grpc.Server
	handler  atomic.Pointer[mockHandler]
	counts   sync.Map // method name -> *atomic.Int64
	// These are the answer to GetWritePosition, which does not reach handler.
	writePosition atomic.Uint64
	// isSplit gives that answer the bounds in testBoundsByName.
	isSplit atomic.Bool
	// isEarlierRelease makes the node lack GetWritePosition and GetSequenceNumber.
	isEarlierRelease atomic.Bool
	// isControlNode makes the node refuse every KV call, so that no search mistakes it for the owner of a partition.
	isControlNode atomic.Bool
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// isBenchmark reports whether t needs the real clock and TCP.
func isBenchmark(t testing.TB) bool {
	_, isMatch := t.(*testing.B)
	return isMatch
}

var testBudget = &resources.Budget{CallBytes: 128 << 20, ResultBytes: 128 << 20}

func startMockNode(t testing.TB, handler mockHandler) *mockNode {
	listen := listenInMemory
	if isBenchmark(t) {
		listen = listenOnLoopback
	}
	listener := listen(t)
	n := &mockNode{listener: listener, address: listener.Addr().String()}
	n.setHandler(handler)
	multiplexer := multiplex.NewServer(multiplex.Handler{Serve: n.serveMultiplexedCall}, testBudget)
	t.Cleanup(multiplexer.Close)
	n.server = grpc.NewServer(grpc.NumStreamWorkers(16), grpc.WaitForHandlers(true), grpc.UnaryInterceptor(n.serveCall))
	bulkmoverpb.RegisterKVServer(n.server, mockKVServer{multiplexer: multiplexer})
	bulkmoverpb.RegisterDirectoryServer(n.server, bulkmoverpb.UnimplementedDirectoryServer{})
	bulkmoverpb.RegisterAdminServer(n.server, bulkmoverpb.UnimplementedAdminServer{})
	go func() { _ = n.server.Serve(listener) }()
	t.Cleanup(n.server.Stop)
	return n
}

func (n *mockNode) serveCall(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, _ grpc.UnaryHandler,
) (any, error) {
	if len(metadata.ValueFromIncomingContext(ctx, DirectHeader)) == 0 {
		return nil, bulkmoverpb.NewInvalid("call has no %s header", DirectHeader)
	}
	return n.callHandler(ctx, path.Base(info.FullMethod), request)
}

type mockKVServer struct {
	bulkmoverpb.UnimplementedKVServer
	multiplexer *multiplex.Server
}

func (s mockKVServer) Multiplex(stream bulkmoverpb.KV_MultiplexServer) error {
	return s.multiplexer.Serve(stream)
}

func (n *mockNode) serveMultiplexedCall(
	ctx context.Context, method multiplex.Method, encoded []byte,
) (proto.Message, error) {
	var request proto.Message
	switch method {
	case bulkmoverpb.CallBatch_Call_METHOD_GET:
		request = &bulkmoverpb.GetRequest{}
	case bulkmoverpb.CallBatch_Call_METHOD_PUT:
		request = &bulkmoverpb.PutRequest{}
	default:
		return nil, multiplex.ErrRequiresUnary
	}
	if err := proto.Unmarshal(encoded, request); err != nil {
		return nil, err
	}
	n.getCounter("Multiplex").Add(1)
	return n.callHandler(ctx, strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request"), request)
}

func (n *mockNode) callHandler(ctx context.Context, method string, request any) (proto.Message, error) {
	n.getCounter(method).Add(1)
	if partition, _ := bulkmoverpb.ValidateRequest(request); partition != "" && n.isControlNode.Load() {
		return refuseWith(bulkmoverpb.Refusal_REASON_MOVED, nil)(ctx, request)
	}
	if n.isEarlierRelease.Load() && (method == "GetWritePosition" || method == "GetSequenceNumber") {
		return bulkmoverpb.UnimplementedKVServer{}.GetWritePosition(ctx, nil)
	}
	if method == "GetWritePosition" {
		response := &bulkmoverpb.GetWritePositionResponse{WritePosition: n.writePosition.Load()}
		if n.isSplit.Load() {
			response.Bounds = testBoundsByName[request.(*bulkmoverpb.GetWritePositionRequest).Partition]
		}
		return response, nil
	}
	if method == "GetSequenceNumber" {
		return &bulkmoverpb.GetSequenceNumberResponse{SequenceNumber: uint64(n.getCounter(method).Load())}, nil
	}
	response, err := (*n.handler.Load())(ctx, request)
	if response == nil {
		response = &bulkmoverpb.Empty{}
	}
	return response, err
}

func (n *mockNode) getCounter(method string) *atomic.Int64 {
	counter, _ := n.counts.LoadOrStore(method, &atomic.Int64{})
	return counter.(*atomic.Int64)
}

func (n *mockNode) setHandler(handler mockHandler) { n.handler.Store(&handler) }

func respondWith(response proto.Message) mockHandler {
	return func(context.Context, any) (proto.Message, error) { return response, nil }
}

func failWith(err error) mockHandler {
	return func(context.Context, any) (proto.Message, error) { return nil, err }
}

func refuseWith(reason bulkmoverpb.Refusal_Reason, route *bulkmoverpb.Route) mockHandler {
	return failWith(bulkmoverpb.NewRefusal(reason, route, "mock refusal: %v", reason))
}

func blockUntilCancelled(ctx context.Context, _ any) (proto.Message, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// switchAfter uses first for callCount calls, and then second.
func switchAfter(callCount int64, first, second mockHandler) mockHandler {
	var counter atomic.Int64
	return func(ctx context.Context, request any) (proto.Message, error) {
		if counter.Add(1) <= callCount {
			return first(ctx, request)
		}
		return second(ctx, request)
	}
}

// mockGroup is three mock nodes.
type mockGroup struct {
	id    uint64
	nodes []*mockNode
}

// startMockGroup starts a group whose first node leads and answers with handler.
func startMockGroup(t testing.TB, id uint64, handler mockHandler) *mockGroup {
	g := &mockGroup{id: id}
	for range 3 {
		g.nodes = append(g.nodes, startMockNode(t, handler))
	}
	for _, member := range g.nodes {
		member.isControlNode.Store(id == controlGroupID)
	}
	g.setLeader(0, handler)
	return g
}

func (g *mockGroup) getAddresses() (addresses []string) {
	for _, member := range g.nodes {
		addresses = append(addresses, member.address)
	}
	return addresses
}

func (g *mockGroup) getRoute(leaderIndex int, epoch uint64) *bulkmoverpb.Route {
	return &bulkmoverpb.Route{
		Group: g.id, Addresses: g.getAddresses(), LeaderAddress: g.nodes[leaderIndex].address, Epoch: epoch,
	}
}

func (g *mockGroup) setLeader(leaderIndex int, handler mockHandler) {
	g.setHandler(refuseWith(bulkmoverpb.Refusal_REASON_NOT_LEADER, g.getRoute(leaderIndex, 0)))
	g.nodes[leaderIndex].setHandler(handler)
}

func (g *mockGroup) setHandler(handler mockHandler) {
	for _, member := range g.nodes {
		member.setHandler(handler)
	}
}

func (g *mockGroup) stopNodes() {
	for _, member := range g.nodes {
		member.server.Stop()
		_ = member.listener.Close() // Stop closes it only if Serve has begun.
	}
}

func (g *mockGroup) countCalls(method string) (count int64) {
	for _, member := range g.nodes {
		count += member.getCounter(method).Load()
	}
	return count
}

// mockCluster has a directory that assigns every partition to source.
type mockCluster struct {
	control, source, destination *mockGroup
}

func startMockCluster(t testing.TB) *mockCluster {
	source := startMockGroup(t, 1, respondWith(nil))
	return &mockCluster{
		control:     startMockGroup(t, 0, respondWith(source.getRoute(0, 1))),
		source:      source,
		destination: startMockGroup(t, 2, respondWith(nil)),
	}
}

func newTestClient(t testing.TB, endpoints []string, options ...Option) *Client {
	if !isBenchmark(t) {
		options = append([]Option{WithDialOptions(grpc.WithContextDialer(dialInMemory),
			grpc.WithChainUnaryInterceptor(delayCall))}, options...)
	}
	c, err := New(endpoints, options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// newWarmClient returns a client that has cached the test partition's route, and opened its
// stream to the source's leader, with Delete calls.
func (m *mockCluster) newWarmClient(t testing.TB, options ...Option) *Client {
	c := newTestClient(t, m.control.getAddresses(), options...)
	ctx, leader := newTestContext(t), c.getNode(m.source.nodes[0].address)
	connections, err := leader.getConnections()
	requireSuccess(t, err)
	for !connections[0].multiplexer.IsOpen() {
		requireSuccess(t, c.Delete(ctx, testPartition, testKey))
	}
	return c
}

const testPartition = "users"

var testKey = []byte("key")

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func putTestKey(t testing.TB, c *Client) error {
	return c.Put(newTestContext(t), testPartition, testKey, nil)
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCallCount(t testing.TB, g *mockGroup, method string, expected int64) {
	t.Helper()
	if actual := g.countCalls(method); actual != expected {
		t.Fatalf("group %d received %d %s calls, expected %d", g.id, actual, method, expected)
	}
}
