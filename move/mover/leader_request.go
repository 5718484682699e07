package mover

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// blockingLeaderTimeout is how long the destination's leader may block the move before a follower is
	// asked to replace it, and the time between such requests.
	blockingLeaderTimeout = 5 * time.Second
	// Two movers can each replace the leader that the other needs, so each replacement doubles the first wait.
	maxLeaderTimeoutDoublings = 5
)

// leaderRequests replaces a destination leader that blocks the move, but causes no election: the mover
// cannot reach it, or its copy is behind that of a majority, and a cutover needs the leader's.
type leaderRequests struct {
	// nextAt is zero unless the leader blocks the move.
	nextAt time.Time
	// sentCount rotates the requests among the followers, since the leader refuses one that lags.
	sentCount int
	// isPending is true from a request until the leader no longer blocks the move.
	isPending     bool
	replacedCount int
}

// findUnreachableLeader returns the leader that the live replicas name if calls to it fail, or else nil.
func (d *destination) findUnreachableLeader() *transfer.WatchedReplica {
	if leader := d.getLeader(); leader != nil && !leader.IsLive && leader.HasFailed {
		return leader
	}
	return nil
}

func (m *Mover) isBlockedByLeader() bool {
	leader := m.destination.getLeader()
	isCutoverDue := m.move.Decision == catalog.Undecided && !m.move.Spec.Options.GetHoldCutover() && m.destination.hasMajority(m.isCurrent)
	return m.destination.findUnreachableLeader() != nil || isCutoverDue && leader != nil && !m.isCurrent(leader)
}

func (l *leaderRequests) sendIfDue(calls *transfer.Calls, d *destination, move *clusterpb.OutgoingMove, isBlocked bool) {
	isUndecided, timeout := move.Decision == catalog.Undecided, blockingLeaderTimeout
	// After a commit, the partition can be unavailable until the leader is replaced.
	if isUndecided {
		timeout <<= min(l.replacedCount, maxLeaderTimeoutDoublings)
	}
	switch {
	case move.Delivered || isUndecided && move.Spec.Options.GetPaused() || !isBlocked:
		if l.isPending {
			l.replacedCount++
		}
		l.nextAt, l.isPending = time.Time{}, false
	case l.nextAt.IsZero() || l.nextAt.Sub(calls.Now) > timeout:
		l.nextAt = calls.Now.Add(timeout)
	case !calls.Now.Before(l.nextAt):
		l.nextAt = calls.Now.Add(blockingLeaderTimeout)
		isLeader := func(replica *transfer.WatchedReplica) bool { return replica == d.getLeader() }
		if followers := slices.DeleteFunc(d.listLiveMembers(), isLeader); len(followers) > 0 {
			follower := followers[l.sentCount%len(followers)]
			l.sentCount, l.isPending = l.sentCount+1, true
			request := &messagepb.TransferLeaderRequest{NodeId: follower.NodeID}
			transfer.StartForwardedCall(calls, follower.Address, follower.Report.LeaderNodeId, request, blockingLeaderTimeout, func(*messagepb.Empty, error) {})
		}
	}
}
