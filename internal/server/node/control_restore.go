package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/control"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
)

// adminServer is the Admin service of a control node.
type adminServer struct {
	*control.Service
	replica *replica.Replica
}

// AcceptRestore handles the control group's own restore on this node, because that group then has no leader.
func (s adminServer) AcceptRestore(
	ctx context.Context, request *bulkmoverpb.AcceptRestoreRequest,
) (*bulkmoverpb.GroupStatus, error) {
	if request.Group != controlGroupID {
		return s.Service.AcceptRestore(ctx, request)
	}
	return s.replica.DescribeGroup(), s.replica.AcceptRestore()
}
