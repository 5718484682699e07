package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// relayDelay is how long the destination's leader may take to confirm a decision before its followers are used too.
// A relay that was not needed costs one log entry without effect.
const relayDelay = 100 * time.Millisecond

// decisionRelay delivers a move's decision through the destination's followers, which forward it to their leader.
// After a commit the partition serves nobody until that leader has the decision, so no one link may delay it.
type decisionRelay struct {
	// nextAt is zero until the first Step with an undelivered decision.
	nextAt time.Time
	// callIDs holds the latest call to each follower, by node ID.
	callIDs map[uint64]uint64
}

// sendIfDue sends command to each live follower that has no such call outstanding.
func (r *decisionRelay) sendIfDue(calls *transfer.Calls, d *destination, command *clusterpb.Command, handle proposalHandler) {
	if r.nextAt.IsZero() {
		r.nextAt, r.callIDs = calls.Now.Add(relayDelay), map[uint64]uint64{}
	}
	if calls.Now.Before(r.nextAt) {
		return
	}
	r.nextAt = calls.Now.Add(relayDelay)
	for _, follower := range d.listLiveMembers() {
		leaderID := follower.Report.LeaderNodeId
		if leaderID == follower.NodeID || calls.IsOutstanding(r.callIDs[follower.NodeID]) {
			continue
		}
		r.callIDs[follower.NodeID] = transfer.StartForwardedCall(calls, follower.Address, leaderID, command, proposalTimeout, handle)
	}
}
