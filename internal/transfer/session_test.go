package transfer

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/pacing"
)

func TestSparedExporterHasOneItemWhileTwoOthersAreUsable(t *testing.T) {
	session := NewSession(&Calls{}, SessionConfig{})
	session.exporters, session.SparedExporter = []string{"first", "second", "leader"}, "leader"
	counts := map[string]int{}
	for range WindowChunks {
		exporter := session.selectChunkExporter()
		session.Items = append(session.Items, &Item{exporter: exporter})
		counts[exporter]++
	}
	if counts["leader"] != 1 {
		t.Errorf("the items by exporter are %v; expected 1 for the leader", counts)
	}
	session.exporters = session.exporters[1:]
	if exporter := session.selectChunkExporter(); exporter != "leader" {
		t.Errorf("with one follower the exporter is %q; expected the leader", exporter)
	}
}

func TestSparedExporterGetsNoBacklogOfChanges(t *testing.T) {
	session := NewSession(&Calls{}, SessionConfig{})
	session.exporters, session.SparedExporter = []string{"leader", "first", "second"}, "leader"
	for hasBacklog, expected := range map[bool]string{false: "leader", true: "first"} {
		session.hasChangeBacklog = hasBacklog
		if actual := session.selectChangesExporter(clusterpb.Priority_PRIORITY_MOVE_CHANGES); actual != expected {
			t.Errorf("with hasChangeBacklog %t the exporter is %q; expected %q", hasBacklog, actual, expected)
		}
	}
}

func TestFinalBatchAvoidsASparedExporterOnlyForAFastAlternative(t *testing.T) {
	session := NewSession(&Calls{}, SessionConfig{})
	session.exporters, session.SparedExporter = []string{"leader", "first", "second"}, "leader"
	requireExporter := func(expected string) {
		t.Helper()
		if actual := session.selectChangesExporter(clusterpb.Priority_PRIORITY_CUTOVER); actual != expected {
			t.Fatalf("the exporter is %q; expected %q", actual, expected)
		}
	}
	requireExporter("leader")
	session.acceptExport(&Item{changes: &clusterpb.ExportRequest_Changes{}}, &clusterpb.ExportResponse{
		State: &clusterpb.StoreState{}, Transfer: &clusterpb.Transfer{Changes: &clusterpb.ChangeBatch{File: &clusterpb.File{Size: 1 << 20}}},
	})
	for _, duration := range []time.Duration{300 * time.Millisecond, time.Second} {
		for _, follower := range session.exporters[1:] {
			requireExporter(follower)
			session.updateDemotion(&Item{exporter: follower, StartedAt: session.calls.Now.Add(-duration)})
		}
	}
	requireExporter("leader")
}

func TestSparedExporterLosesABacklogAfterASlowDownload(t *testing.T) {
	calls := NewCalls(time.Now())
	session := NewSession(calls, SessionConfig{})
	session.SparedExporter, session.hasChangeBacklog = "leader", true
	session.Step(Position{}, []string{"leader", "follower"}, []string{"receiver"})
	session.updateDemotion(&Item{exporter: "follower", StartedAt: calls.Now.Add(-2 * time.Second)})
	first := session.StartChanges(0, clusterpb.Priority_PRIORITY_MOVE_CHANGES)
	exports, _ := calls.Drain()
	calls.Deliver(exports[0].ID, &clusterpb.ExportResponse{
		State:    &clusterpb.StoreState{AppliedIndex: 2},
		Transfer: &clusterpb.Transfer{Changes: &clusterpb.ChangeBatch{Through: 1, File: &clusterpb.File{Size: 8 << 20}}},
	}, nil)
	stages, _ := calls.Drain()
	calls.Now = calls.Now.Add(3 * time.Second)
	calls.Deliver(stages[0].ID, &bulkmoverpb.Empty{}, nil)
	if next := session.selectChangesExporter(clusterpb.Priority_PRIORITY_MOVE_CHANGES); first.exporter != "leader" || next != "follower" {
		t.Errorf("the exporters are %q and %q; expected the leader, then the follower", first.exporter, next)
	}
}

func TestCatchUpRequestsHalfMoreThanTheWriteRate(t *testing.T) {
	calls := NewCalls(time.Now())
	session := NewSession(calls, SessionConfig{})
	session.Step(Position{WrittenBytesPerSecond: 30e6}, []string{"exporter"}, []string{"receiver"})
	session.StartChanges(0, clusterpb.Priority_PRIORITY_MOVE_CHANGES)
	exports, _ := calls.Drain()
	calls.Deliver(exports[0].ID, &clusterpb.ExportResponse{
		State: &clusterpb.StoreState{}, Transfer: &clusterpb.Transfer{Changes: &clusterpb.ChangeBatch{File: &clusterpb.File{Size: 1 << 20}}},
	}, nil)
	stages, _ := calls.Drain()
	for _, call := range []Call{exports[0], stages[0]} {
		if rate := call.Request.(pacing.Work).GetMinBytesPerSecond(); rate != 45e6 {
			t.Errorf("the %T has a minimum rate of %d bytes per second; expected 45 MB/s", call.Request, rate)
		}
	}
}
