package replica

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/leadership"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// leaderRejection is a follower's part in deposing a leader that still sends heartbeats, but can neither serve
// nor hand over, as when its appends reach no follower. Once a majority rejects the leader, each of them ignores
// its messages, and an ordinary election follows. Only runLeadershipRule's goroutine uses it.
type leaderRejection struct {
	*Replica
	// rejected is the leader that this replica rejects for remainingSamples more, in favour of successorID.
	rejected         Leadership
	successorID      uint64
	remainingSamples int
	// silentSamples counts the consecutive samples in which the leader's latest answer stayed leaderStatus, and
	// this replica stayed at appliedIndex.
	silentSamples int
	leaderStatus  *clusterpb.ReplicaStatus
	appliedIndex  uint64
	// blockedSamples counts the consecutive samples in which this replica lacked the space for an entry of the leader,
	// and the leader stayed at leaderAppliedIndex.
	blockedSamples     int
	leaderAppliedIndex uint64
}

// updateBlockedSamples detects a write that a full majority cannot append. Every later command would wait behind it,
// also one that frees space, unless another leader replaces it.
func (j *leaderRejection) updateBlockedSamples(leader Leadership, leaderAppliedIndex uint64) {
	j.blockedSamples++
	if leader.NodeID == 0 || j.unappendedTerm.Load() != leader.Term || leaderAppliedIndex != j.leaderAppliedIndex {
		j.blockedSamples, j.leaderAppliedIndex = 0, leaderAppliedIndex
	}
}

// update returns the term whose leader this replica rejects after latest, or 0.
func (j *leaderRejection) update(latest *decision) (rejectedTerm uint64) {
	leader, appliedIndex := latest.leader, j.getAppliedIndex()
	leaderStatus := j.peers.getPeer(leader.NodeID).status
	j.silentSamples++
	if leader.NodeID == 0 || leaderStatus != j.leaderStatus || appliedIndex != j.appliedIndex {
		j.silentSamples, j.leaderStatus, j.appliedIndex = 0, leaderStatus, appliedIndex
	}
	j.updateBlockedSamples(leader, leaderStatus.GetAppliedIndex())
	var successorID uint64
	switch {
	case leader.IsLeader:
	case latest.verdict == leadership.Stalled:
		successorID = latest.successorID
	case max(j.silentSamples, j.blockedSamples) >= leadership.ShortWindow*latest.timeoutFactor:
		successorID = latest.view.FindSuccessor(func(leadership.Member) bool { return true })
	}
	switch {
	case successorID != 0:
		j.rejected, j.successorID, j.remainingSamples = leader, successorID, leadership.ShortWindow
	case leader.NodeID == 0 && leader.Term == j.rejected.Term && j.remainingSamples > 0:
		// This replica has forgotten the leader. The others may not have seen its rejection yet.
		j.remainingSamples--
	default:
		j.rejected = Leadership{}
	}
	return j.rejected.Term
}

// deposeIfAgreed ignores the rejected leader if a majority of the voters rejects it. The successor also starts a
// PreVote. If its log is behind another follower's, that one wins after its election timeout.
func (j *leaderRejection) deposeIfAgreed(ctx context.Context) {
	rejected, isSuccessor, members := j.rejected, j.successorID == j.config.NodeID, j.GetMembers()
	if rejected.Term == 0 {
		return
	}
	rejectionCount := 0
	for _, member := range members {
		rejectedTerm := j.peers.getStatus(member).GetLeadership().GetRejectedTerm()
		if member.Voter && (member.NodeId == j.config.NodeID || rejectedTerm == rejected.Term) {
			rejectionCount++
		}
	}
	if rejectionCount <= catalog.CountVoters(members)/2 {
		return
	}
	_ = j.runInLoop(ctx, func(l *loop) {
		if l.raw.BasicStatus().GetTerm() != rejected.Term {
			return
		}
		if l.GetLeadership().NodeID != 0 {
			l.logger.Warn("deposing the leader, which a majority rejects", "leader", rejected.NodeID,
				"term", rejected.Term)
		}
		l.deposedNodeID, l.deposedUntil = rejected.NodeID, time.Now().Add(2*l.config.ElectionTimeout)
		// Neither call can fail: raft ignores them in a state to which they do not apply.
		_ = l.raw.ForgetLeader()
		if isSuccessor {
			_ = l.raw.Campaign()
		}
	})
}

// isFromDeposedLeader reports whether message must be ignored. That includes requests for votes: a leader that
// cannot append has the longest log, and would win again.
func (l *loop) isFromDeposedLeader(message *raftpb.Message) bool {
	if getNodeID(message.GetFrom()) != l.deposedNodeID {
		return false
	}
	leaderID := l.GetLeadership().NodeID
	return (leaderID == 0 || leaderID == l.deposedNodeID) && time.Now().Before(l.deposedUntil)
}
