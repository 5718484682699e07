package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// admitFollowerRead returns a redirect unless this follower has a current copy of partition name. It passes on no other
// refusal, because its catalog can be outdated until it has a read index.
func (r *Replica) admitFollowerRead(leader Leadership, name string) error {
	if leader.NodeID != 0 && r.isLogProven() {
		if _, err := r.admitRequest(Leadership{IsLeader: true}, name, (*catalog.Catalog).ResolveRead); err == nil {
			return nil
		}
	}
	return r.NewNotLeaderError()
}

// answerReadIndex returns the response to a follower's MsgReadIndex, or nil if that needs a round of heartbeats.
//
// With at most three voters, this leader and the follower are a quorum. raft discards a response from an earlier term, so
// one that the follower accepts shows that neither had left this term when the read began. No later leader existed then,
// and this commit index covers every acknowledged write. No configuration is joint, because each change has one member.
func (l *loop) answerReadIndex(request *raftpb.Message) *raftpb.Message {
	status := l.raw.BasicStatus()
	// Until an entry of its term has committed, a leader's commit index can be behind that of the previous one.
	if status.RaftState != raft.StateLeader || l.appliedTerm != status.GetTerm() {
		return nil
	}
	if voterIDs := l.listOtherVoters(); len(voterIDs) > 2 || !slices.Contains(voterIDs, request.GetFrom()) {
		return nil
	}
	return &raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), From: &l.replicaID, To: request.From, Term: new(status.GetTerm()),
		Index: new(status.GetCommit()), Entries: request.Entries,
	}
}

// ListFollowerReadReports returns the latest report of each live peer, by node ID.
func (r *Replica) ListFollowerReadReports() map[uint64]*clusterpb.FollowerReadReport {
	reports := map[uint64]*clusterpb.FollowerReadReport{}
	for _, member := range r.peers.getMembers() {
		if report := r.peers.getStatus(member).GetFollowerReads(); report != nil {
			reports[member.NodeId] = report
		}
	}
	return reports
}
