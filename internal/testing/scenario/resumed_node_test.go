package scenario

import (
	"testing"
	"time"
)

func TestResumedNodeIsReadyOnlyWithThePartitionThatItMissed(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes)
	c.waitUntilCurrent(destinationGroup)
	follower := c.getFollower(destinationGroup)
	c.applyToNodes(c.PauseNode, follower)
	// A node notices a pause that exceeds the interval and two timeouts of its status exchanges.
	resumeAt := time.Now().Add(3500 * time.Millisecond)
	c.runCommand("move start %s --to %d", model.Partition, destinationGroup)
	committedIndex := c.getGroupStatus(destinationGroup).CommittedIndex
	time.Sleep(time.Until(resumeAt))
	c.applyToNodes(c.ResumeNode, follower)

	for deadline := time.Now().Add(*stepTimeout); c.checkReadiness(follower) != nil; {
		if time.Now().After(deadline) {
			t.Fatalf("node %d is not ready after %v", follower, *stepTimeout)
		}
	}
	if own := c.getReplicaStatus(follower).Node; own.AppliedIndex < committedIndex {
		t.Fatalf("node %d is ready at index %d; the move completed at index %d", follower, own.AppliedIndex, committedIndex)
	}
	c.checkPartition(model, destinationGroup)
}
