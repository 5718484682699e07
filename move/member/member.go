// Package member runs a move.Replica with ready-made networking, staging and pacing. A host that uses it implements
// only the interfaces of package move.
//
// A host that already exchanges its members' status, as the bulkmover node does, can connect packages bulk, staging,
// pacing and grpcpeer to a move.Replica itself.
package member

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/tap"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/sharedport"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/bulk"
	"github.com/porchester-graph/bulkmover/move/filesystem"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
	"github.com/porchester-graph/bulkmover/move/mover"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	defaultMemoryBytes = 512 << 20
	maxDescriptorCount = 256
	maxMessageBytes    = 64 << 20
	// keepaliveInterval is the minimum that a gRPC client accepts.
	keepaliveInterval = 10 * time.Second
	connectTimeout    = 5 * time.Second
)

// Config describes a member. The fields through Logger are required.
type Config struct {
	// ClusterID and Address identify the member. It refuses a call that is meant for another.
	ClusterID string
	Address   clusterpb.PeerAddress
	Group     move.Group
	Storage   move.Storage
	// StagingDirectory holds received files. It belongs to the member.
	StagingDirectory string
	// Dial connects to the listener that another member has passed to Run. Whoever can connect there can read and
	// change every partition, so outside a trusted network use a tls.Dialer and a listener that requires a certificate.
	Dial   func(ctx context.Context, hostPort string) (net.Conn, error)
	Logger *slog.Logger
	// MemoryBytes bounds the files that are held in memory; 0 selects 512 MiB.
	MemoryBytes int64
	// Mover is as in move.Config.
	Mover mover.Config
	// ComputeChunkSummary is as in bulk.Config. Without it, a record that its exporter has altered is found only after the cutover.
	ComputeChunkSummary bulk.ChunkSummarizer
}

// Member is a move.Replica and its I/O. It is safe for concurrent use.
type Member struct {
	*move.Replica
	// Budget paces the member's bulk work. The host passes each client request to its RecordRequest.
	Budget *pacing.Budget
	// CallPeer calls any member of any group.
	CallPeer transfer.Executor

	config Config
	bulk   *bulk.Service
	// activeVersion follows the catalog.
	activeVersion clusterpb.ActiveVersion

	// mutex guards the fields below.
	mutex       sync.Mutex
	connections map[clusterpb.PeerAddress]*grpc.ClientConn
	// statuses holds the latest status of each peer, by node ID.
	statuses map[uint64]receivedStatus
	// flushIndex is the highest index that a member waits to truncate its log at.
	flushIndex uint64
}

// Open returns a member whose catalog is empty. See move.Replica for what the host does next.
func Open(config Config) (*Member, error) {
	m := &Member{
		config: config, Budget: pacing.NewBudget(pacing.Config{Logger: config.Logger}),
		connections: map[clusterpb.PeerAddress]*grpc.ClientConn{}, statuses: map[uint64]receivedStatus{},
	}
	area, err := staging.Open(filesystem.System, config.StagingDirectory, staging.WithWriteQueue(m.Budget.RunWrite))
	if err != nil {
		return nil, err
	}
	m.bulk = bulk.NewService(bulk.Config{
		ClusterID: config.ClusterID, Address: config.Address, ActiveVersion: &m.activeVersion,
		Network: bulkNetwork(sharedport.AddBulkMarker(config.Dial)),
		Staging: area, Budget: m.Budget, ComputeChunkSummary: config.ComputeChunkSummary,
		MemoryBytes: cmp.Or(config.MemoryBytes, defaultMemoryBytes),
		Descriptors: semaphore.NewWeighted(maxDescriptorCount),
	})
	m.CallPeer = addUnreachableLeader(grpcpeer.NewExecutor(m.getConnection))
	m.Replica = move.New(move.Config{
		Address: config.Address, Group: config.Group, Storage: config.Storage, CallPeer: m.CallPeer,
		Bulk: m.bulk, Staging: area, Budget: m.Budget, Logger: config.Logger, Mover: config.Mover,
		ActiveVersion: &m.activeVersion,
	})
	return m, nil
}

// Run serves other members on listener, and does the work of move.Replica.Run, until ctx ends or listener fails. It
// closes listener.
func (m *Member) Run(ctx context.Context, listener net.Listener) error {
	server := grpc.NewServer(grpc.WaitForHandlers(true), grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.ChainUnaryInterceptor(grpcpeer.ConvertRefusal, m.forwardToLeader),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}),
		grpc.InTapHandle(func(ctx context.Context, _ *tap.Info) (context.Context, error) {
			return ctx, grpcpeer.CheckTarget(ctx, m.activeVersion.NewTarget(m.config.ClusterID, m.config.Address))
		}))
	clustergrpc.RegisterPeerServer(server, peerServer{grpcpeer.Server{PeerService: m.GetPeerService()}, m})
	unmarkedListener, peerListener, bulkListener := sharedport.SplitListener(listener)

	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() { <-ctx.Done(); server.Stop() })
	workers.Go(func() { _ = server.Serve(peerListener) }) // An error of listener reaches unmarkedListener.
	workers.Go(func() { m.bulk.Serve(bulkListener) })
	for _, run := range []func(context.Context){
		m.Replica.Run, m.Budget.Run, m.runExchanges, m.runFlushes, m.runHandovers,
	} {
		workers.Go(func() { run(ctx) })
	}
	if err := server.Serve(unmarkedListener); ctx.Err() == nil {
		return err
	}
	return nil
}

// Close closes the stores and the connections. Run must have returned.
func (m *Member) Close() {
	m.Replica.Close()
	m.bulk.Close()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, connection := range m.connections {
		_ = connection.Close() // It fails only if it is closed already.
	}
}

func (m *Member) getConnection(address clusterpb.PeerAddress) (grpc.ClientConnInterface, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if connection := m.connections[address]; connection != nil {
		return connection, nil
	}
	retries := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second}
	connection, err := grpc.NewClient("passthrough:///"+address.GetHostPort(), grpc.WithContextDialer(m.config.Dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // Dial has secured the connection.
		grpc.WithPerRPCCredentials(grpcpeer.VersionedCallTarget{
			CallTarget: grpcpeer.CallTarget(clusterpb.NewTarget(m.config.ClusterID, address)), ActiveVersion: &m.activeVersion,
		}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: retries, MinConnectTimeout: connectTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: connectTimeout}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)))
	if err != nil {
		return nil, err
	}
	m.connections[address] = connection
	return connection, nil
}

// bulkNetwork is a bulk.Network whose connections are secured already.
type bulkNetwork sharedport.DialFunc

func (dial bulkNetwork) DialStream(ctx context.Context, address clusterpb.PeerAddress) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return dial(ctx, address.GetHostPort())
}

func (bulkNetwork) AcceptStream(socket net.Conn) (net.Conn, error) { return socket, nil }
