package admission

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The call that offers a token to the control group is retried, so its first attempt can arrive after the next start.
func TestRepeatedOfferLeavesATokenSpent(t *testing.T) {
	t.Parallel()
	const stoppedStartID, nextStartID, imageStartID = 10, 11, 12
	tokens, answer := TokenTable{}, &clusterpb.GroupProgress{}
	for _, startID := range []uint64{stoppedStartID, nextStartID, stoppedStartID, imageStartID} {
		request := &clusterpb.GetGroupProgressRequest{NodeId: 1, ReplicaId: 1 << 32, StartId: startID, OffersToken: startID == stoppedStartID}
		tokens.ExchangeAsControlLeader(request, answer)
	}
	if answer.TokenSpenderStartId != nextStartID {
		t.Errorf("start %d has spent the token; expected start %d", answer.TokenSpenderStartId, nextStartID)
	}
}
