package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// fillLog writes count times the log retention to the partition of records.
func fillLog(records *recordSet, count int) {
	for range 4 * count {
		records.putRecord("key", string(records.newRandomValue(logRetentionBytes/4)))
	}
}

// truncateLogs writes to other until the source group's logs have none of the earlier entries.
func (c *testCluster) truncateLogs(other *recordSet) {
	members := listInitialMembers(sourceGroup)
	c.waitUntilCurrent(sourceGroup)
	index := c.getReplicaStatus(members[0]).AppliedIndex
	for _, nodeID := range members {
		c.waitUntil(func() error {
			truncatedIndex := c.getReplicaStatus(nodeID).TruncatedIndex
			if truncatedIndex <= index {
				fillLog(other, 1)
			}
			return checkCondition(truncatedIndex > index, "node %d has truncated its log through index %d", nodeID, truncatedIndex)
		})
	}
}

// stopClusterWithOnlyAnOutdatedCopy leaves the source group stopped. The node outdatedID has an old disk, whose store
// lacks the key "last", and the voters have no stores. Their logs lack the partition's first writes, and also the
// last one unless isLastWriteLogged.
func stopClusterWithOnlyAnOutdatedCopy(
	t *testing.T, isLastWriteLogged bool,
) (c *testCluster, records *recordSet, outdatedID uint64) {
	c, members := startCluster(t, "--scrub-interval", "1s"), listInitialMembers(sourceGroup)
	records, outdatedID = c.newDamageRecordSet(), members[0]
	other := c.newRecordSet("other", sourceGroup)
	c.truncateLogs(other)
	c.waitForDurablePattern([]byte(records.values[formatRecordKey(damageRecordCount-1)][:32]))
	restoreDisk := c.backUpDisk(outdatedID)
	records.putRecord("last", "value")
	if !isLastWriteLogged {
		c.truncateLogs(other)
	}
	c.runCommand("partition drop other --yes")
	c.waitUntilCurrent(sourceGroup)
	c.waitUntilPeersRecordLog(outdatedID)
	c.applyToNodes(c.KillNode, members...)
	restoreDisk()
	for _, nodeID := range members[1:] {
		for _, path := range c.listFiles(nodeID, "stores/*") {
			c.requireNoError(os.RemoveAll(path))
		}
	}
	return c, records, outdatedID
}

func (c *testCluster) waitForLogText(nodeID uint64, text string) {
	c.t.Helper()
	c.waitUntil(func() error {
		return checkCondition(strings.Contains(c.readNodeLog(nodeID), text), "the log of node %d lacks %q", nodeID, text)
	})
}

// startClusterWithUnreachableOutdatedCopy returns the ID of a learner that has the only store, which no log reaches back to.
func startClusterWithUnreachableOutdatedCopy(t *testing.T) (*testCluster, uint64) {
	c, _, outdatedID := stopClusterWithOnlyAnOutdatedCopy(t, false)
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.waitForLogText(outdatedID, "repair started")
	return c, outdatedID
}

// The outdated node returns only after writes to another partition have taken the logs past their ordinary cap.
func TestOutdatedCopyAndLogsRestoreLostStores(t *testing.T) {
	c, records, outdatedID := stopClusterWithOnlyAnOutdatedCopy(t, true)
	c.applyToNodes(c.StartNode, listPeers(outdatedID)...)
	fillLog(c.newRecordSet("busy", sourceGroup), 6)
	c.applyToNodes(c.StartNode, outdatedID)

	c.waitForRecord(records, "last")
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}

func TestRepairNamesTheOutdatedCopyThatNoLogReachesBackTo(t *testing.T) {
	c, outdatedID := startClusterWithUnreachableOutdatedCopy(t)
	for _, nodeID := range listPeers(outdatedID) {
		c.waitForLogText(nodeID, "this replica's log continues only from index")
	}
}

// The voters have applied the later commands, so they must queue them again. The move continues from the replayed store.
func TestOutdatedCopyRestoresStoresThatAreLostDuringAMove(t *testing.T) {
	c, members := startCluster(t, "--scrub-interval", "1s"), listInitialMembers(sourceGroup)
	records, outdatedID := c.newDamageRecordSet(), members[0]
	c.truncateLogs(c.newRecordSet("other", sourceGroup))
	c.waitForDurablePattern([]byte(records.values[formatRecordKey(damageRecordCount-1)][:32]))
	restoreDisk := c.backUpDisk(outdatedID)
	c.runCommand("partition drop other --yes")
	records.putRandomRecords(0, 100, 1)
	records.deleteRecords(50, 150, 2)
	c.checkReplicas(records.partition, sourceGroup)
	moveID := c.startReadyMove(records.partition, destinationGroup)
	records.putRecord("last", "value")
	c.waitUntilCurrent(sourceGroup)
	c.waitUntilPeersRecordLog(outdatedID)
	c.applyToNodes(c.KillNode, outdatedID)
	restoreDisk()
	for _, nodeID := range members[1:] {
		c.waitUntil(func() error {
			paths := c.listFiles(nodeID, "stores/*")
			return checkCondition(len(paths) == 1, "node %d has the stores %q", nodeID, paths)
		})
		// A rename is atomic, and the running node can create files.
		c.requireNoError(os.Rename(c.listFiles(nodeID, "stores/*")[0], filepath.Join(t.TempDir(), "lost")))
	}
	for _, nodeID := range members[1:] {
		c.waitForLogText(nodeID, "repair started")
	}
	c.applyToNodes(c.StartNode, outdatedID)

	c.waitForRecord(records, "last")
	records.putRecord("later", "value")
	c.finishMove(moveID)
	records.checkRecords(destinationGroup)
	c.checkReplicas(records.partition, destinationGroup)
}
