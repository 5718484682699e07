package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raft starts an election after a random 10 to 19 ticks, so that two followers seldom start together. The followers
// know each other's delays, and so can take turns instead: that is sooner, and puts a slow replica last. raft's timer
// remains for an election that fails. This changes only when a PreVote starts. See journal/leadership.md.
const (
	// The first follower stands after firstCampaignTicks without a message from the leader, and each further one
	// campaignSpacingTicks later.
	firstCampaignTicks   = 8
	campaignSpacingTicks = 2
	// A follower grants a PreVote after minSilentTicks. It is lower, because the followers' ticks are not aligned
	// and their last messages can be a heartbeat apart.
	minSilentTicks = firstCampaignTicks - heartbeatTicks - 1
	// maxBackoffDoublings limits the election timeout to 32 times the configured one.
	maxBackoffDoublings = 5
)

// getBackoffFactor doubles the election timeout for each failed election after the first, which is usually a split
// vote, so that it comes to exceed the syncs of any voter. Only a majority can start an election, so an outage does not
// raise it.
func (l *loop) getBackoffFactor() int {
	return 1 << min(max(l.electionCount-2, 0), maxBackoffDoublings)
}

// leaderSilence counts raft's ticks since the latest message from the leader of term.
type leaderSilence struct {
	// term is 0 until there is such a message.
	term      uint64
	tickCount int
	// rank is this replica's election rank while it still knew that leader.
	rank int
}

// observeLeaderSilence precedes raft's handling of message.
func (l *loop) observeLeaderSilence(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		if message.GetTerm() >= l.silence.term {
			l.silence.term, l.silence.tickCount = message.GetTerm(), 0
		}
	case raftpb.MsgPreVote:
		if message.GetFrom() == l.raw.BasicStatus().Lead && message.GetTerm() > l.silence.term {
			// The leader has stepped down, so there is nothing to wait for.
			l.silence.tickCount = max(l.silence.tickCount, firstCampaignTicks-campaignSpacingTicks)
		}
		if l.isInSilentTerm() && l.silence.tickCount >= minSilentTicks {
			// raft refuses a PreVote for a whole election timeout after a leader's message. This cannot fail.
			_ = l.raw.ForgetLeader()
		}
	}
}

func (l *loop) isInSilentTerm() bool {
	status := l.raw.BasicStatus()
	return status.GetTerm() == l.silence.term && status.RaftState == raft.StateFollower
}

// tickRaft advances raft's clock, and starts a PreVote at this replica's turn. A leader that steps down for lack of
// responses starts one at once. That tells its followers, and if it was only slow, it leads again with its warm cache.
func (l *loop) tickRaft() {
	status := l.raw.BasicStatus()
	// An election's timeout starts when this replica's vote or vote requests are sent, or a slow disk would use it up.
	if status.Lead == raft.None && !l.appender.isVoteDurable(status.GetTerm(), status.GetVote()) {
		return
	}
	wasLeader := status.RaftState == raft.StateLeader
	l.raw.Tick()
	hasSteppedDown := wasLeader && l.raw.BasicStatus().RaftState != raft.StateLeader
	if latest := l.succession.decision.Load(); latest != nil && latest.leader.NodeID != 0 {
		l.silence.rank = latest.view.GetElectionRank()
	}
	l.silence.tickCount++
	isTurn := l.silence.tickCount == firstCampaignTicks+campaignSpacingTicks*l.silence.rank && l.isInSilentTerm()
	if isTurn || hasSteppedDown {
		// raft ignores this on a replica that may not stand.
		_ = l.raw.Campaign()
	}
}
