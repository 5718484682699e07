package transport

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// unreachableHeader lists the IDs of the nodes that a peer call's sender cannot reach. A follower whose leader is
// listed forwards the call, instead of a redirect that the caller could not follow. See journal/peer-paths.md.
const unreachableHeader = "bulkmover-unreachable"

// WithUnreachableNode returns a context whose peer calls are forwarded by a follower of node nodeID. Such a call may
// execute although its caller gets an error, so it must be idempotent.
func WithUnreachableNode(ctx context.Context, nodeID uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, unreachableHeader, strconv.FormatUint(nodeID, 10))
}

// LeaderWaiter returns once node leaderID is not the local node's leader, or ctx has ended.
type LeaderWaiter func(ctx context.Context, leaderID uint64)

// NewForwarder returns the interceptor that forwards peer calls to the local node's leader. A forwarded call lists
// no unreachable node, so it is never forwarded again.
func (p *Pool) NewForwarder(waitForOtherLeader LeaderWaiter) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		response, err := handler(ctx, request)
		if err == nil || !strings.HasPrefix(info.FullMethod, peerServicePrefix) {
			return response, err
		}
		refusal := bulkmoverpb.GetRefusal(err)
		leader := clusterpb.FindLeaderAddress(refusal.GetRoute())
		isUnreachable := slices.Contains(metadata.ValueFromIncomingContext(ctx, unreachableHeader),
			strconv.FormatUint(leader.GetNodeID(), 10))
		if refusal.GetReason() != bulkmoverpb.Refusal_REASON_NOT_LEADER || leader.IsZero() || !isUnreachable {
			return nil, err
		}
		// The forwarded call is cancelled when the leader changes, because a paused leader never answers.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			defer cancel()
			waitForOtherLeader(ctx, leader.GetNodeID())
		}()
		return p.forwardCall(ctx, leader, info.FullMethod, request)
	}
}

func (p *Pool) forwardCall(
	ctx context.Context, leader clusterpb.PeerAddress, method string, request any,
) (proto.Message, error) {
	response, err := NewResponse(method)
	if err != nil {
		return nil, err
	}
	connection, err := p.Get(leader, ClassControl)
	if err == nil {
		err = connection.Invoke(ctx, method, request, response)
	}
	// Only the leader's own answer is passed on. The caller would attribute any other failure to this node.
	if isUnreached(err) {
		return nil, status.Errorf(codes.Unavailable, "forward the call to %v: %s",
			leader, status.Convert(err).Message())
	}
	return response, err
}

// isUnreached reports whether err is no answer of the call's target: the connection failed, the context ended, or
// another node has the address.
func isUnreached(err error) bool {
	if refusal := bulkmoverpb.GetRefusal(err); refusal != nil {
		return refusal.Reason == bulkmoverpb.Refusal_REASON_WRONG_NODE
	}
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled
}

// NewResponse returns an empty response message of the gRPC method that has the full name method.
func NewResponse(method string) (proto.Message, error) {
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(
		protoreflect.FullName(strings.ReplaceAll(method[1:], "/", ".")))
	if err != nil {
		return nil, err
	}
	responseType, err := protoregistry.GlobalTypes.FindMessageByName(
		descriptor.(protoreflect.MethodDescriptor).Output().FullName())
	if err != nil {
		return nil, err
	}
	return responseType.New().Interface(), nil
}
