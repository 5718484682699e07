package scenario

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// startClusterWithOnlyAnOutdatedCopy returns the ID of a learner whose store lacks the key "last". The voters have no stores.
func startClusterWithOnlyAnOutdatedCopy(t *testing.T) (*testCluster, *recordSet, uint64) {
	c, members := startCluster(t, "--scrub-interval", "1s"), listInitialMembers(sourceGroup)
	records, restoredID := c.newDamageRecordSet(), members[0]
	// The logs then lack the partition's first writes.
	other := c.newRecordSet("other", sourceGroup)
	for range 20 {
		other.putRecord("key", string(other.newRandomValue(logRetentionBytes/4)))
	}
	for _, nodeID := range members {
		c.waitUntil(func() error {
			logBytes := c.getReplicaStatus(nodeID).Node.LogBytes
			return checkCondition(logBytes < 4*logRetentionBytes, "the log of node %d is %d bytes", nodeID, logBytes)
		})
	}
	c.waitForDurablePattern([]byte(records.values[formatRecordKey(damageRecordCount-1)][:32]))
	restoreDisk := c.backUpDisk(restoredID)
	records.putRecord("last", "value")
	c.waitUntilCurrent(sourceGroup)
	c.waitUntilPeersRecordLog(restoredID)
	c.applyToNodes(c.KillNode, members...)
	restoreDisk()
	for _, nodeID := range members[1:] {
		for _, path := range c.listFiles(nodeID, "stores/*") {
			c.requireNoError(os.RemoveAll(path))
		}
	}
	c.applyToNodes(c.StartNode, members...)
	c.waitUntil(func() error {
		return checkCondition(strings.Contains(c.readNodeLog(restoredID), "repair started"), "node %d has started no repair", restoredID)
	})
	return c, records, restoredID
}

// See journal/bug-outdated-copy-supplies-no-repair.md.
func TestKnownIssueOutdatedCopySuppliesNoRepair(t *testing.T) {
	const repairTimeout = 10 * time.Second
	c, records, _ := startClusterWithOnlyAnOutdatedCopy(t)
	ctx, cancel := context.WithTimeout(t.Context(), repairTimeout)
	defer cancel()
	_, _, err := c.client.Get(ctx, records.partition, []byte("last"))
	knownissue.ExpectFailure(t, err)
}
