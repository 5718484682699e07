package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/leadership"
)

// newFollowerLoop returns the loop of node 1, which has ownDelay and has just heard from its leader, node 2.
func newFollowerLoop(t *testing.T, ownDelay time.Duration) *steppedLoop {
	r, _ := newTestReplica(t, newVoters(3))
	s := newSteppedLoop(t, r)
	s.receiveFrom(2, raftpb.MsgHeartbeat, &raftpb.Message{})
	s.runUntilIdle()
	own := &clusterpb.DelayReport{MeanNs: int64(ownDelay), SustainedNs: int64(ownDelay)}
	r.succession.decision.Store(&decision{
		leader: r.GetLeadership(), timeoutFactor: 1,
		view: leadership.View{NodeID: 1, LeaderID: 2, Members: []leadership.Member{
			{NodeID: 1, Delay: own}, {NodeID: 2, Delay: &clusterpb.DelayReport{}},
			{NodeID: 3, Delay: &clusterpb.DelayReport{}},
		}},
	})
	return s
}

func TestFollowersStandForElectionInTurn(t *testing.T) {
	for ownDelay, expectedTickCount := range map[time.Duration]int{
		time.Millisecond: firstCampaignTicks, time.Second: firstCampaignTicks + campaignSpacingTicks,
	} {
		s, tickCount := newFollowerLoop(t, ownDelay), 0
		for ; s.raw.BasicStatus().RaftState == raft.StateFollower; tickCount++ {
			s.tick()
		}
		if tickCount != expectedTickCount {
			t.Errorf("at a delay of %v, a PreVote starts after %d ticks; expected %d",
				ownDelay, tickCount, expectedTickCount)
		}
	}
}

func TestFollowerGrantsAPreVoteOnlyWhileItsLeaderIsSilent(t *testing.T) {
	s := newFollowerLoop(t, 0)
	isGrantedAfter := func(tickCount int) bool {
		s.receiveFrom(2, raftpb.MsgHeartbeat, &raftpb.Message{})
		for range tickCount {
			s.tick()
		}
		requireNoError(t, s.receiveMessage(&raftpb.Message{
			Type: raftpb.MsgPreVote.Enum(), From: new(getTestReplicaID(3)), To: &s.replicaID, Term: new(uint64(3)),
			LogTerm: new(uint64(2)), Index: new(uint64(9)),
		}))
		return s.raw.BasicStatus().Lead == 0
	}
	for _, tickCount := range []int{minSilentTicks - 1, minSilentTicks, minSilentTicks - 1} {
		if isGranted := isGrantedAfter(tickCount); isGranted != (tickCount >= minSilentTicks) {
			t.Errorf("after %d silent ticks, the PreVote is granted: %t", tickCount, isGranted)
		}
	}
}

func TestFollowerDoesNotWaitForALeaderThatHasSteppedDown(t *testing.T) {
	s := newFollowerLoop(t, 0)
	requireNoError(t, s.receiveMessage(&raftpb.Message{
		Type: raftpb.MsgPreVote.Enum(), From: new(getTestReplicaID(2)), To: &s.replicaID, Term: new(uint64(3)),
		LogTerm: new(uint64(2)), Index: new(uint64(9)),
	}))
	for range campaignSpacingTicks {
		s.tick()
	}
	if state := s.raw.BasicStatus().RaftState; state != raft.StatePreCandidate {
		t.Errorf("%d ticks after its leader's PreVote, the follower is in %v; expected its own", campaignSpacingTicks, state)
	}
}

func TestLeaderThatStepsDownStartsAPreVoteAtOnce(t *testing.T) {
	s := newLeaderOfLaggingFollower(t)
	for s.raw.BasicStatus().RaftState == raft.StateLeader {
		s.tick()
	}
	if state := s.raw.BasicStatus().RaftState; state != raft.StatePreCandidate {
		t.Errorf("the former leader is in %v; expected a PreVote", state)
	}
}
