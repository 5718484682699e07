package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// blockStaging keeps a node from receiving any file of a store, by taking the name of its staging directory.
func (c *testCluster) blockStaging(nodeID, storeID uint64) (unblock func()) {
	path := filepath.Join(c.getNode(nodeID).DataDirectory, "staging", strconv.FormatUint(storeID, 10))
	c.requireNoError(os.WriteFile(path, nil, 0o600))
	return func() { c.requireNoError(os.Remove(path)) }
}

func TestMoveSurvivesAnOutageBesideALaggingReplica(t *testing.T) {
	testOutageBesideALaggingReplica(t, false)
}

func TestGroupTakesWritesDuringAnOutageBesideALaggingReplica(t *testing.T) {
	testOutageBesideALaggingReplica(t, true)
}

// One destination replica lacks the moving partition, and another is down. Meanwhile the group takes twice as
// many writes as its log normally holds.
func testOutageBesideALaggingReplica(t *testing.T, isCutOverFirst bool) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes/4)
	id := c.startMove(model.Partition, destinationGroup, &bulkmoverpb.MoveOptions{Paused: true, HoldCutover: true})
	lagging := c.getFollower(destinationGroup)
	unblock := c.blockStaging(lagging, id)
	c.runCommand("move resume %d", id)
	c.waitForState(id, stateReady)
	if isCutOverFirst {
		c.finishMove(id)
		if actual := c.getMove(id).Progress.LeftBehindNodeIds; !slices.Contains(actual, lagging) {
			t.Errorf("the move left nodes %v behind; expected node %d", actual, lagging)
		}
	}

	absent := listPeers(lagging)[0]
	c.applyToNodes(c.KillNode, absent)
	if isCutOverFirst {
		// Only one store gets these commands, so the lagging replica's log has their second copy.
		unreplicatedKey := []byte("unreplicated")
		c.requireNoError(c.client.Put(c.newContext(), model.Partition, unreplicatedKey, nil))
		c.requireNoError(c.client.Delete(c.newContext(), model.Partition, unreplicatedKey))
	}
	const normalLogCapBytes = 4 * logRetentionBytes
	other := c.loadPartition("other", destinationGroup, 2*normalLogCapBytes)
	if logBytes := c.getReplicaStatus(lagging).Node.LogBytes; logBytes < 2*normalLogCapBytes {
		t.Fatalf("the log has %d bytes; it was truncated while one replica held the partition", logBytes)
	}

	c.applyToNodes(c.StartNode, absent)
	c.finishMove(id)
	unblock()
	c.waitUntilCurrent(destinationGroup)
	for _, node := range listInitialMembers(destinationGroup) {
		c.waitUntil(func() error {
			logBytes := c.getReplicaStatus(node).Node.LogBytes
			return checkCondition(logBytes < normalLogCapBytes, "the log of node %d is %d bytes", node, logBytes)
		})
	}
	c.checkPartition(model, destinationGroup)
	c.checkPartition(other, destinationGroup)
}
