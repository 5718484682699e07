package transfer

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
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
