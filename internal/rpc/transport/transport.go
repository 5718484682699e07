// Package transport carries node-to-node traffic over gRPC: Raft messages and peer calls, each class on
// its own connections so that none queues behind another. It also opens the connections of package bulk.
//
// A Pool owns its connections; callers never close one. Nothing here is durable. Raft messages may
// be dropped, and are ordered only within one lane (see RaftSender) of one connection.
package transport

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/audit"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
)

const (
	peerServicePrefix = "/bulkmover.cluster.v1."

	// maxMessageBytes admits the largest client message inside a log entry inside a RaftBatch.
	maxMessageBytes = bulkmoverpb.MaxMessageBytes + 4<<20
	// maxHeaderBytes bounds the metadata of a call, as the default of gRPC's other implementations does.
	maxHeaderBytes = 8 << 10

	// Windows are fixed: gRPC's dynamic sizing starts at 64 KiB and adds a ping per burst of data.
	streamWindowBytes     = 16 << 20
	connectionWindowBytes = 32 << 20
	// clientWindowBytes is what a client can send on a stream that the node does not read. gRPC extends it to fit
	// a larger message once the node has reserved memory for that.
	clientWindowBytes = 512 << 10
	// writeBufferBytes is the largest socket write. Connections borrow the buffer only while writing.
	writeBufferBytes = 256 << 10

	// A worker keeps its grown stack between calls. Handlers block on the log, so there are many per
	// core; when all are busy gRPC starts a goroutine.
	streamWorkerCount = 512

	// keepaliveInterval is the minimum that a gRPC client accepts.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
)

// Config identifies a node to its peers.
type Config struct {
	ClusterID string
	// Address is this node's own.
	Address clusterpb.PeerAddress
	// ActiveVersion selects the protocol version; it may be nil.
	ActiveVersion *clusterpb.ActiveVersion
	// Credentials secure every dialed and accepted connection; nil selects plaintext.
	Credentials *security.Credentials
	// Dial opens a connection; nil selects TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// NewServer returns a server for client and peer services. It refuses a call that is meant for another
// node or cluster with REASON_WRONG_NODE, and a call that the caller's role does not permit with
// codes.PermissionDenied.
func NewServer(config Config, options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(config.Credentials.NewTransportCredentials()),
		grpc.ForceServerCodecV2(codec{}),
		experimental.BufferPool(buffers),
		// Peers may send more than clients; the data API validates its own limits.
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.MaxSendMsgSize(maxMessageBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.ChainUnaryInterceptor(grpcpeer.ConvertRefusal),
		// Unlike an interceptor, this runs before any of the request is buffered.
		grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
			if err := config.checkCaller(ctx, info.FullMethodName); err != nil {
				return ctx, err
			}
			return ctx, getConnection(ctx).admitCall(info.FullMethodName)
		}),
	}, options...)...)
}

// NewClientServer is NewServer with the small receive window of clients. Register its services through a CallLimiter.
func NewClientServer(config Config, options ...grpc.ServerOption) *grpc.Server {
	return NewServer(config,
		append(options, grpc.StaticStreamWindowSize(clientWindowBytes), grpc.NumStreamWorkers(streamWorkerCount))...)
}

// getRequiredRole returns the node role for any service that it does not list.
func getRequiredRole(method string) security.Role {
	switch method {
	case bulkmoverpb.Admin_GetStatus_FullMethodName, bulkmoverpb.Admin_GetBalancerStatus_FullMethodName,
		bulkmoverpb.Admin_GetPartition_FullMethodName, bulkmoverpb.Admin_ListPartitions_FullMethodName,
		bulkmoverpb.Admin_GetMove_FullMethodName, bulkmoverpb.Admin_ListMoves_FullMethodName:
		return security.RoleMonitor
	}
	switch service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/"); service {
	case "bulkmover.v1.KV", "bulkmover.v1.Directory", "grpc.health.v1.Health",
		"grpc.reflection.v1.ServerReflection", "grpc.reflection.v1alpha.ServerReflection":
		return security.RoleClient
	case "bulkmover.v1.Admin", "bulkmover.cluster.v1.Backup":
		return security.RoleAdmin
	}
	return security.RoleNode
}

func (c Config) checkCaller(ctx context.Context, method string) error {
	if c.Credentials != nil {
		if err := security.GetCaller(ctx).CheckRole(getRequiredRole(method)); err != nil {
			audit.LogDenial(ctx, slog.Default(), method)
			// The detail tells a client that the call had no effect.
			denial := status.Convert(bulkmoverpb.NewInvalid("permission denied for %s: %v", method, err)).Proto()
			denial.Code = int32(codes.PermissionDenied)
			return status.ErrorProto(denial)
		}
	}
	return c.checkCallTarget(ctx, method)
}
