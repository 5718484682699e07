package transfer

import "testing"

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
