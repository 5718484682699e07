package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/sharedport"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

const testConnectionCount, testPendingCount, testStreamCount = 4, 3, 2

// echoKVServer also answers each message of a Multiplex stream with an empty one.
type echoKVServer struct{ *blockingKVServer }

func (echoKVServer) Multiplex(stream bulkmoverpb.KV_MultiplexServer) error {
	for {
		if _, err := stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.Send(&bulkmoverpb.ResultBatch{}); err != nil {
			return err
		}
	}
}

func (echoKVServer) Batch(context.Context, *bulkmoverpb.BatchRequest) (*bulkmoverpb.WriteResponse, error) {
	return &bulkmoverpb.WriteResponse{}, nil
}

type removalServer struct {
	clustergrpc.UnimplementedPeerServer
}

func (removalServer) RemoveMember(context.Context, *bulkmoverpb.RemoveNodeRequest) (*bulkmoverpb.Empty, error) {
	return &bulkmoverpb.Empty{}, nil
}

// splitServer is a client server and a peer server on one port, as a node has them.
type splitServer struct {
	t           *testing.T
	address     clusterpb.PeerAddress
	connections *ConnectionLimiter
	calls       *CallLimiter
}

func startSplitServer(t *testing.T) *splitServer {
	budget := &resources.Budget{
		RequestBytes: testLimitBytes, ResponseBytes: testLimitBytes, StreamCount: testStreamCount,
		ClientConnectionCount: testConnectionCount, PendingConnectionCount: testPendingCount,
	}
	listener, config := listenOnLoopback(t), testConfig
	config.Address = newTestAddress(listener.Addr().String())
	clients, peers := NewClientServer(config), NewServer(config)
	s := &splitServer{
		t, config.Address, NewConnectionLimiter(budget, slog.New(slog.DiscardHandler)), NewCallLimiter(clients, budget),
	}
	bulkmoverpb.RegisterKVServer(s.calls, echoKVServer{&blockingKVServer{}})
	clustergrpc.RegisterPeerServer(peers, removalServer{})
	clientListener, peerListener, _ := sharedport.SplitListener(s.connections.WrapListener(listener))
	go func() { _ = clients.Serve(clientListener) }()
	go func() { _ = peers.Serve(peerListener) }()
	t.Cleanup(clients.Stop)
	t.Cleanup(peers.Stop)
	return s
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s *splitServer) connectClient() *grpc.ClientConn {
	connection, err := grpc.NewClient(s.address.GetHostPort(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	requireSuccess(s.t, err)
	s.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (s *splitServer) putEmptyValue(connection *grpc.ClientConn) error {
	_, err := bulkmoverpb.NewKVClient(connection).Put(s.t.Context(), &bulkmoverpb.PutRequest{})
	return err
}

// startUnreceivedGet returns nil once the node has begun a large response, which nobody receives.
func (s *splitServer) startUnreceivedGet(connection *grpc.ClientConn) error {
	stream, err := connection.NewStream(s.t.Context(), &grpc.StreamDesc{}, bulkmoverpb.KV_Get_FullMethodName)
	requireSuccess(s.t, err)
	requireSuccess(s.t, stream.SendMsg(&bulkmoverpb.GetRequest{}))
	if header, _ := stream.Header(); header == nil {
		return stream.RecvMsg(&bulkmoverpb.GetResponse{})
	}
	return nil
}

func TestClientsCannotTakeTheDescriptorsOfPeers(t *testing.T) {
	s := startSplitServer(t)
	var admitted []*grpc.ClientConn
	for index := range testConnectionCount {
		admitted = append(admitted, s.connectClient())
		requireSuccess(t, s.putEmptyValue(admitted[index]))
	}
	excess := s.connectClient()
	err := s.putEmptyValue(excess)
	if requireReason(t, err, bulkmoverpb.Refusal_REASON_OVERLOADED); !strings.Contains(err.Error(),
		"4 client connections") {
		t.Errorf("the refusal %q does not name the limit", err)
	}
	// The server has no Admin service, so this status shows that the call was let through.
	_, err = bulkmoverpb.NewAdminClient(excess).GetStatus(t.Context(), &bulkmoverpb.GetStatusRequest{})
	if status.Code(err) != codes.Unimplemented {
		t.Errorf("an operator's call past the limit has error %v", err)
	}
	requireSuccess(t, excess.Close())

	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	var idle []net.Conn
	for range 10 * testPendingCount {
		socket, err := dial(t.Context(), s.address.GetHostPort())
		requireSuccess(t, err)
		defer socket.Close()
		idle = append(idle, socket)
	}
	for _, socket := range idle[:len(idle)-testPendingCount] {
		requireSuccess(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("an idle connection past the limit has error %v; expected EOF", err)
		}
	}
	peerConfig := testConfig
	peerConfig.Dial = sharedport.AddPeerMarker(dial)
	for range 2 * testConnectionCount {
		connection, err := newTestPool(t, peerConfig).Get(s.address, ClassControl)
		requireSuccess(t, err)
		_, err = clustergrpc.NewPeerClient(connection).RemoveMember(t.Context(), &bulkmoverpb.RemoveNodeRequest{})
		requireSuccess(t, err)
	}
	for _, connection := range admitted {
		requireSuccess(t, s.putEmptyValue(connection))
	}

	requireSuccess(t, admitted[0].Close())
	for startedAt := time.Now(); s.connections.GetClientCount() == testConnectionCount; time.Sleep(time.Millisecond) {
		if time.Since(startedAt) > time.Minute {
			t.Fatal("the closed connection still counts")
		}
	}
	requireSuccess(t, s.putEmptyValue(s.connectClient()))
}

func TestOneConnectionHoldsAtMostHalfOfTheResponses(t *testing.T) {
	s := startSplitServer(t)
	slow := s.connectClient()
	for range admittedCallCount / 2 {
		requireSuccess(t, s.startUnreceivedGet(slow))
	}
	requireReason(t, s.startUnreceivedGet(slow), bulkmoverpb.Refusal_REASON_OVERLOADED)
	_, err := bulkmoverpb.NewKVClient(s.connectClient()).Get(t.Context(), &bulkmoverpb.GetRequest{})
	requireSuccess(t, err)
}

func TestStalledConnectionsAreClosedWhenOthersNeedTheirMemory(t *testing.T) {
	s := startSplitServer(t)
	healthy := s.connectClient()
	requireSuccess(t, s.putEmptyValue(healthy))
	for range testConnectionCount - 1 {
		slow := s.connectClient()
		for s.startUnreceivedGet(slow) == nil {
			continue
		}
	}
	requireReason(t, s.startUnreceivedGet(healthy), bulkmoverpb.Refusal_REASON_OVERLOADED)
	// The checks are at simulated times, after that of the refusal.
	now := time.Now().Add(time.Hour)
	s.connections.mutex.Lock()
	if s.connections.stallsCheckedAt.IsZero() {
		t.Error("the refusal caused no check for stalled connections")
	}
	for element := s.connections.clients.Front(); element != nil; element = element.Next() {
		element.Value.(*limitedConnection).progressAt = time.Time{}
	}
	s.connections.mutex.Unlock()
	for _, elapsed := range []time.Duration{0, stallTimeout - stallCheckInterval} {
		if s.connections.closeStalledConnections(
			now.Add(elapsed)); s.connections.GetClientCount() != testConnectionCount {
			t.Fatalf("a connection was closed after a stall of %v", elapsed)
		}
	}
	if s.connections.closeStalledConnections(now.Add(stallTimeout)); s.connections.GetClientCount() != 1 {
		t.Fatalf("%d connections remain; expected the healthy one", s.connections.GetClientCount())
	}
	waitUntilReleased(t, s.calls, runtime.GC)
	requireSuccess(t, s.startUnreceivedGet(healthy))
}

func TestStreamsAndTheirMessagesAreBounded(t *testing.T) {
	s := startSplitServer(t)
	service := bulkmoverpb.NewKVClient(s.connectClient())
	callOnNewStream := func(requestBytes int) (bulkmoverpb.KV_MultiplexClient, error) {
		stream, err := service.Multiplex(t.Context())
		requireSuccess(t, err)
		// Recv returns the status.
		_ = stream.Send(&bulkmoverpb.CallBatch{
			Calls: []*bulkmoverpb.CallBatch_Call{{Request: make([]byte, requestBytes)}},
		})
		_, err = stream.Recv()
		return stream, err
	}
	_, err := callOnNewStream(testLimitBytes)
	requireReason(t, err, bulkmoverpb.Refusal_REASON_OVERLOADED)
	var stream bulkmoverpb.KV_MultiplexClient
	for range testStreamCount {
		stream, err = callOnNewStream(largeValueBytes)
		requireSuccess(t, err)
	}
	_, err = callOnNewStream(0)
	requireReason(t, err, bulkmoverpb.Refusal_REASON_OVERLOADED)
	requireSuccess(t, stream.CloseSend())
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Fatalf("the closed stream has error %v; expected EOF", err)
	}
	_, err = callOnNewStream(0)
	requireSuccess(t, err)
	waitUntilReleased(t, s.calls, func() {})
}

func TestBatchCountsWithItsDecodedSize(t *testing.T) {
	s := startSplitServer(t)
	service, request := bulkmoverpb.NewKVClient(s.connectClient()), &bulkmoverpb.BatchRequest{}
	for range testLimitBytes / bulkmoverpb.DecodedElementBytes {
		request.Mutations = append(request.Mutations, &bulkmoverpb.Mutation{Key: []byte("k")})
	}
	_, err := service.Batch(t.Context(), request)
	requireReason(t, err, bulkmoverpb.Refusal_REASON_OVERLOADED)
	request.Mutations = request.Mutations[:len(request.Mutations)/2]
	_, err = service.Batch(t.Context(), request)
	requireSuccess(t, err)
}

func TestPauseDelaysClientsButNotPeers(t *testing.T) {
	s := startSplitServer(t)
	peerConfig := testConfig
	peerConfig.Dial = sharedport.AddPeerMarker(func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	connection, err := newTestPool(t, peerConfig).Get(s.address, ClassControl)
	requireSuccess(t, err)
	callPeer := func() {
		_, err := clustergrpc.NewPeerClient(connection).RemoveMember(t.Context(), &bulkmoverpb.RemoveNodeRequest{})
		requireSuccess(t, err)
	}
	client, result := s.connectClient(), make(chan error, 1)
	requireSuccess(t, s.putEmptyValue(client))
	callPeer()
	resume := s.connections.PauseClients()
	go func() { result <- s.putEmptyValue(client) }()
	for range 100 {
		callPeer()
	}
	if len(result) > 0 {
		t.Error("a client's call was answered during the pause")
	}
	resume()
	requireSuccess(t, receiveValue(t, result))
}
