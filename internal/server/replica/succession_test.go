package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/leadership"
)

// ruleFixture applies the rule to node 1 as the leader of three voters.
type ruleFixture struct {
	*testing.T
	*Replica
	meter   delayMeter
	history leadership.History
	judge   leadership.Judge
}

func newRuleFixture(t *testing.T) *ruleFixture {
	r, _ := newTestReplica(t, newVoters(3))
	r.leadership.Store(&Leadership{NodeID: 1, Term: 2, IsLeader: true})
	f := &ruleFixture{T: t, Replica: r, meter: delayMeter{Replica: r}}
	f.setPeerSample(2, leadership.Sample{leadership.LogSync: time.Millisecond})
	f.setPeerSample(3, leadership.Sample{})
	return f
}

// setPeerSample makes nodeID a live and current peer whose samples all equal sample.
func (f *ruleFixture) setPeerSample(nodeID uint64, sample leadership.Sample) {
	var history leadership.History
	for range leadership.LongWindow {
		history.Add(sample)
	}
	setPeerStatus(f.Replica, nodeID,
		&clusterpb.ReplicaStatus{Leadership: &clusterpb.LeadershipReport{Delay: history.NewReport()}})
	f.peers.peers[nodeID].isCatalogCurrent = true
}

func (f *ruleFixture) setPeerFault(nodeID uint64, cause leadership.Cause) {
	var sample leadership.Sample
	sample.SetFault(cause, true)
	f.setPeerSample(nodeID, sample)
}

// requireSuccessor takes sampleCount samples, and checks the last decision.
func (f *ruleFixture) requireSuccessor(sampleCount int, expectedID uint64, expectedCause string) {
	f.Helper()
	var successorID uint64
	var report *clusterpb.DelayReport
	for index := range sampleCount {
		f.history.Add(f.meter.takeSample(time.Now().Add(time.Duration(index) * leadership.SampleInterval)))
		report = f.history.NewReport()
		view := f.newView(f.GetLeadership(), report)
		successorID, _ = f.judge.Decide(&view)
	}
	if successorID != expectedID || expectedID != 0 && report.Cause != expectedCause {
		f.Errorf("the successor is node %d for the cause %q; expected node %d for %q", successorID, report.Cause,
			expectedID, expectedCause)
	}
}

func TestLeaderWithFullDiskFindsSuccessorWithoutThatFault(t *testing.T) {
	f := newRuleFixture(t)
	f.requireSuccessor(1, 0, "")
	f.disk.Store(&diskSpace{})
	f.setPeerFault(3, leadership.FullDisk)
	f.requireSuccessor(1, 2, "full_disk")
	f.setPeerFault(2, leadership.FullDisk)
	f.requireSuccessor(1, 0, "")
}

func TestLeaderWithUnfinishedLogSyncFindsSuccessor(t *testing.T) {
	f := newRuleFixture(t)
	// A sync within its allowance is no delay. A negative allowance makes the next sync an hour old.
	f.syncTimer.Start(time.Minute)
	f.requireSuccessor(leadership.ShortWindow, 0, "")
	f.syncTimer.Stop()
	f.syncTimer.Start(-time.Hour)
	f.requireSuccessor(leadership.ShortWindow, 3, "log_sync")
}

func TestSuccessorHasACurrentCatalog(t *testing.T) {
	f := newRuleFixture(t)
	f.disk.Store(&diskSpace{})
	f.peers.peers[3].isCatalogCurrent = false
	f.requireSuccessor(1, 2, "full_disk")
}

func TestLeaderThatCannotFlushFindsSuccessor(t *testing.T) {
	f := newRuleFixture(t)
	f.setPeerFault(2, leadership.LateFlush)
	f.unflushed.Store(&flushRequest{index: 9, requestedAt: time.Now()})
	f.requireSuccessor(1, 0, "")
	f.unflushed.Store(&flushRequest{index: 9, requestedAt: time.Now().Add(-2 * stalledFlushTimeout)})
	f.requireSuccessor(1, 3, "late_flush")
}

func TestNewFlushOfOldTruncationPointIsNotStalled(t *testing.T) {
	f := newRuleFixture(t)
	truncator := &truncator{replica: f.Replica, latest: truncationPoint{index: 9,
		capturedAt: time.Now().Add(-2 * stalledFlushTimeout)}}
	truncator.flushStores(t.Context())
	f.requireSuccessor(1, 0, "")
}

func TestLeaderThatCannotCommitFindsSuccessorUnlessItsFollowersAreTheCause(t *testing.T) {
	f := newRuleFixture(t)
	requireNoError(t, f.log.Append(&raftpb.HardState{Term: new(uint64(2))}, []*raftpb.Entry{{Index: new(uint64(2)),
		Term: new(uint64(2))}}))
	f.requireSuccessor(leadership.ShortWindow/2, 0, "")
	f.requireSuccessor(2*leadership.ShortWindow, 3, "commit")
	f.setPeerSample(2, leadership.Sample{leadership.LogSync: time.Second})
	f.setPeerSample(3, leadership.Sample{leadership.LogSync: time.Second})
	f.requireSuccessor(2*leadership.ShortWindow, 0, "")
}

func TestHeartbeatIsDeliveredPastAFullInbox(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	r.isRunning.Store(true)
	for range inboxLength {
		requireNoError(t, r.Deliver(t.Context(), newMessageFromLeader(raftpb.MsgApp, 1)))
	}
	delivered := make(chan error, 1)
	go func() { delivered <- r.Deliver(t.Context(), newMessageFromLeader(raftpb.MsgHeartbeat, 1)) }()
	select {
	case err := <-delivered:
		requireNoError(t, err)
	case <-time.After(20 * time.Second):
		t.Fatal("the heartbeat waits behind the appends")
	}
}

func TestFollowerWaitsLongerForAnOverloadedLeader(t *testing.T) {
	for queueing, expectedFactor := range map[time.Duration]int{0: 1, time.Hour: 3} {
		r, _ := newTestReplica(t, newVoters(3))
		raftLoop, err := newLoop(r)
		requireNoError(t, err)
		requireNoError(t, raftLoop.receiveMessage(newMessageFromLeader(raftpb.MsgHeartbeat, 1)))
		setPeerStatus(r, 2,
			&clusterpb.ReplicaStatus{Leadership: &clusterpb.LeadershipReport{QueueingNs: int64(queueing)}})
		latest := &decision{leader: Leadership{NodeID: 2, Term: 2}}
		latest.timeoutFactor = r.computeTimeoutFactor(latest)
		r.succession.decision.Store(latest)
		tickCount := 0
		for ; raftLoop.raw.BasicStatus().Lead != 0; tickCount++ {
			raftLoop.tick()
		}
		if expectedCount := expectedFactor * firstCampaignTicks; tickCount != expectedCount {
			t.Errorf("at a queueing delay of %v, an election starts after %d ticks; expected %d", queueing, tickCount,
				expectedCount)
		}
	}
}
