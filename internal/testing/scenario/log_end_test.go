package scenario

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// See journal/bugs/old-disks.md#longest-log-blocks-election.
func TestLongestLogThatCannotDialBlocksNoElectionAfterReboot(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	c.createPartition("uncommitted", sourceGroup)
	records.putRecord("key", "value")
	longestID := c.killGroupWithOneLongestLog("uncommitted")
	c.applyToNodes(c.rebootHost, nodes...)
	c.applyToNodes(c.StartNode, longestID)
	c.setFaults(faultinject.Faults{FailDials: true}, longestID)
	c.applyToNodes(c.StartNode, listPeers(longestID)...)
	records.putRecord("later key", "value")
	records.checkRecords(sourceGroup)
	c.setFaults(faultinject.Faults{}, longestID)
	c.checkReplicas("uncommitted", sourceGroup)
}

// killGroupWithOneLongestLog kills the source group while only the returned node has a write to partition.
func (c *testCluster) killGroupWithOneLongestLog(partition string) (leaderID uint64) {
	// The leader can resign before it receives the write.
	for attempt := range 10 {
		c.waitUntilCurrent(sourceGroup)
		leaderID = c.getLeader(sourceGroup)
		value := fmt.Append(nil, "the key of attempt ", attempt)
		c.applyToNodes(c.KillNode, listPeers(leaderID)...)
		ctx, cancel := context.WithCancel(c.newContext())
		var writer sync.WaitGroup
		service := bulkmoverpb.NewKVClient(c.getConnection(leaderID))
		writer.Go(func() { _, _ = service.Put(ctx, &bulkmoverpb.PutRequest{Partition: partition, Key: value}) })
		c.waitUntil(func() error {
			return checkCondition(c.getReplicaStatus(leaderID).LeaderNodeId == 0, "node %d knows a leader", leaderID)
		})
		cancel()
		writer.Wait()
		c.applyToNodes(c.KillNode, leaderID)
		if _, _, offset := c.findInLog(leaderID, value); offset >= 0 {
			return leaderID
		}
		c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	}
	c.t.Fatal("no leader appended the write")
	return 0
}

// findInLog returns the segment that has value, in the log of a node that is down. offset is -1 if there is none.
func (c *testCluster) findInLog(id uint64, value []byte) (path string, content []byte, offset int) {
	for _, path := range c.listFiles(id, "log/*.segment") {
		content, err := os.ReadFile(path)
		c.requireNoError(err)
		if offset := bytes.Index(content, value); offset >= 0 {
			return path, content, offset
		}
	}
	return "", nil, -1
}

func TestMajorityRepairsItsManifestsAndLastLogBlocks(t *testing.T) {
	const lastValue, blockBytes = "the last value", 4096
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	records.putRecord("large", string(records.newRandomValue(2*blockBytes)))
	records.putRecord("key", lastValue)
	c.checkReplicas(records.partition, sourceGroup)
	// The damaged block usually has this election's votes too.
	intactID := c.getFollower(sourceGroup)
	c.runCommand("leader transfer %d --to %d", sourceGroup, intactID)
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.TerminateNode, append(listPeers(intactID), intactID)...)
	for _, id := range listPeers(intactID) {
		path, content, offset := c.findInLog(id, []byte(lastValue))
		clear(content[offset-offset%blockBytes:][:blockBytes])
		c.requireNoError(os.WriteFile(path, content, 0o600))
		c.requireNoError(os.WriteFile(c.listFiles(id, "log/manifest")[0], []byte("damaged"), 0o600))
	}
	c.applyToNodes(c.StartNode, nodes...)
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}
