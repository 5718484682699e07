package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/transfer"
)

// unreachableLeaderTimeout is how long the destination's leader may be unreachable before a follower is
// asked to replace it, and the time between such requests.
const unreachableLeaderTimeout = 5 * time.Second

// leaderRequests obtains a destination leader that the mover can reach. No election does that while
// only the link between the two leaders is down, and both commands and the cutover need that link.
type leaderRequests struct {
	// nextAt is zero unless the leader is unreachable.
	nextAt time.Time
	// sentCount rotates the requests among the followers, since the leader refuses one that lags.
	sentCount int
}

// findUnreachableLeader returns the leader that the live replicas name if calls to it fail, or else nil.
func (d *destination) findUnreachableLeader() *transfer.WatchedReplica {
	if leader := d.getLeader(); leader != nil && !leader.IsLive && leader.HasFailed {
		return leader
	}
	return nil
}

func (l *leaderRequests) sendIfDue(calls *transfer.Calls, d *destination) {
	switch {
	case d.findUnreachableLeader() == nil:
		l.nextAt = time.Time{}
	case l.nextAt.IsZero():
		l.nextAt = calls.Now.Add(unreachableLeaderTimeout)
	case !calls.Now.Before(l.nextAt):
		l.nextAt = calls.Now.Add(unreachableLeaderTimeout)
		if followers := d.listLiveMembers(); len(followers) > 0 {
			follower := followers[l.sentCount%len(followers)]
			l.sentCount++
			request := &bulkmoverpb.TransferLeaderRequest{NodeId: follower.NodeID}
			transfer.StartCall(calls, follower.Address, request, unreachableLeaderTimeout, func(*bulkmoverpb.Empty, error) {})
		}
	}
}
