package node

import (
	"context"
	"log/slog"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/audit"
	"github.com/porchester-graph/bulkmover/internal/server/control"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
)

// adminServer is the Admin service of a control node.
type adminServer struct {
	*control.Service
	replica *replica.Replica
	logger  *slog.Logger
}

// AcceptRestore handles the control group's own restore on this node, because that group then has no leader.
func (s adminServer) AcceptRestore(
	ctx context.Context, request *bulkmoverpb.AcceptRestoreRequest,
) (*bulkmoverpb.GroupStatus, error) {
	if request.Group != controlGroupID || len(request.LostGroups) > 0 {
		return s.Service.AcceptRestore(ctx, request)
	}
	audit.LogAction(ctx, s.logger, "AcceptRestore", request)
	return s.replica.DescribeGroup(), s.replica.AcceptRestore()
}

// interceptAcceptRestore handles the acceptance of a data node's own group while it waits for the control group, which
// can be lost for good.
func (n *node) interceptAcceptRestore(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	if accept, ok := request.(*bulkmoverpb.AcceptRestoreRequest); ok && accept.Group == n.config.Group &&
		accept.WithoutControlGroup && n.replica.WaiveControlCheck() {
		audit.LogAction(ctx, n.logger, "AcceptRestore", accept)
		return n.replica.DescribeGroup(), nil
	}
	return handler(ctx, request)
}
