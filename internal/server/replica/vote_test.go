package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
)

// newCandidateLoop returns a candidate of term 2, whose term and vote wait in the append queue.
func newCandidateLoop(t *testing.T, r *Replica) *steppedLoop {
	s := newSteppedLoop(t, r)
	requireNoError(t, s.raw.Campaign())
	s.runUntilIdle()
	s.receiveFrom(2, raftpb.MsgPreVoteResp, &raftpb.Message{})
	return s
}

func TestVoteRequestIsSentOnlyWithDurableTerm(t *testing.T) {
	members := newVoters(3)
	members[1].Address = "node-2.invalid:1"
	r, fs := newTestReplica(t, members)
	disksAtRequest := make(chan *vfs.MemFS, 1)
	// A closed sender dials nothing, and passes each message to its failure callback.
	r.sender.Close()
	r.sender = transport.NewRaftSender(nil, r.Deliver, func(message *raftpb.Message) {
		if message.GetType() == raftpb.MsgVote {
			disksAtRequest <- fs.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	r.sender.Close()
	loopErrors := startLoop(t, newCandidateLoop(t, r).loop)
	select {
	case err := <-loopErrors:
		t.Fatalf("the loop ended without a vote request: %v", err)
	case disk := <-disksAtRequest:
		recovered, err := raftlog.Open(disk, r.getLogDirectory())
		requireNoError(t, err)
		defer recovered.Close()
		if state, _, _ := recovered.InitialState(); state.GetTerm() != 2 || state.GetVote() != getTestReplicaID(1) {
			t.Errorf("a crash after the vote request of term 2 keeps the hard state %v", state)
		}
	}
}

func TestElectionTimeoutExcludesSyncOfOwnVote(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	s := newCandidateLoop(t, r)
	for _, expected := range []raft.StateType{raft.StateCandidate, raft.StatePreCandidate} {
		for range 2 * electionTicks {
			s.tick()
		}
		if state := s.raw.BasicStatus().RaftState; state != expected {
			t.Fatalf("the replica is in %v; expected %v", state, expected)
		}
		s.runUntilIdle()
	}
}

func TestElectionTimeoutGrowsUntilALeaderIsKnown(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	s := newSteppedLoop(t, r)
	countTicksAfter := func(kind raftpb.MessageType, term uint64) (tickCount int) {
		requireNoError(t, s.receiveMessage(&raftpb.Message{
			Type: kind.Enum(), From: new(getTestReplicaID(2)), To: &s.replicaID, Term: &term,
			LogTerm: new(uint64(1)), Index: new(uint64(1)),
		}))
		for s.runUntilIdle(); s.raw.BasicStatus().RaftState == raft.StateFollower; tickCount++ {
			s.tick()
		}
		return tickCount
	}
	for failedCount := range 4 {
		tickCount := countTicksAfter(raftpb.MsgVote, uint64(2+failedCount))
		if tickCount < electionTicks<<max(failedCount-1, 0) {
			t.Errorf("after %d failed elections, the timeout is %d ticks", failedCount, tickCount)
		}
	}
	if tickCount := countTicksAfter(raftpb.MsgHeartbeat, 5); tickCount >= 2*electionTicks {
		t.Errorf("after a leader's heartbeat, the timeout is %d ticks", tickCount)
	}
}
