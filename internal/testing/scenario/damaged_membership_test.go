package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The two voters lag until they have the block, and its only intact copy is on a node that exports nothing while it
// is fenced.
func TestOldDiskRejoinsWhileItsPeersWaitForItsBlock(t *testing.T) {
	const damagedIndex = 500
	c := startCluster(t)
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	oldNodeID, damagedNodeIDs, key := members[0], members[1:], formatRecordKey(damagedIndex)
	restoreDisk := c.backUpDisk(oldNodeID)
	c.newRecordSet("later", destinationGroup).putRecord("key", "value")
	c.checkReplicas("later", destinationGroup)
	c.waitUntilPeersRecordLog(oldNodeID)

	c.applyToNodes(c.KillNode, oldNodeID)
	restoreDisk()
	records.damageRecordAfterWrite(damagedIndex, damagedNodeIDs...)
	c.applyToNodes(c.StartNode, damagedNodeIDs...)
	c.waitUntil(func() error {
		isLagging := func(nodeID uint64) bool { return len(c.getReplicaStatus(nodeID).LaggingStoreIds) > 0 }
		return checkCondition(slices.ContainsFunc(damagedNodeIDs, isLagging), "the write has stopped no voter")
	})
	c.applyToNodes(c.StartNode, oldNodeID)

	c.waitForRecord(records, key)
	c.waitUntilCurrent(destinationGroup)
	records.checkRecords(destinationGroup)
	c.checkReplicas(records.partition, destinationGroup)
}

// The operator deletes the data directory of a removed node.
func TestNodeWithTheOnlyIntactBlockIsNotRemoved(t *testing.T) {
	const damagedIndex = 500
	c := startCluster(t, "--scrub-interval", "1s")
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	intactNodeID, damagedNodeIDs := members[0], members[1:]
	c.applyToNodes(c.KillNode, members...)
	for _, nodeID := range damagedNodeIDs {
		records.damageRecord(nodeID, damagedIndex)
	}
	c.applyToNodes(c.StartNode, damagedNodeIDs...)
	c.waitUntil(func() error {
		isReported := func(node *bulkmoverpb.NodeStatus) bool { return node.Current && node.Scrub.GetDamagedTableCount() > 0 }
		nodes := slices.DeleteFunc(c.getGroupStatus(destinationGroup).Nodes,
			func(node *bulkmoverpb.NodeStatus) bool { return !isReported(node) })
		return checkCondition(len(nodes) == len(damagedNodeIDs), "only %v are current and report damage", nodes)
	})
	err := c.tryCommand("node remove %d", intactNodeID)
	if err == nil || !strings.Contains(err.Error(), "damaged table") {
		t.Fatalf("node remove ended with %v; expected a refusal that names the damage", err)
	}

	c.applyToNodes(c.StartNode, intactNodeID)
	for _, nodeID := range damagedNodeIDs {
		c.waitForRestore(nodeID)
	}
	c.allowedExits.Store(intactNodeID, true)
	c.runCommand("node remove %d", intactNodeID)
	c.waitUntilExited(intactNodeID)
	records.checkRecords(destinationGroup)
}

// A node starts with an empty directory, as it does if its volume is not mounted.
func TestEmptyDirectoryDoesNotRetireTheReplicaWithTheOnlyStore(t *testing.T) {
	c := startCluster(t)
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	intactNodeID, otherNodeIDs := members[0], members[1:]
	c.applyToNodes(c.KillNode, intactNodeID)
	records.putRecord("missed", "value")
	c.killAndDeleteStores(otherNodeIDs)

	directory, volume := c.getNode(intactNodeID).DataDirectory, filepath.Join(t.TempDir(), "volume")
	c.requireNoError(os.Rename(directory, volume))
	c.applyToNodes(c.StartNode, members...)
	c.waitUntil(func() error {
		isWaiting := slices.ContainsFunc(otherNodeIDs,
			func(nodeID uint64) bool { return strings.Contains(c.readNodeLog(nodeID), "with its earlier disk") })
		return checkCondition(isWaiting || c.getReplicaStatus(intactNodeID).LastLogIndex > 0,
			"node %d neither waits for its earlier disk nor has joined", intactNodeID)
	})
	c.applyToNodes(c.destroyNode, intactNodeID)
	c.requireNoError(os.Rename(volume, directory))
	c.applyToNodes(c.StartNode, intactNodeID)

	c.waitUntilCurrent(destinationGroup)
	records.checkRecords(destinationGroup)
}

func (c *testCluster) killAndDeleteStores(nodeIDs []uint64) {
	c.applyToNodes(c.KillNode, nodeIDs...)
	for _, nodeID := range nodeIDs {
		for _, path := range append(c.listFiles(nodeID, "stores/*"), c.listFiles(nodeID, "staging/*")...) {
			c.requireNoError(os.RemoveAll(path))
		}
	}
}

func TestLearnerWithTheOnlyStoreIsNotRemoved(t *testing.T) {
	c, learnerID := startClusterWithUnreachableOutdatedCopy(t)
	if err := c.tryCommand("node remove %d", learnerID); err == nil || !strings.Contains(err.Error(), "only intact copy") {
		t.Fatalf("node remove ended with %v; expected a refusal that names the copy", err)
	}
}
