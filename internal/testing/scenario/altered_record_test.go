package scenario

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

const wrongRecordsMessage = "the records differ from the store's digest, and will be copied again"

// alterRecord restarts a node with another value in its only store. The digest and the block checksums do not show
// that, as after a bit flip in a memtable.
func (c *testCluster) alterRecord(nodeID uint64, key string) {
	c.t.Helper()
	c.applyToNodes(c.KillNode, nodeID)
	engine := partition.NewEngine(partition.EngineConfig{FS: vfs.Default, Logger: slog.New(slog.DiscardHandler)})
	store, err := engine.Open(c.listFiles(nodeID, "stores/*")[0])
	c.requireNoError(err)
	original := store.GetState()
	write := &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{{Key: []byte(key), Value: []byte("altered")}}}
	_, err = store.ApplyWrites([]partition.IndexedWrite{{Index: original.AppliedIndex + 1, Write: write}})
	c.requireNoError(err)
	c.requireNoError(store.UpdateState(func(state *clusterpb.StoreState) error {
		state.AppliedIndex, state.Summary = original.AppliedIndex, original.Summary
		return nil
	}))
	c.requireNoError(store.Flush())
	engine.Close()
	c.applyToNodes(c.StartNode, nodeID)
}

func TestPeriodicScrubReplacesACopyWithAnAlteredValue(t *testing.T) {
	c := startCluster(t, "--scrub-interval", "1s")
	records := c.newDamageRecordSet()
	records.moveAndReleaseSource()
	alteredID := c.getFollower(destinationGroup)
	c.alterRecord(alteredID, formatRecordKey(500))
	c.waitForLogMessage(alteredID, wrongRecordsMessage)
	c.waitUntil(func() error {
		state := c.getStoreState(alteredID, records.partition)
		return checkCondition(state != nil && state.PendingRescanCount == 0, "node %d has the state {%v}", alteredID, state)
	})
	c.checkReplicas(records.partition, destinationGroup)
	c.requestLeader(alteredID)
	records.checkRecords(destinationGroup)
}

func TestSourceKeepsItsCopyUntilAnAlteredValueIsFound(t *testing.T) {
	c := startCluster(t)
	records := c.newDamageRecordSet()
	moveID := c.startReadyMove(records.partition, destinationGroup)
	alteredID := c.getFollower(destinationGroup)
	c.waitUntil(func() error {
		keyCount := c.getStoreState(alteredID, records.partition).GetSummary().GetKeyCount()
		return checkCondition(keyCount == damageRecordCount, "node %d has %d keys", alteredID, keyCount)
	})
	c.alterRecord(alteredID, formatRecordKey(500))
	c.finishMove(moveID)
	c.waitForSourceRelease(moveID)
	if !strings.Contains(c.readNodeLog(alteredID), wrongRecordsMessage) {
		t.Fatalf("the source released its copy while node %d had an altered value", alteredID)
	}
	c.checkReplicas(records.partition, destinationGroup)
}

// A receiver recomputes the digest of a chunk when it stages the file, and again after the cutover. This fault lies between
// the two, and affects every destination replica. See journal/bug-unchecked-chunks.md.
func TestKnownIssueValueAlteredInEveryReplicaStopsItsPartition(t *testing.T) {
	const repairTimeout = 5 * time.Second
	c, members := startCluster(t), listInitialMembers(destinationGroup)
	records := c.newDamageRecordSet()
	moveID := c.startReadyMove(records.partition, destinationGroup)
	for _, nodeID := range members {
		c.waitUntil(func() error {
			keyCount := c.getStoreState(nodeID, records.partition).GetSummary().GetKeyCount()
			return checkCondition(keyCount == damageRecordCount, "node %d has %d keys", nodeID, keyCount)
		})
		c.alterRecord(nodeID, formatRecordKey(500))
	}
	c.releaseMove(moveID)
	for _, nodeID := range members {
		c.waitForLogMessage(nodeID, wrongRecordsMessage)
	}
	ctx, cancel := context.WithTimeout(t.Context(), repairTimeout)
	defer cancel()
	_, _, err := c.client.Get(ctx, records.partition, []byte(formatRecordKey(0)))
	knownissue.ExpectFailure(t, err)
	if !c.getMove(moveID).Progress.SourceRetained {
		t.Error("the source has released the only copy of the altered record")
	}
}

func TestMoveNeverDeliversAnAlteredValue(t *testing.T) {
	c := startCluster(t)
	records := c.newDamageRecordSet()
	records.moveAndReleaseSource()
	// Each replica that can export the key has altered it.
	for _, nodeID := range listInitialMembers(destinationGroup) {
		c.alterRecord(nodeID, formatRecordKey(500))
	}
	c.waitUntilCurrent(destinationGroup)
	moveID := c.startMove(records.partition, sourceGroup, nil)
	c.waitForState(moveID, stateAborted)
	if reason := c.getMove(moveID).Progress.AbortReason; !strings.Contains(reason, "digest mismatch") {
		t.Errorf("the move aborted with %q; expected a digest mismatch", reason)
	}
	for _, nodeID := range listInitialMembers(destinationGroup) {
		c.waitForLogMessage(nodeID, wrongRecordsMessage)
	}
}
