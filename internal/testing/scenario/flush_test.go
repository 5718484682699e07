package scenario

import (
	"strings"
	"testing"
)

// The follower's flushes fail because its store's directory is detached. Its log must stay bounded, and
// a crash then loses a write that is in neither its log nor its store, which a repair must restore.
func TestFollowerThatCannotFlushBoundsItsLogAndIsRepaired(t *testing.T) {
	c := startCluster(t)
	c.createPartition("unflushed", destinationGroup)
	c.requireNoError(c.client.Put(c.newContext(), "unflushed", []byte("first"), []byte("value")))
	c.checkReplicas("unflushed", destinationGroup)
	follower := c.getFollower(destinationGroup)
	attachStore := c.detachStore(follower)
	c.requireNoError(c.client.Put(c.newContext(), "unflushed", []byte("second"), []byte("value")))

	checkPeaks := c.sampleResources(logRetentionBytes)
	model := c.loadPartition("loaded", destinationGroup, 32*logRetentionBytes)
	checkPeaks("follower cannot flush")
	if !strings.Contains(c.readNodeLog(follower), "flush store") {
		t.Fatalf("no flush of node %d failed", follower)
	}

	c.applyToNodes(c.KillNode, follower)
	attachStore()
	c.applyToNodes(c.StartNode, follower)
	c.checkReplicas("unflushed", destinationGroup)
	c.checkPartition(model, destinationGroup)
}
