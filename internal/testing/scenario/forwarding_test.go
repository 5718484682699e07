package scenario

import (
	"testing"
)

// getForwardedBytes returns a lower bound of the file bytes that a destination node has forwarded. Whatever else it
// has sent was a staged file that a peer lacked, which that peer counts as a repair.
func (c *testCluster) getForwardedBytes(id uint64) int64 {
	forwardedBytes := int64(c.getReplicaStatus(id).Node.SentFileBytes)
	for _, peer := range listPeers(id) {
		forwardedBytes -= int64(c.getReplicaStatus(peer).Node.ReceivedRepairBytes)
	}
	return forwardedBytes
}

// waitForForwarder returns a peer of leader that has forwarded more than a chunk, and has sent more since the
// previous poll.
func (c *testCluster) waitForForwarder(leader uint64) (forwarder uint64) {
	c.t.Helper()
	previousBytes := map[uint64]int64{}
	c.waitUntil(func() error {
		for _, id := range listPeers(leader) {
			forwardedBytes := c.getForwardedBytes(id)
			if previousBytes[id] > chunkBytes && forwardedBytes > previousBytes[id] {
				forwarder = id
			}
			previousBytes[id] = forwardedBytes
		}
		return checkCondition(forwarder != 0, "the followers have forwarded %v bytes, by node ID", previousBytes)
	})
	return forwarder
}

// The move's rate limit keeps a window of downloads in progress, so the forwarder fails with files partly sent. Both
// other replicas are then needed for a majority, and must get the rest of those files from their exporters.
func TestMoveCompletesWhenAForwarderFails(t *testing.T) {
	t.Parallel()
	type nodeAction func(*testCluster, uint64) error
	for name, fault := range map[string]struct{ inject, remove nodeAction }{
		"killed": {(*testCluster).KillNode, (*testCluster).StartNode},
		"paused": {(*testCluster).PauseNode, (*testCluster).ResumeNode},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			model := c.loadPartition("moving", sourceGroup, partitionBytes)
			leader := listInitialMembers(destinationGroup)[0]
			c.requestLeader(leader)
			stopTraffic := c.startTraffic(model)
			id := c.startSlowMove(model.Partition, destinationGroup)
			forwarder := c.waitForForwarder(leader)
			c.requireNoError(fault.inject(c, forwarder))
			if progress := c.getMove(id).Progress; progress.CopiedBytes >= partitionBytes {
				t.Fatalf("the copy ended before node %d failed: %v", forwarder, progress)
			}
			c.finishMove(id)
			c.checkWriteGap("a forwarder is "+name, stopTraffic())
			c.checkModel(model, destinationGroup)
			// The failure must not restart the copy.
			for _, survivor := range listPeers(forwarder) {
				if receivedBytes := c.getReceivedBytes(survivor); receivedBytes > partitionBytes*3/2 {
					t.Errorf("node %d received %d bytes for a partition of %d", survivor, receivedBytes, partitionBytes)
				}
			}
			c.requireNoError(fault.remove(c, forwarder))
			c.checkReplicas(model.Partition, destinationGroup)
		})
	}
}
