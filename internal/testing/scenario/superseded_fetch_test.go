package scenario

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// waitForTableContent waits until a file of a node that matches pathPattern contains expected.
func (c *testCluster) waitForTableContent(nodeID uint64, pathPattern string, expected []byte) {
	c.t.Helper()
	c.waitUntil(func() error {
		return checkCondition(c.hasFileContent(nodeID, pathPattern, expected),
			"no file %s of node %d contains %x", pathPattern, nodeID, expected)
	})
}

func (c *testCluster) hasFileContent(nodeID uint64, pathPattern string, expected []byte) bool {
	return slices.ContainsFunc(c.listFiles(nodeID, pathPattern), func(path string) bool {
		content, _ := os.ReadFile(path) // A compaction may have removed the file.
		return bytes.Contains(content, expected)
	})
}

// waitForDurablePattern waits until a table that contains pattern is in the manifest of each source node.
func (c *testCluster) waitForDurablePattern(pattern []byte) {
	c.t.Helper()
	for _, nodeID := range listInitialMembers(sourceGroup) {
		c.waitForTableContent(nodeID, "stores/*/*.sst", pattern)
		// A pass of the scrub begins with a flush, so the table is in the manifest once the pass ends.
		seenUnixMs := time.Now().UnixMilli()
		c.waitUntil(func() error {
			status := c.getScrubStatus(nodeID)
			return checkCondition(status.OldestCheckUnixMs > seenUnixMs, "node %d has the scrub status %v", nodeID, status)
		})
	}
}

func (c *testCluster) waitForTruncation(peers []uint64) {
	c.t.Helper()
	for _, nodeID := range peers {
		c.waitUntil(func() error {
			logBytes := c.getReplicaStatus(nodeID).Node.LogBytes
			return checkCondition(logBytes < 4*logRetentionBytes, "the log of node %d is %d bytes", nodeID, logBytes)
		})
	}
}

// damageAfterTruncation kills peers once they have truncated their logs, and damages pattern in their tables.
func (c *testCluster) damageAfterTruncation(peers []uint64, pattern []byte) {
	c.t.Helper()
	c.waitForTruncation(peers)
	c.applyToNodes(c.KillNode, peers...)
	for _, nodeID := range peers {
		c.damagePattern(nodeID, pattern)
	}
}

func (c *testCluster) waitForRecord(records *recordSet, key string) {
	c.t.Helper()
	c.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), statusTimeout)
		defer cancel()
		value, _, err := c.client.Get(ctx, records.partition, []byte(key))
		if err == nil && string(value) != records.values[key] {
			c.t.Fatalf("key %q has a wrong value of %d bytes", key, len(value))
		}
		return err
	})
}

func TestBlockIntactOnlyInASupersededStoreIsFetched(t *testing.T) {
	const recordCount, damagedIndex = 200, 100
	c := startCluster(t, "--scrub-interval", "1s", "--change-index-size", strconv.Itoa(changeIndexBytes))
	records := c.newRecordSet("damaged", sourceGroup)
	records.putRandomRecords(0, recordCount, 1)
	key, lagging := formatRecordKey(damagedIndex), c.getFollower(sourceGroup)
	pattern, peers := []byte(records.values[key][valueBytes/2:][:32]), listPeers(lagging)
	c.waitForDurablePattern(pattern)

	// These writes exceed the change index and the log, so the lagging replica needs a full repair.
	c.applyToNodes(c.KillNode, lagging)
	for batchIndex := range 16 {
		var mutations []*bulkmoverpb.Mutation
		for range changeIndexBytes / 8 / longKeyBytes {
			longKey := append([]byte{byte(batchIndex)}, records.newRandomValue(longKeyBytes)...)
			mutations = append(mutations, &bulkmoverpb.Mutation{Key: longKey, Value: make([]byte, 4*longKeyBytes)})
		}
		records.applyMutations(mutations...)
	}
	c.damageAfterTruncation(peers, pattern)
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.waitForRecord(records, key)
	c.waitUntil(func() error {
		paths := c.listFiles(lagging, "stores/*.superseded/*.sst")
		return checkCondition(len(paths) == 0, "the repair of node %d has left %v", lagging, paths)
	})
}

func TestReplicaThatAwaitsARepairSuppliesTheBlockThatStopsItsPeers(t *testing.T) {
	const recordCount, damagedIndex = 200, 100
	c := startCluster(t, "--scrub-interval", "1s")
	records, other := c.newRecordSet("damaged", sourceGroup), c.newRecordSet("other", sourceGroup)
	records.putRandomRecords(0, recordCount, 1)
	key, lagging := formatRecordKey(damagedIndex), c.getFollower(sourceGroup)
	pattern, peers := []byte(records.values[key][valueBytes/2:][:32]), listPeers(lagging)
	c.waitForDurablePattern(pattern)
	c.applyToNodes(c.KillNode, lagging)
	for range 20 {
		other.putRecord("key", string(other.newRandomValue(logRetentionBytes/4)))
	}
	c.waitForTruncation(peers)
	records.damageRecordAfterWrite(damagedIndex, peers...)
	c.applyToNodes(c.StartNode, peers...)
	for _, nodeID := range peers {
		c.waitUntil(func() error {
			return checkCondition(strings.Contains(c.readNodeLog(nodeID), "applying to the store failed"),
				"the write has not stopped node %d", nodeID)
		})
	}
	c.applyToNodes(c.StartNode, lagging)
	c.waitForRecord(records, key)
	c.waitUntilCurrent(sourceGroup)
	records.checkRecords(sourceGroup)
}

func TestKeptCopyRestoresABlockAfterACancelledReverseMove(t *testing.T) {
	c := startCluster(t)
	records := c.newDamageRecordSet()
	moveID := c.completeKeptMove(records.partition)
	records.putRecord("added", "value")
	c.cancelReverseMove(moveID)
	for _, nodeID := range listInitialMembers(destinationGroup) {
		records.damageRecord(nodeID, damageRecordCount/2)
	}
	c.emptyDestinationCaches()
	c.waitForRecord(records, formatRecordKey(damageRecordCount/2))
}
