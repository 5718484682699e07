package replica

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func newAnswer(appliedIndex uint64) *clusterpb.ReplicaStatus {
	return &clusterpb.ReplicaStatus{
		LeaderNodeId: 2, Term: 2, AppliedIndex: appliedIndex, Node: &bulkmoverpb.NodeStatus{AppliedIndex: appliedIndex},
	}
}

func TestPeerIsNotCaughtUpWithAnIndexFromBeforeAGap(t *testing.T) {
	known := &peer{startedAt: time.Now()}
	answer := func(peerIndex, startIndex, latestIndex uint64, roundTrip time.Duration) bool {
		now := known.startedAt.Add(roundTrip)
		known.recordAnswer(newAnswer(peerIndex), startIndex, latestIndex, exchangeInterval, now)
		known.startedAt = now.Add(exchangeInterval)
		return known.isCaughtUp
	}
	if !answer(10, 10, 10, time.Millisecond) {
		t.Fatal("a peer with this replica's index is not caught up")
	}
	// The group commits indexes 11 to 50 during the exchange that the resumed peer answers.
	known.recordFailure(known.startedAt.Add(exchangeTimeout))
	if answer(10, 10, 50, exchangeTimeout/2) || answer(49, 50, 50, time.Millisecond) {
		t.Fatal("a peer that lacks what was committed during its outage is caught up")
	}
	// A slow link and steady writes are no gap.
	for index := uint64(50); index < 55; index++ {
		if !answer(index, index+1, index+2, exchangeTimeout*9/10) {
			t.Fatalf("a peer that is one exchange behind, at index %d, is not caught up", index)
		}
	}
}

func TestReplicaIsNotReadyOnAnswersFromBeforeItsPause(t *testing.T) {
	const pauseDuration = 3 * time.Second
	r, _ := newTestReplica(t, newVoters(3))
	r.isRunning.Store(true)
	r.peers.findings.Proof.IsProven = true
	known := &peer{}
	r.peers.peers[2] = known
	// An interval of an hour keeps the test's own delays from counting as a pause.
	answerNow := func(answer *clusterpb.ReplicaStatus) {
		known.startedAt = time.Now()
		known.recordAnswer(answer, 0, 0, time.Hour, time.Now())
	}
	answerBeforePause := func(roundTrip time.Duration) {
		*known = peer{startedAt: time.Now().Add(-pauseDuration)}
		known.recordAnswer(newAnswer(r.appliedIndex), 0, 0, exchangeInterval, known.startedAt.Add(roundTrip))
	}
	for role, leader := range map[string]Leadership{"follower": {NodeID: 2, Term: 2}, "leader": {NodeID: 1, Term: 2, IsLeader: true}} {
		r.leadership.Store(&leader)
		*known = peer{}
		answerNow(newAnswer(r.appliedIndex))
		requireNoError(t, r.CheckReady())
		for _, roundTrip := range []time.Duration{time.Millisecond, pauseDuration} {
			if answerBeforePause(roundTrip); r.CheckReady() == nil {
				t.Errorf("the %s is ready on an answer that it requested before its pause, and read after %v", role, roundTrip)
			}
		}
		later := newAnswer(r.appliedIndex + 40)
		if leader.IsLeader {
			later.Term++
		}
		if answerNow(later); r.CheckReady() == nil {
			t.Errorf("the %s is ready after its pause, although its peer has answered %v", role, later)
		}
	}
}

func TestLeaderThatStepsDownDuringTheCheckIsNotReady(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	r.isRunning.Store(true)
	r.peers.findings.Proof.IsProven = true
	r.leadership.Store(&Leadership{NodeID: 1, Term: 1, IsLeader: true})
	own := r.GetStatus()
	r.leadership.Store(&Leadership{NodeID: 2, Term: 2})
	r.peers.peers[2] = &peer{startedAt: time.Now()}
	r.peers.peers[2].recordAnswer(newAnswer(r.appliedIndex+40), 0, 0, time.Hour, time.Now())
	if r.checkReady(own) == nil {
		t.Error("the former leader is ready in its successor's term, without that node's entries")
	}
}
