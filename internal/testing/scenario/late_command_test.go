package scenario

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
)

func TestGroupRefusesACreationFromBeforeItsRebuild(t *testing.T) {
	c := startCluster(t)
	c.newRecordSet("resident", sourceGroup)
	earlierHistory := &clusterpb.LogHistory{Incarnation: c.getGroupStatus(sourceGroup).Incarnation - 1}
	creation := &clusterpb.Command_CreatePartition{CreatePartition: &clusterpb.CreatePartition{Partition: "late", Id: 1000}}
	c.waitUntil(func() error {
		_, err := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(sourceGroup))).Propose(
			transport.AddExpectedHistory(c.newContext(), earlierHistory), &clusterpb.Command{Kind: creation})
		if err == nil {
			t.Fatalf("group %d has applied a creation for the history {%v}", sourceGroup, earlierHistory)
		}
		return checkCondition(strings.Contains(err.Error(), "the command is for incarnation"), "Propose has returned %v", err)
	})
}
