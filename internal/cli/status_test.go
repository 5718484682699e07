package cli

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestStatusTellsSourceBuildsOfTwoReleasesApart(t *testing.T) {
	var output strings.Builder
	table := newTextTable(&output)
	writeVersions(table, []*bulkmoverpb.GroupStatus{{Nodes: []*bulkmoverpb.NodeStatus{
		{Id: 1, Live: true, Version: "(devel)"}, {Id: 2, Live: true, Version: "(devel)", MaxClusterVersion: 5},
	}}})
	const expected = "Version (devel) (supports cluster version 4) on nodes 1\nVersion (devel) (supports cluster version 5) on nodes 2\n"
	if err := table.flush(); err != nil || output.String() != expected {
		t.Errorf("the output is %q, with error %v; expected %q", output.String(), err, expected)
	}
}
