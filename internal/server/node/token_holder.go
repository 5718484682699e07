package node

import (
	"context"
	"sync"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/internal/server/control"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
)

// tokenHoldingRecorder is the ProgressRecorder service, with the data nodes' shutdown tokens. It holds a token for one
// term, in which no other control node can have answered a start of its replica.
type tokenHoldingRecorder struct {
	control.RecorderServer
	replica *replica.Replica

	mutex  sync.Mutex
	term   uint64
	tokens admission.TokenTable
}

func (r *tokenHoldingRecorder) GetGroupProgress(
	ctx context.Context, request *clusterpb.GetGroupProgressRequest,
) (*clusterpb.GroupProgress, error) {
	leadership := r.replica.GetLeadership()
	// This call confirms the leadership with a majority.
	progress, err := r.RecorderServer.GetGroupProgress(ctx, request)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !leadership.IsLeader || r.replica.GetLeadership() != leadership {
		return nil, r.replica.NewNotLeaderError()
	}
	if r.term != leadership.Term {
		r.term, r.tokens = leadership.Term, admission.TokenTable{}
	}
	r.tokens.ExchangeAsControlLeader(request, progress)
	return progress, nil
}
