package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func newReadIndexRequest(nodeID uint64) *raftpb.Message {
	return &raftpb.Message{From: new(getTestReplicaID(nodeID)), Entries: []*raftpb.Entry{{Data: []byte("read ID")}}}
}

func TestLeaderAnswersAReadIndexOnlyIfItFormsAQuorumWithTheFollower(t *testing.T) {
	for _, test := range []struct {
		voterCount, followerID     uint64
		hasCommitted, isAnswerable bool
	}{{3, 2, true, true}, {2, 2, true, true}, {3, 2, false, false}, {3, 9, true, false}, {4, 2, true, false}} {
		r, _ := newTestReplica(t, newVoters(test.voterCount))
		s := newSteppedLoop(t, r)
		if s.answerReadIndex(newReadIndexRequest(2)) != nil {
			t.Error("a follower answered")
		}
		requireNoError(t, s.raw.Campaign())
		kinds := []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp}
		if test.hasCommitted {
			kinds = append(kinds, raftpb.MsgAppResp)
		}
		for _, kind := range kinds {
			for nodeID := uint64(2); nodeID <= test.voterCount; nodeID++ {
				s.runUntilIdle()
				s.receiveFrom(nodeID, kind, &raftpb.Message{Index: new(uint64(2))})
			}
		}
		s.runUntilIdle()
		response := s.answerReadIndex(newReadIndexRequest(test.followerID))
		if (response != nil) != test.isAnswerable || response != nil && (response.GetIndex() != 2 || response.GetTerm() != 2) {
			t.Errorf("%+v: the response is {%v}; expected index 2 and term 2, or none", test, response)
		}
	}
}

// answerReadIndex relies on this behavior of raft.
func TestFollowerDiscardsAReadIndexFromAnEarlierTerm(t *testing.T) {
	for _, hasLeftTerm := range []bool{false, true} {
		r, _ := newTestReplica(t, newVoters(3))
		s := newSteppedLoop(t, r)
		s.receiveFrom(2, raftpb.MsgHeartbeat, &raftpb.Message{})
		if hasLeftTerm {
			requireNoError(t, s.raw.Step(&raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), From: new(getTestReplicaID(3)), To: &s.replicaID, Term: new(uint64(3)),
			}))
			s.runWithoutDisk()
		}
		batch := s.reads.join(make(chan struct{}))
		s.startReadBatch()
		s.runWithoutDisk()
		request := s.emitted[len(s.emitted)-1]
		s.receiveFrom(2, raftpb.MsgReadIndexResp, &raftpb.Message{Index: new(uint64(7)), Entries: request.Entries})
		if isConfirmed := batch.index != 0; isConfirmed == hasLeftTerm {
			t.Errorf("with hasLeftTerm=%t, the read has index %d", hasLeftTerm, batch.index)
		}
	}
}

func TestReadIndexResponseReleasesTheDeferredCommitIndex(t *testing.T) {
	s := newLeaderOfLaggingFollower(t)
	if s.flow.emptyAppends[getTestReplicaID(2)].GetCommit() != 22 {
		t.Fatalf("the deferred appends are %v; expected one with commit index 22", s.flow.emptyAppends)
	}
	s.receiveFrom(2, raftpb.MsgReadIndex, newReadIndexRequest(2))
	if s.sendReadIndexResponses(); s.flow.emptyAppends[getTestReplicaID(2)] != nil {
		t.Error("the follower's read waits for the next tick")
	}
}
