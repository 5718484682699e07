package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func newCatchingUpMover(now time.Time, source *clusterpb.StoreReport) *Mover {
	m := New(transfer.NewCalls(now), Config{}, &clusterpb.OutgoingMove{
		Spec: &clusterpb.MoveSpec{Id: 1, Destination: &clusterpb.GroupAddress{Id: 2}},
	})
	m.sources.Replicas = []*transfer.WatchedReplica{{IsLive: true, Report: source}}
	m.session = transfer.NewSession(m.calls, transfer.SessionConfig{})
	return m
}

// Each batch takes 35 s, so only one has been applied when the first period ends.
func TestBatchInFlightCountsTowardsTheSendingRate(t *testing.T) {
	const sentBytesPerSecond, batchSeconds, durationSeconds = 50_000, 35, 600
	m := newCatchingUpMover(time.Unix(1, 0),
		&clusterpb.StoreReport{State: &clusterpb.StoreState{}, WrittenBytesPerSecond: sentBytesPerSecond * 9 / 10})
	batch := &transfer.Item{Phase: transfer.Staging, Transfer: &clusterpb.Transfer{
		Changes: &clusterpb.ChangeBatch{LogicalBytes: sentBytesPerSecond * batchSeconds},
	}}
	m.session.Items = []*transfer.Item{batch}
	for second := uint64(1); second < durationSeconds; second++ {
		if m.calls.Now = m.calls.Now.Add(time.Second); second%batchSeconds == 0 {
			m.copy.catchUp.sentBytes += batch.GetLogicalBytes()
		}
		if m.abortIfBacklogPersists(true, durationSeconds-second); m.abortReason != "" {
			t.Fatalf("the move aborted at second %d: %s", second, m.abortReason)
		}
	}
}

// The writes that have waited for an election arrive at once, when the new mover takes its first sample.
func TestBurstAfterALeaderChangeDoesNotAbortAMoveThatGains(t *testing.T) {
	const sentBytesPerSecond, electionSecond, durationSeconds = 1_000_000, 90, 600
	source := &clusterpb.StoreReport{State: &clusterpb.StoreState{}}
	m := newCatchingUpMover(time.Unix(1, 0), source)
	for second := uint64(1); second < durationSeconds; second++ {
		if source.WrittenBytesPerSecond = sentBytesPerSecond * 8 / 10; second == electionSecond {
			source.CatchUp, source.WrittenBytesPerSecond = m.sources.CatchUp, 2*sentBytesPerSecond
			m = newCatchingUpMover(m.calls.Now, source)
		}
		m.calls.Now = m.calls.Now.Add(time.Second)
		m.copy.catchUp.sentBytes += sentBytesPerSecond
		if m.abortIfBacklogPersists(true, durationSeconds-second); m.abortReason != "" {
			t.Fatalf("the move aborted at second %d: %s", second, m.abortReason)
		}
	}
}
