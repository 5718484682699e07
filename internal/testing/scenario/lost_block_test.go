package scenario

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// Each replica restores the rest of the damaged table, and no rescan can then match the digest.
func TestRecordsBesideABlockDamagedInEveryReplicaAreServedAfterAComparison(t *testing.T) {
	const damagedIndex, maxBlockRecordCount = 500, 20
	c := startCluster(t, "--scrub-interval", "1s")
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	c.applyToNodes(c.KillNode, members...)
	for _, nodeID := range members {
		records.damageRecord(nodeID, damagedIndex)
	}
	c.applyToNodes(c.StartNode, members...)
	for _, nodeID := range members {
		c.waitUntil(func() error {
			return checkCondition(strings.Contains(c.readNodeLog(nodeID), "a majority cannot read the same records"),
				"node %d has not compared its unreadable records", nodeID)
		})
	}
	for _, index := range []int{0, damagedIndex - maxBlockRecordCount, damagedIndex + maxBlockRecordCount, damageRecordCount - 1} {
		c.waitForRecord(records, formatRecordKey(index))
	}
}

// A restore of the records around the block would gain nothing, and no peer could confirm it.
func TestOnlyUsableCopyServesTheRecordsBesideItsDamagedBlock(t *testing.T) {
	const damagedIndex = 500
	c := startCluster(t, "--scrub-interval", "1s")
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	c.applyToNodes(c.KillNode, members...)
	records.damageRecord(members[0], damagedIndex)
	for _, nodeID := range members[1:] {
		for _, path := range append(c.listFiles(nodeID, "stores/*"), c.listFiles(nodeID, "staging/*")...) {
			c.requireNoError(os.RemoveAll(path))
		}
	}
	c.applyToNodes(c.StartNode, members...)
	c.waitUntil(func() error {
		return checkCondition(strings.Contains(c.readNodeLog(members[0]), "no replica has the records"),
			"node %d has not tried to restore the block", members[0])
	})
	for _, index := range []int{0, damageRecordCount - 1} {
		c.waitForRecord(records, formatRecordKey(index))
	}
}

// Each restore stops the copy from serving until another rescan has ended.
func TestKnownIssueEachLostBlockRestartsTheRescan(t *testing.T) {
	const lostBlockCount = 4
	c := startCluster(t, "--scrub-interval", "1s")
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	c.applyToNodes(c.KillNode, members...)
	for _, nodeID := range members {
		for position := range lostBlockCount {
			records.damageRecord(nodeID, 100+100*position)
		}
	}
	c.applyToNodes(c.StartNode, members...)
	var violation error
	for deadline := time.Now().Add(2 * time.Minute); violation == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		count := strings.Count(c.readNodeLog(members[0]), "a damaged key range was replaced")
		violation = checkCondition(count < lostBlockCount, "%d restores have added no record", count)
	}
	knownissue.ExpectFailure(t, violation)
}
