package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// GetOutgoingMove adds is_in_recovery. It reads that first, because the end of a recovery can revert the move's commit.
func (s peerServer) GetOutgoingMove(
	ctx context.Context, request *clusterpb.GetOutgoingMoveRequest,
) (*clusterpb.GetOutgoingMoveResponse, error) {
	isInRecovery := s.replica.IsMoveInRecovery(request.MoveId)
	response, err := s.Server.GetOutgoingMove(ctx, request)
	if err == nil {
		response.IsInRecovery = isInRecovery
		s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) { response.IsAbortLate = current.IsAbortLate(request.MoveId) })
	}
	return response, err
}

func (s peerServer) ConfirmCommit(ctx context.Context, request *clusterpb.ConfirmCommitRequest) (*bulkmoverpb.Empty, error) {
	return &bulkmoverpb.Empty{}, s.replica.ConfirmCommit(ctx, request)
}
