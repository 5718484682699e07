package scenario

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// getStoreState returns the state of a running node's usable copy of partition name, or nil.
func (c *testCluster) getStoreState(id uint64, name string) *clusterpb.StoreState {
	request := &clusterpb.WatchStoreRequest{Partition: name}
	report, _ := clustergrpc.NewPeerClient(c.getConnection(id)).WatchStore(c.newContext(), request)
	return report.GetState()
}

// waitForVersion returns a node's state of partition name once it has applied the writes through version.
func (c *testCluster) waitForVersion(id uint64, name string, version uint64) (state *clusterpb.StoreState) {
	c.t.Helper()
	c.waitUntil(func() error {
		state = c.getStoreState(id, name)
		return checkCondition(state.GetSummary().GetVersion() >= version, "node %d has the state {%v}", id, state)
	})
	return state
}

// skipCommands makes the only store of a stopped node claim the commands of a peer's store without applying them,
// as a replica does that wrongly ignores a command.
func (c *testCluster) skipCommands(id uint64, peer *clusterpb.StoreState) {
	c.t.Helper()
	engine := partition.NewEngine(partition.EngineConfig{FS: vfs.Default, Logger: slog.New(slog.DiscardHandler)})
	defer engine.Close()
	store, err := engine.Open(c.listFiles(id, "stores/*")[0])
	c.requireNoError(err)
	if store.GetState().AppliedIndex == 0 {
		c.requireNoError(store.Create(1))
	}
	c.requireNoError(store.Advance(peer.AppliedIndex))
	c.requireNoError(store.UpdateState(func(state *clusterpb.StoreState) error {
		state.History = peer.History
		return nil
	}))
	c.requireNoError(store.Flush())
}

// stopAsDivergent kills a node and leaves it a copy that lacks one write, at the applied index of its peers in group.
func (c *testCluster) stopAsDivergent(id, group uint64, records *recordSet, key string) {
	c.t.Helper()
	c.waitUntilCurrent(group)
	c.applyToNodes(c.KillNode, id)
	records.putRecord(key, "new")
	version := c.getPartition(records.partition).Version
	c.skipCommands(id, c.waitForVersion(listPeers(id)[0], records.partition, version))
}

func (c *testCluster) waitForLogMessage(id uint64, message string) {
	c.t.Helper()
	c.waitUntil(func() error {
		return checkCondition(strings.Contains(c.readNodeLog(id), message), "node %d has not logged %q", id, message)
	})
}

// A running replica may get the write that it lacks before the activation: if it is the first to report an index, the
// mover takes its checkpoint and sends the changes again. A stopped one always reaches the activation without it.
func TestReplicaThatDiffersAtTheCutoverIsRepaired(t *testing.T) {
	t.Parallel()
	for name, isRunning := range map[string]bool{"running": true, "stopped": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			records := c.newRecordSet("moving", sourceGroup)
			records.putRandomRecords(0, smallKeyCount, 1)
			id := c.startReadyMove(records.partition, destinationGroup)
			divergent := c.getFollower(destinationGroup)
			c.stopAsDivergent(divergent, destinationGroup, records, "missed")
			if isRunning {
				c.applyToNodes(c.StartNode, divergent)
				c.waitUntilCurrent(destinationGroup)
			}
			c.finishMove(id)
			if !isRunning {
				c.applyToNodes(c.StartNode, divergent)
				c.waitForLogMessage(divergent, "the copy differs from the partition that the source committed")
			}
			c.waitForCleanUp(sourceGroup, 0)
			c.checkReplicas(records.partition, destinationGroup)
			c.runCommand("leader transfer %d --to %d", destinationGroup, divergent)
			records.checkRecords(destinationGroup)
		})
	}
}

func TestDivergentLeaderIsRepairedUnderWrites(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRandomRecords(0, smallKeyCount, 1)
	divergent := c.getFollower(sourceGroup)
	// A follower can find its divergence before it leads, which repeats the setup.
	c.waitUntil(func() error {
		key := string(records.newRandomValue(8))
		c.stopAsDivergent(divergent, sourceGroup, records, key)
		c.applyToNodes(c.StartNode, divergent)
		c.waitUntilCurrent(sourceGroup)
		peer := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(sourceGroup)))
		if _, err := peer.TransferLeader(c.newContext(),
			&bulkmoverpb.TransferLeaderRequest{NodeId: divergent}); err != nil {
			return err
		}
		own := c.getStoreState(divergent, records.partition)
		other := c.getStoreState(listPeers(divergent)[0], records.partition)
		return checkCondition(own != nil && !own.Summary.HasSameRecords(other.GetSummary()), "node %d is repaired",
			divergent)
	})
	c.waitUntil(func() error {
		records.putRandomRecords(0, 10, 1)
		repairBytes := c.getReplicaStatus(divergent).Node.ReceivedRepairBytes
		return checkCondition(repairBytes >= smallKeyCount*valueBytes,
			"node %d has received %d bytes", divergent, repairBytes)
	})
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
	c.runCommand("leader transfer %d --to %d", sourceGroup, divergent)
	records.checkRecords(sourceGroup)
}
