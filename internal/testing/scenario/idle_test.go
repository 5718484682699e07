package scenario

import (
	"testing"
	"time"
)

// measureSentBytes returns the bytes that node id sends in two seconds.
func (c *testCluster) measureSentBytes(id uint64) uint64 {
	initialBytes := c.getReplicaStatus(id).Node.NetworkSentBytes
	time.Sleep(2 * time.Second)
	return c.getReplicaStatus(id).Node.NetworkSentBytes - initialBytes
}

func TestIdleGroupSendsLessAndReplacesItsLeader(t *testing.T) {
	c := startCluster(t)
	groupIDs := []uint64{sourceGroup, destinationGroup}
	records := []*recordSet{c.newRecordSet("first", sourceGroup), c.newRecordSet("second", destinationGroup)}
	activeBytes := c.measureSentBytes(c.getFollower(sourceGroup))
	for _, group := range groupIDs {
		c.waitUntil(func() error {
			sentBytes := c.measureSentBytes(c.getFollower(group))
			return checkCondition(sentBytes < activeBytes/2, "a follower sends %d bytes, and sent %d when active", sentBytes, activeBytes)
		})
	}
	// The first group loses its leader while it is idle, and the second just after a write.
	for index, group := range groupIDs {
		leaderID := c.getLeader(group)
		if group == destinationGroup {
			records[index].putRecord("before", "value")
			c.waitUntil(func() error {
				sentBytes := c.measureSentBytes(c.getFollower(group))
				return checkCondition(sentBytes > activeBytes/2, "a follower sends %d bytes after a write; expected about %d", sentBytes, activeBytes)
			})
		}
		c.applyToNodes(c.KillNode, leaderID)
		startTime := time.Now()
		records[index].putRecord("after", "value")
		t.Logf("group %d has acknowledged a write %v after the kill of its leader", group, time.Since(startTime))
	}
}
