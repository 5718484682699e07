package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func (s peerServer) ReadLogEntries(
	_ context.Context, request *clusterpb.ReadLogEntriesRequest,
) (*clusterpb.ReadLogEntriesResponse, error) {
	return s.replica.ReadLogEntries(request)
}

func (s peerServer) ListRemovedStores(
	ctx context.Context, request *clusterpb.ListRemovedStoresRequest,
) (*clusterpb.ListRemovedStoresResponse, error) {
	return s.replica.ListRemovedStores(ctx, request)
}
