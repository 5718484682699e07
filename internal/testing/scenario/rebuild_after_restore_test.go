package scenario

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// See journal/bugs/old-disks.md#accepted-restore-blocks-rebuild.
func TestGroupIsRebuiltAfterEmptyNodesHaveAdoptedARestore(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	restoreGroup := c.backUpGroup(sourceGroup)
	records.putRecord("abandoned", "value")
	c.waitUntilRecorded(nodes...)
	restoreGroup()
	c.applyToNodes(c.StartNode, nodes...)
	c.waitUntilFenced("disk", nodes...)
	c.acceptSourceRestore()
	c.waitUntilCurrent(sourceGroup)
	// A node can join again after the restore, and a rebuild must be on the recorded voters.
	c.waitUntilRecorded(nodes...)
	c.waitUntil(func() error {
		recorder := clustergrpc.NewProgressRecorderClient(c.getConnection(c.getLeader(controlGroup)))
		progress, err := recorder.GetGroupProgress(c.newContext(), &clusterpb.GetGroupProgressRequest{Group: sourceGroup})
		return checkCondition(len(progress.GetVoters()) == len(nodes), "the record is %v, with error %v", progress, err)
	})

	survivorID := nodes[2]
	c.applyToNodes(c.destroyNode, listPeers(survivorID)...)
	c.applyToNodes(c.StartNode, listPeers(survivorID)...)
	for _, id := range listPeers(survivorID) {
		c.waitUntil(func() error {
			return checkCondition(c.getReplicaStatus(id).RestoreCount > 0, "node %d has not adopted the restore", id)
		})
	}
	c.requireNoError(errors.Join(c.destroyNode(survivorID), c.StartNode(survivorID)))
	c.rebuildGroup(sourceGroup)
	c.waitUntilCurrent(sourceGroup)
	c.runCommand("partition drop %s --yes", records.partition)
	records = c.newRecordSet(records.partition, sourceGroup)
	records.putRecord("key", "value")
	records.checkRecords(sourceGroup)
}
