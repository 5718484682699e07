package member

import (
	"context"
	"slices"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// unreachableLeaderHeader carries transfer.Call.UnreachableLeaderID.
const unreachableLeaderHeader = "bulkmover-unreachable"

// addUnreachableLeader makes execute send each call's UnreachableLeaderID.
func addUnreachableLeader(execute transfer.Executor) transfer.Executor {
	return func(ctx context.Context, call transfer.Call) (proto.Message, error) {
		if id := call.UnreachableLeaderID; id != 0 {
			ctx = metadata.AppendToOutgoingContext(ctx, unreachableLeaderHeader, strconv.FormatUint(id, 10))
		}
		return execute(ctx, call)
	}
}

// forwardToLeader is the interceptor with which a follower passes on a call whose sender cannot reach the leader. The
// forwarded call has no UnreachableLeaderID, so it is never forwarded again.
func (m *Member) forwardToLeader(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	unreachableIDs, leader := metadata.ValueFromIncomingContext(ctx, unreachableLeaderHeader), m.config.Group.GetLeadership()
	if !slices.Contains(unreachableIDs, strconv.FormatUint(leader.NodeID, 10)) {
		return handler(ctx, request)
	}
	peers := m.GetPeers().ListAddresses()
	position := slices.IndexFunc(peers, func(peer clusterpb.PeerAddress) bool { return peer.GetNodeID() == leader.NodeID })
	if position < 0 {
		return handler(ctx, request)
	}
	return m.CallPeer(ctx, transfer.Call{Address: peers[position], Request: request.(proto.Message)})
}
