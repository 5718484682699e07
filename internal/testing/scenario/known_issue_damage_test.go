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

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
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

func (c *testCluster) countFailedRestores(nodeID uint64) int {
	return strings.Count(c.readNodeLog(nodeID), "restoring a damaged key range failed")
}

// See journal/bug-full-repair-deletes-first.md.
func TestKnownIssueBlockIntactOnlyInASupersededStoreIsNotFetched(t *testing.T) {
	const recordCount, damagedIndex = 200, 100
	c := startCluster(t, "--scrub-interval", "1s", "--change-index-size", strconv.Itoa(changeIndexBytes))
	records := c.newRecordSet("damaged", sourceGroup)
	records.putRandomRecords(0, recordCount, 1)
	key, lagging := formatRecordKey(damagedIndex), c.getFollower(sourceGroup)
	pattern, peers := []byte(records.values[key][valueBytes/2:][:32]), listPeers(lagging)
	for _, nodeID := range listInitialMembers(sourceGroup) {
		c.waitForTableContent(nodeID, "stores/*/*.sst", pattern)
		// A pass of the scrub begins with a flush, so the table is in the manifest once the pass ends.
		seenUnixMs := time.Now().UnixMilli()
		c.waitUntil(func() error {
			status := c.getScrubStatus(nodeID)
			return checkCondition(status.OldestCheckUnixMs > seenUnixMs, "node %d has the scrub status %v", nodeID, status)
		})
	}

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
	for _, nodeID := range peers {
		c.waitUntil(func() error {
			logBytes := c.getReplicaStatus(nodeID).Node.LogBytes
			return checkCondition(logBytes < 4*logRetentionBytes, "the log of node %d is %d bytes", nodeID, logBytes)
		})
	}
	c.applyToNodes(c.KillNode, peers...)
	for _, nodeID := range peers {
		c.damagePattern(nodeID, pattern)
	}
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	c.waitForTableContent(lagging, "stores/*.superseded/*.sst", pattern)

	// The second restore that ends from now on has started while the superseded store existed.
	finalFailureCount := c.countFailedRestores(peers[0]) + 2
	var readErr error
	c.waitUntil(func() error {
		failureCount := c.countFailedRestores(peers[0])
		ctx, cancel := context.WithTimeout(t.Context(), statusTimeout)
		defer cancel()
		_, _, readErr = c.client.Get(ctx, records.partition, []byte(key))
		return checkCondition(readErr == nil || failureCount >= finalFailureCount,
			"node %d has failed %d restores, and the read returned %v", peers[0], failureCount, readErr)
	})
	knownissue.ExpectFailure(t, readErr)
	c.waitForTableContent(lagging, "stores/*.superseded/*.sst", pattern)
}

// See journal/bug-damaged-results-block-move.md.
func TestKnownIssueKeptCopyCannotEvictDamagedWriteResults(t *testing.T) {
	// An owner's leader evicts the results in its restore after 6.3 s, and the restores after 12.7 s then succeed.
	const evictionTimeout = 15 * time.Second
	c := startCluster(t, "--scrub-interval", "1s")
	records := c.newDamageRecordSet()
	service := bulkmoverpb.NewKVClient(c.client)
	position, err := service.GetWritePosition(c.newContext(), &bulkmoverpb.GetWritePositionRequest{Partition: records.partition})
	c.requireNoError(err)
	id := &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: records.newRandomValue(bulkmoverpb.NonceBytes)}
	_, err = service.Put(c.newContext(), &bulkmoverpb.PutRequest{Partition: records.partition, Key: []byte("key"), WriteId: id})
	c.requireNoError(err)
	storeID := c.startMove(records.partition, destinationGroup, nil) // The results arrive in a table without records.
	c.waitForCompletion(storeID)
	c.waitForSourceRelease(storeID)
	c.waitForCompletion(c.startMove(records.partition, sourceGroup,
		&bulkmoverpb.MoveOptions{KeepSourceMs: uint64(time.Hour.Milliseconds())}))

	// The restart empties the caches, from which a replica could still export the results.
	members := listInitialMembers(destinationGroup)
	c.applyToNodes(c.KillNode, members...)
	for _, nodeID := range members {
		c.damagePattern(nodeID, id.Nonce)
	}
	c.applyToNodes(c.StartNode, members...)
	for _, nodeID := range members {
		c.waitUntil(func() error {
			return checkCondition(strings.Contains(c.readNodeLog(nodeID), "a table is damaged"), "node %d has found no damage", nodeID)
		})
	}
	checkCopy := func() error {
		report, err := clustergrpc.NewPeerClient(c.getConnection(members[0])).WatchStore(c.newContext(),
			&clusterpb.WatchStoreRequest{StoreId: storeID}, grpc.WaitForReady(true))
		c.requireNoError(err)
		return checkCondition(report.State != nil && !report.HasDamagedTable, "the kept copy has the report %v", report)
	}
	for deadline := time.Now().Add(evictionTimeout); checkCopy() != nil && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	knownissue.ExpectFailure(t, checkCopy())
}
