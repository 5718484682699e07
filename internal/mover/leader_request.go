package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/catalog"
	"github.com/porchester-graph/bulkmover/internal/transfer"
)

const (
	// unreachableLeaderTimeout is how long the destination's leader may be unreachable before a follower is
	// asked to replace it, and the time between such requests.
	unreachableLeaderTimeout = 5 * time.Second
	// Two movers can each replace the leader that the other needs, so each replacement doubles the first wait.
	maxLeaderTimeoutDoublings = 5
)

// leaderRequests obtains a destination leader that the mover can reach. No election does that while
// only the link between the two leaders is down, and both commands and the cutover need that link.
type leaderRequests struct {
	// nextAt is zero unless the leader is unreachable.
	nextAt time.Time
	// sentCount rotates the requests among the followers, since the leader refuses one that lags.
	sentCount int
	// isPending is true from a request until the leader is no longer unreachable.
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

func (l *leaderRequests) sendIfDue(calls *transfer.Calls, d *destination, move *clusterpb.OutgoingMove) {
	isUndecided, timeout := move.Decision == catalog.Undecided, unreachableLeaderTimeout
	// After a commit, the partition can be unavailable until the leader is replaced.
	if isUndecided {
		timeout <<= min(l.replacedCount, maxLeaderTimeoutDoublings)
	}
	switch {
	case move.Delivered || isUndecided && move.Spec.Options.GetPaused() || d.findUnreachableLeader() == nil:
		if l.isPending {
			l.replacedCount++
		}
		l.nextAt, l.isPending = time.Time{}, false
	case l.nextAt.IsZero() || l.nextAt.Sub(calls.Now) > timeout:
		l.nextAt = calls.Now.Add(timeout)
	case !calls.Now.Before(l.nextAt):
		l.nextAt = calls.Now.Add(unreachableLeaderTimeout)
		if followers := d.listLiveMembers(); len(followers) > 0 {
			follower := followers[l.sentCount%len(followers)]
			l.sentCount, l.isPending = l.sentCount+1, true
			request := &bulkmoverpb.TransferLeaderRequest{NodeId: follower.NodeID}
			transfer.StartCall(calls, follower.Address, request, unreachableLeaderTimeout, func(*bulkmoverpb.Empty, error) {})
		}
	}
}
