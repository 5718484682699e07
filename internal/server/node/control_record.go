package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// getGroupProgress implements replica.Config.GetGroupProgress. A peer call names its node, and --control lists only
// addresses, so the node IDs are fetched first.
func (n *node) getGroupProgress(
	ctx context.Context, request *clusterpb.GetGroupProgressRequest,
) (*clusterpb.GroupProgress, error) {
	route := &bulkmoverpb.Route{}
	err := n.router.proxy.Invoke(ctx, bulkmoverpb.Directory_GetControlRoute_FullMethodName, &bulkmoverpb.Empty{}, route)
	if err != nil {
		return nil, err
	}
	leader := n.pool.NewGroupCaller(clusterpb.ListRouteAddresses(route))
	return clustergrpc.NewProgressRecorderClient(leader).GetGroupProgress(ctx, request)
}
