package replica

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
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

// callPeer is the replica's transfer.Executor.
func (r *Replica) callPeer(ctx context.Context, call transfer.Call) (proto.Message, error) {
	if call.UnreachableLeaderID != 0 {
		ctx = transport.WithUnreachableNode(ctx, call.UnreachableLeaderID)
	}
	if command, _ := call.Request.(*clusterpb.Command); command.GetBeginIncoming() != nil {
		ctx = r.addControlIncarnation(ctx)
	}
	return grpcpeer.NewExecutor(func(address clusterpb.PeerAddress) (grpc.ClientConnInterface, error) {
		return r.config.Pool.Get(address, transport.ClassControl)
	})(ctx, call)
}
