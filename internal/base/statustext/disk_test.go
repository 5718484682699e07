package statustext

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestFullDisksAreProblems(t *testing.T) {
	const outage = "Group 1 refuses writes for lack of disk space."
	for freeMiB, isOutage := range map[[3]uint64]bool{{60, 900, 900}: true, {900, 60, 60}: true, {900, 900, 60}: false} {
		group := &bulkmoverpb.GroupStatus{Id: 1, LeaderNodeId: 1}
		for index, size := range freeMiB {
			group.Nodes = append(group.Nodes, &bulkmoverpb.NodeStatus{
				Id: uint64(index + 1), Address: "localhost:1", Voter: true, Live: true, Version: "1", FreeDiskBytes: size << 20,
			})
		}
		problems := ListProblems([]*bulkmoverpb.GroupStatus{group})
		if len(problems) == 0 || slices.Contains(problems, outage) != isOutage {
			t.Errorf("with %v MiB free, the problems are %q", freeMiB, problems)
		}
	}
}
