package scenario

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

func TestNodeIsReadyWhileOnlyAnIncomingPartitionLags(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, 10*partitionBytes)
	// The follower keeps up with the log, but needs a minute for the files. On a slower link, two files of 64 KiB would
	// delay its heartbeats past the election timeout, and a node that knows no leader is correctly not ready.
	follower := c.getFollower(destinationGroup)
	c.setFaults(faultinject.Faults{NetworkBytesPerSecond: 1_000_000}, follower)
	id := c.startMove(model.Partition, destinationGroup, &bulkmoverpb.MoveOptions{HoldCutover: true})
	c.waitUntil(func() error {
		status := c.getReplicaStatus(follower).Node
		return errors.Join(
			checkCondition(status.LaggingPartitionCount == 1 && status.Ready, "not both lagging and ready: %v", status),
			c.checkReadiness(follower))
	})

	// Once its group owns the partition, the group cannot rely on the node.
	c.releaseMove(id)
	c.waitForCompletion(id)
	c.waitUntil(func() error {
		return checkCondition(!c.getReplicaStatus(follower).Node.Ready, "node %d is ready without its copy", follower)
	})
	c.setFaults(faultinject.Faults{}, follower)
	c.waitUntilCurrent(destinationGroup)
}
