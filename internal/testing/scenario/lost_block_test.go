package scenario

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// Each replica restores another block, and no rescan can then match the digest.
func TestRecordsBesideABlockDamagedInEveryReplicaAreServedAfterAComparison(t *testing.T) {
	const damagedIndex, maxBlockRecordCount = 500, 20
	c := startCluster(t, "--scrub-interval", "1s")
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	c.applyToNodes(c.KillNode, members...)
	for position, nodeID := range members {
		records.damageRecord(nodeID, 100+100*position)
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

// A restore of the records around them would stop each copy from serving until a rescan has ended.
func TestBlocksDamagedInEveryReplicaStartNoRestore(t *testing.T) {
	const lostBlockCount = 4
	c := startCluster(t, "--scrub-interval", "1s")
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	c.applyToNodes(c.KillNode, members...)
	for _, nodeID := range members {
		for position := range lostBlockCount {
			records.damageRecord(nodeID, 100+400*position)
		}
	}
	c.applyToNodes(c.StartNode, members...)
	for _, nodeID := range members {
		c.waitUntil(func() error {
			log := c.readNodeLog(nodeID)
			if strings.Contains(log, "a damaged key range was replaced") {
				t.Fatalf("node %d has restored a range, which added no record", nodeID)
			}
			return checkCondition(slices.ContainsFunc(strings.Split(log, "\n"), func(line string) bool {
				return strings.Count(line, "no replica has the records") == lostBlockCount
			}), "node %d has not tried to restore %d blocks", nodeID, lostBlockCount)
		})
	}
	for position := range lostBlockCount {
		c.waitForRecord(records, formatRecordKey(300+400*position))
	}
}

func TestBlockBesideOneDamagedInEveryReplicaIsRestored(t *testing.T) {
	// A block holds 16 records, and a table about 60.
	const lostIndex, stride = 500, 17
	c := startCluster(t, "--scrub-interval", "1s")
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	c.applyToNodes(c.KillNode, members...)
	for position, index := range []int{lostIndex - stride, lostIndex + stride, lostIndex + 2*stride} {
		records.damageRecord(members[position], index)
		records.damageRecord(members[position], lostIndex)
	}
	c.applyToNodes(c.StartNode, members...)
	for position, index := range []int{lostIndex - stride, lostIndex + stride, lostIndex + 2*stride} {
		c.waitForTableContent(members[position], "stores/*/*.sst", []byte(records.values[formatRecordKey(index)][valueBytes/2:][:32]))
		c.waitForRecord(records, formatRecordKey(index))
	}
}

func TestLastServingCopyPostponesItsRestoreWhileItsPeersRescan(t *testing.T) {
	const damagedIndex = 500
	c := startCluster(t, "--scrub-interval", "1s")
	records, members := c.newDamageRecordSet(), listInitialMembers(destinationGroup)
	records.moveAndReleaseSource()
	c.emptyDestinationCaches()
	lastID, peers := members[0], members[1:]
	// A rescan then takes about a minute. The scrub reads the first table first.
	c.applyToNodes(c.KillNode, peers...)
	for position, nodeID := range peers {
		records.damageRecord(nodeID, 10+20*position)
	}
	c.applyToNodes(c.StartNode, peers...)
	c.setFaults(faultinject.Faults{ReadDelay: 300 * time.Millisecond}, peers...)
	for _, nodeID := range peers {
		c.waitForRestore(nodeID)
	}
	records.damageRecord(lastID, damagedIndex)
	c.waitUntil(func() error {
		log := c.readNodeLog(lastID)
		if strings.Contains(log, "a damaged key range was replaced") {
			t.Fatalf("node %d has stopped the partition for a restore", lastID)
		}
		return checkCondition(strings.Contains(log, "the restore is postponed"), "node %d has not found its damage", lastID)
	})
	c.waitForRecord(records, formatRecordKey(0))
	records.putRecord("added", "value")

	c.setFaults(faultinject.Faults{}, peers...)
	c.waitForRestore(lastID)
	records.checkRecords(destinationGroup)
}
