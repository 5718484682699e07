package scenario

import "testing"

func TestVerifyPassesAfterARestartReplaysEarlierVerifications(t *testing.T) {
	c := startCluster(t)
	c.runCommand("partition create p --group %d", sourceGroup)
	for range 40 {
		c.runCommand("partition verify p")
	}
	follower := c.getFollower(sourceGroup)
	c.applyToNodes(c.KillNode, follower)
	c.applyToNodes(c.StartNode, follower)
	c.waitUntilCurrent(sourceGroup)
	c.runCommand("partition verify p")
}
