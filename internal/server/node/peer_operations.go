package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func (s peerServer) GetNodeStatus(context.Context, *bulkmoverpb.Empty) (*bulkmoverpb.NodeStatus, error) {
	for _, member := range s.replica.ListNodeStatuses() {
		if member.Id == s.config.ID {
			return member, nil
		}
	}
	// The replica has not applied its own admission, as on an empty disk.
	return s.replica.GetStatus().Node, nil
}

func (s peerServer) OfferLeadership(
	ctx context.Context, request *bulkmoverpb.TransferLeaderRequest,
) (*bulkmoverpb.Empty, error) {
	return &bulkmoverpb.Empty{}, s.replica.OfferLeadership(ctx, request.NodeId)
}
