package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestFormatVersionFollowsClusterVersionWhichNeverFalls(t *testing.T) {
	c := newTestCatalog(t)
	for _, step := range []struct{ version, expectedVersion, expectedFormat uint32 }{{4, 4, 3}, {5, 5, 5}, {4, 5, 5}, {5, 5, 5}, {6, 6, 6}, {5, 6, 6}} {
		c.requireAccepted(clusterpb.NewSetClusterVersion(step.version))
		decoded, err := Decode(c.encodeState())
		if err != nil || decoded.GetClusterVersion() != step.expectedVersion || decoded.state.FormatVersion != step.expectedFormat {
			t.Fatalf("%+v left %v (error: %v)", step, decoded, err)
		}
	}
	c.state.ClusterVersion, c.state.FormatVersion = 7, 7
	if _, err := Decode(c.encodeState()); err == nil {
		t.Error("Decode accepted cluster version 7")
	}
}
