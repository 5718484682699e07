package transfer

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

var (
	leaderAddress   = clusterpb.NewPeerAddress(1, 1, "leader")
	firstAddress    = clusterpb.NewPeerAddress(1, 2, "first")
	secondAddress   = clusterpb.NewPeerAddress(1, 3, "second")
	followerAddress = clusterpb.NewPeerAddress(1, 4, "follower")
	exporterAddress = clusterpb.NewPeerAddress(1, 5, "exporter")
	receiverAddress = clusterpb.NewPeerAddress(2, 6, "receiver")
)

func TestLowPriorityExporterGetsNoBacklogOfChanges(t *testing.T) {
	session := NewSession(&Calls{}, SessionConfig{})
	session.exporters, session.LowPriorityExporter =
		[]clusterpb.PeerAddress{leaderAddress, firstAddress, secondAddress}, leaderAddress
	for hasBacklog, expected := range map[bool]clusterpb.PeerAddress{false: leaderAddress, true: firstAddress} {
		session.hasChangeBacklog = hasBacklog
		if actual := session.selectChangesExporter(clusterpb.Priority_PRIORITY_MOVE_CHANGES); actual != expected {
			t.Errorf("with hasChangeBacklog %t the exporter is %v; expected %v", hasBacklog, actual, expected)
		}
	}
}

func TestFinalBatchAvoidsALowPriorityExporterOnlyForAFastAlternative(t *testing.T) {
	session := NewSession(&Calls{}, SessionConfig{})
	session.exporters, session.LowPriorityExporter =
		[]clusterpb.PeerAddress{leaderAddress, firstAddress, secondAddress}, leaderAddress
	requireExporter := func(expected clusterpb.PeerAddress) {
		t.Helper()
		if actual := session.selectChangesExporter(clusterpb.Priority_PRIORITY_CUTOVER); actual != expected {
			t.Fatalf("the exporter is %v; expected %v", actual, expected)
		}
	}
	requireExporter(leaderAddress)
	session.acceptExport(&Item{changes: &clusterpb.ExportRequest_Changes{}}, &clusterpb.ExportResponse{
		State:    &clusterpb.StoreState{},
		Transfer: &clusterpb.Transfer{Changes: &clusterpb.ChangeBatch{File: &clusterpb.File{Size: 1 << 20}}},
	})
	for _, duration := range []time.Duration{300 * time.Millisecond, time.Second} {
		for _, follower := range session.exporters[1:] {
			requireExporter(follower)
			session.recordDelivery(&Item{exporter: follower, StartedAt: session.calls.Now.Add(-duration)})
		}
	}
	requireExporter(leaderAddress)
}

func TestLowPriorityExporterLosesABacklogAfterASlowDownload(t *testing.T) {
	calls := NewCalls(time.Now())
	session := NewSession(calls, SessionConfig{})
	session.LowPriorityExporter, session.hasChangeBacklog = leaderAddress, true
	session.Step(Position{}, []clusterpb.PeerAddress{leaderAddress, followerAddress},
		[]clusterpb.PeerAddress{receiverAddress})
	session.recordDelivery(&Item{exporter: followerAddress, StartedAt: calls.Now.Add(-2 * time.Second)})
	first := session.StartChanges(0, clusterpb.Priority_PRIORITY_MOVE_CHANGES)
	exports, _ := calls.Drain()
	calls.Deliver(exports[0].ID, &clusterpb.ExportResponse{
		State: &clusterpb.StoreState{AppliedIndex: 2},
		Transfer: &clusterpb.Transfer{
			Changes: &clusterpb.ChangeBatch{Through: 1, File: &clusterpb.File{Size: 8 << 20}},
		},
	}, nil)
	stages, _ := calls.Drain()
	calls.Now = calls.Now.Add(3 * time.Second)
	calls.Deliver(stages[0].ID, &messagepb.Empty{}, nil)
	if next := session.selectChangesExporter(
		clusterpb.Priority_PRIORITY_MOVE_CHANGES); first.exporter != leaderAddress || next != followerAddress {
		t.Errorf("the exporters are %v and %v; expected the leader, then the follower", first.exporter, next)
	}
}

func TestCatchUpRequestsHalfMoreThanTheWriteRate(t *testing.T) {
	calls := NewCalls(time.Now())
	session := NewSession(calls, SessionConfig{})
	session.Step(Position{WrittenBytesPerSecond: 30e6}, []clusterpb.PeerAddress{exporterAddress},
		[]clusterpb.PeerAddress{receiverAddress})
	session.StartChanges(0, clusterpb.Priority_PRIORITY_MOVE_CHANGES)
	exports, _ := calls.Drain()
	calls.Deliver(exports[0].ID, &clusterpb.ExportResponse{
		State:    &clusterpb.StoreState{},
		Transfer: &clusterpb.Transfer{Changes: &clusterpb.ChangeBatch{File: &clusterpb.File{Size: 1 << 20}}},
	}, nil)
	stages, _ := calls.Drain()
	for _, call := range []Call{exports[0], stages[0]} {
		if rate := call.Request.(pacing.Work).GetMinBytesPerSecond(); rate != 45e6 {
			t.Errorf("the %T has a minimum rate of %d bytes per second; expected 45 MB/s", call.Request, rate)
		}
	}
}
