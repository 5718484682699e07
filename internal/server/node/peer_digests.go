package node

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func (s peerServer) GetDigestSamples(
	context.Context, *clusterpb.GetDigestSamplesRequest,
) (*clusterpb.DigestSamples, error) {
	return s.replica.GetCopies().GetSamples(), nil
}
