package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func (s peerServer) GetDigestSamples(context.Context, *bulkmoverpb.Empty) (*clusterpb.DigestSamples, error) {
	return s.replica.GetCopies().GetSamples(), nil
}
