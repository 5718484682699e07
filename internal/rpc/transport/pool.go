package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/test/bufconn"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/tcpdial"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
)

// Class selects the connections that a call shares.
type Class int

const (
	// ClassRaft carries Raft heartbeats, votes and responses.
	ClassRaft Class = iota
	// ClassControl carries unary peer calls.
	ClassControl
	// classRaftAppend carries log entries and snapshots.
	classRaftAppend
	// ClassFiles carries the files of a backup or a restore.
	ClassFiles
)

const (
	// connectTimeout bounds the dial and the HTTP/2 handshake, during which calls wait.
	connectTimeout = 3 * time.Second
	// idleTimeout closes the socket of a connection without calls; the next call dials again.
	idleTimeout = time.Minute
)

// reconnectBackoff reaches 200 ms at most, jitter included.
var reconnectBackoff = backoff.Config{
	BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 165 * time.Millisecond,
}

// ErrClosed is returned after Pool.Close.
var ErrClosed = errors.New("the connection pool is closed")

// Pool caches connections by address and class. It is safe for concurrent use.
type Pool struct {
	config Config
	// local accepts the connections to config.Address.
	local *bufconn.Listener

	mutex sync.Mutex
	// connections is nil after Close.
	connections map[connectionKey]*grpc.ClientConn
}

type connectionKey struct {
	address clusterpb.PeerAddress
	class   Class
}

// NewPool returns an empty pool.
func NewPool(config Config) *Pool {
	return &Pool{
		config: config, local: bufconn.Listen(localBufferBytes),
		connections: map[connectionKey]*grpc.ClientConn{},
	}
}

// Get returns a connection without dialing; the first call on it dials. While the peer is down,
// calls fail at once with codes.Unavailable. Every call names the node of address, and any other refuses it.
func (p *Pool) Get(address clusterpb.PeerAddress, class Class) (*grpc.ClientConn, error) {
	return p.getConnection(connectionKey{address: address, class: class})
}

func (p *Pool) getConnection(key connectionKey) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, ErrClosed
	}
	if connection := p.connections[key]; connection != nil {
		return connection, nil
	}
	// The passthrough resolver leaves name resolution to each dial.
	connection, err := grpc.NewClient("passthrough:///"+key.address.GetHostPort(), p.getDialOptions(key)...)
	if err != nil {
		return nil, fmt.Errorf("create a connection to %v: %w", key.address, err)
	}
	p.connections[key] = connection
	return connection, nil
}

func (p *Pool) getDialOptions(key connectionKey) []grpc.DialOption {
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(p.config.Credentials.NewTransportCredentials()),
		grpc.WithPerRPCCredentials(grpcpeer.VersionedCallTarget{
			CallTarget: grpcpeer.CallTarget(p.config.NewTarget(key.address)), ActiveVersion: p.config.ActiveVersion,
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(maxMessageBytes),
			grpc.MaxCallSendMsgSize(maxMessageBytes)),
		experimental.WithBufferPool(buffers),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: connectTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{
			Time: keepaliveInterval, Timeout: keepaliveTimeout, PermitWithoutStream: true,
		}),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithNoProxy(),
		grpc.WithUnaryInterceptor(newWrongNodeInterceptor(key.address)),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
	}
	if dial := p.selectDialer(key.address); dial != nil {
		options = append(options, grpc.WithContextDialer(dial))
	}
	return options
}

// newWrongNodeInterceptor makes the process dial the name of address again if another node has taken over its IP address.
// That also repairs the Raft streams, because the members of a group exchange their status all the time.
func newWrongNodeInterceptor(address clusterpb.PeerAddress) grpc.UnaryClientInterceptor {
	return func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker,
		options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if err != nil && bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_WRONG_NODE {
			tcpdial.CloseOutdatedSockets(address.GetHostPort())
		}
		return err
	}
}

// Close closes every connection, which fails the calls in progress.
func (p *Pool) Close() {
	p.mutex.Lock()
	connections := p.connections
	p.connections = nil
	p.mutex.Unlock()
	for _, connection := range connections {
		_ = connection.Close()
	}
}
