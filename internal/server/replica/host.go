package replica

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// storage is the node's move.Storage. The replica measures the disk, which the stores share with its log.
type storage struct {
	partition.Directory
	*Replica
}

// newMoveConfig makes the replica a host of package move.
func (r *Replica) newMoveConfig() move.Config {
	config := r.config
	return move.Config{
		Address:  clusterpb.NewPeerAddress(config.Group, config.NodeID, config.Address),
		Group:    r,
		Storage:  storage{partition.Directory{Engine: config.Engine, Path: r.getStoresDirectory()}, r},
		CallPeer: r.callPeer,
		Bulk:     config.Bulk, Staging: config.Staging, Budget: config.Budget, Logger: config.Logger, ActiveVersion: config.ActiveVersion,
		Mover: config.Mover, NewWarmer: config.NewWarmer, MaxQueuedBytes: config.Resources.ApplyQueueBytes,
	}
}

// callPeer is the replica's transfer.Executor. It keeps both ends of a move from deleting its copy after a late abort.
func (r *Replica) callPeer(ctx context.Context, call transfer.Call) (proto.Message, error) {
	if call.UnreachableLeaderID != 0 {
		ctx = transport.WithUnreachableNode(ctx, call.UnreachableLeaderID)
	}
	command, _ := call.Request.(*clusterpb.Command)
	if command.GetBeginIncoming() != nil {
		ctx = r.addControlIncarnation(ctx)
	}
	var revocation *clusterpb.Command
	if command.GetDiscardIncoming() != nil {
		if r.InspectCatalog(func(current *catalog.Catalog, _ uint64) { revocation = current.NewLateAbort(command) }); revocation != nil {
			call.Request = revocation
		}
	}
	response, err := grpcpeer.NewExecutor(func(address clusterpb.PeerAddress) (grpc.ClientConnInterface, error) {
		return r.config.Pool.Get(address, transport.ClassControl)
	})(ctx, call)
	if revocation != nil && bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_INVALID {
		return &clusterpb.ProposeResponse{}, nil // The abort would have had no effect either.
	}
	if outgoing, _ := response.(*clusterpb.GetOutgoingMoveResponse); outgoing.GetIsAbortLate() {
		return nil, bulkmoverpb.NewUnavailable("the control group frees the copy of aborted move %d", outgoing.Move.GetSpec().GetId())
	}
	return response, err
}
