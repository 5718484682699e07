package scenario

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// startOnRebootedHosts starts the nodes of groups, which must be down, without their sync markers.
func (c *testCluster) startOnRebootedHosts(groups ...uint64) {
	for _, group := range groups {
		c.applyToNodes(c.rebootHost, listInitialMembers(group)...)
		c.applyToNodes(c.StartNode, listInitialMembers(group)...)
	}
	c.client = c.newClient()
}

func TestRestoredControlGroupExcludesItsAbandonedCommandsAndRecords(t *testing.T) {
	c := startCluster(t)
	c.waitUntilRecorded(c.getLeader(sourceGroup), c.getLeader(destinationGroup))
	restoreFirst, restoreDestination := c.backUpGroup(controlGroup), c.backUpGroup(destinationGroup)
	c.newRecordSet("abandoned", destinationGroup)
	origin := c.getGroupStatus(destinationGroup).Inventory.LatestOrigin
	restoreAbandoned := c.backUpGroup(controlGroup)
	restoreDestination()
	restoreFirst()
	c.startOnRebootedHosts(controlGroup, destinationGroup)
	records := c.newRecordSet("later", destinationGroup)
	records.putRecord("key", "value")
	if reused := c.getGroupStatus(destinationGroup).Inventory.LatestOrigin; reused.GetOperationId() != origin.GetOperationId() {
		t.Fatalf("the creations have the origins {%v} and {%v}; expected one ID", origin, reused)
	}

	late := &clusterpb.Command{ControlStartId: origin.GetStartId(), Kind: &clusterpb.Command_CreatePartition{
		CreatePartition: &clusterpb.CreatePartition{Partition: "later", Id: origin.GetOperationId() + 1},
	}}
	c.waitUntil(func() error {
		_, err := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(sourceGroup))).Propose(c.newContext(), late)
		if err == nil {
			t.Fatalf("group %d has applied {%v} from before the control group's restore", sourceGroup, late)
		}
		return checkCondition(strings.Contains(err.Error(), "has adopted start"), "Propose has returned %v", err)
	})

	restoreAbandoned()
	c.startOnRebootedHosts(controlGroup)
	c.waitUntil(func() error {
		_, err := bulkmoverpb.NewAdminClient(c.getConnection(c.getLeader(controlGroup))).CreatePartition(c.newContext(),
			&bulkmoverpb.CreatePartitionRequest{Name: "later", Group: sourceGroup})
		if err == nil {
			t.Fatal(`the abandoned records have created a second partition "later"`)
		}
		return checkCondition(strings.Contains(err.Error(), "disks are old"), "the creation failed with %v", err)
	})
}
