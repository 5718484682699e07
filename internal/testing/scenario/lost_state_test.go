package scenario

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// backUpDisk takes a disk image of a node, which it kills and starts again. restoreDisk requires
// that the node is down.
func (c *testCluster) backUpDisk(id uint64) (restoreDisk func()) {
	directory, backup := c.getNode(id).DataDirectory, filepath.Join(c.t.TempDir(), "backup")
	c.applyToNodes(c.KillNode, id)
	c.requireNoError(os.CopyFS(backup, os.DirFS(directory)))
	c.requireNoError(faultinject.ConvertToDiskImage(backup))
	c.applyToNodes(c.StartNode, id)
	return func() {
		c.requireNoError(os.RemoveAll(directory))
		c.requireNoError(os.Rename(backup, directory))
	}
}

// waitUntilPeersRecordLog waits until both peers of a node know that it has acknowledged its present log.
func (c *testCluster) waitUntilPeersRecordLog(id uint64) {
	c.t.Helper()
	status := c.getReplicaStatus(id)
	for _, peer := range listPeers(id) {
		c.waitUntil(func() error {
			acknowledged := c.getReplicaStatus(peer).AcknowledgedStates[status.ReplicaId]
			return checkCondition(acknowledged.GetMatchIndex() >= status.AppliedIndex,
				"node %d has recorded %v; expected index %d", peer, acknowledged, status.AppliedIndex)
		})
	}
}

// In each group in turn, one node loses its state during a move, and is only started again.
func TestNodeWithLostStateRejoins(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"empty disk", "old disk"} {
		t.Run(loss, func(t *testing.T) {
			c := startCluster(t)
			model, resident := c.loadPartition("moving", sourceGroup, partitionBytes), c.loadPartition("resident",
				destinationGroup, partitionBytes/6)
			restoreDisks := map[uint64]func(){}
			for _, group := range allGroups {
				restoreDisks[group] = c.backUpDisk(listInitialMembers(group)[0])
			}
			stopTraffic, stopResidentTraffic := c.startTraffic(model), c.startTraffic(resident)
			id := c.startSlowMove(model.Partition, destinationGroup)
			for _, group := range allGroups {
				node := listInitialMembers(group)[0]
				c.waitUntilCurrent(group)
				c.runCommand("leader transfer %d --to %d", group, node)
				c.waitUntilPeersRecordLog(node)
				replicaID := c.getReplicaStatus(node).ReplicaId
				c.applyToNodes(c.destroyNode, node)
				if loss == "old disk" {
					restoreDisks[group]()
				}
				c.applyToNodes(c.StartNode, node)
				c.waitUntilCurrent(group)
				if c.getReplicaStatus(node).ReplicaId == replicaID {
					t.Fatalf("node %d votes under its former replica ID", node)
				}
				// The node is now needed for every quorum.
				c.applyToNodes(c.KillNode, listPeers(node)[0])
				c.runCommand("leader transfer %d --to %d", group, node)
			}
			c.finishMove(id)
			stopTraffic()
			stopResidentTraffic()
			c.checkModel(model, destinationGroup)
			for _, group := range allGroups {
				c.applyToNodes(c.StartNode, listInitialMembers(group)[1])
			}
			c.checkReplicas(model.Partition, destinationGroup)
			c.checkPartition(resident, destinationGroup)
		})
	}
}

// An acknowledged write is on two nodes. One of them loses it and the other is down, so the two nodes that
// run are a majority that lacks it.
func TestNodeWithLostStateFormsNoMajority(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"empty disk", "old disk"} {
		t.Run(loss, func(t *testing.T) {
			c := startCluster(t)
			records := c.newRecordSet("resident", sourceGroup)
			records.putRecord("key", "old")
			nodes := listInitialMembers(sourceGroup)
			holder, lagging, damaged := nodes[0], nodes[1], nodes[2]
			restoreDisk := c.backUpDisk(damaged)
			c.waitUntilCurrent(sourceGroup)
			// This write gives the lagging node the evidence that the backup is old.
			records.putRecord("recorded", "value")
			c.checkReplicas(records.partition, sourceGroup)
			c.waitUntilPeersRecordLog(damaged)
			c.applyToNodes(c.PauseNode, lagging)
			c.isolateNode(lagging, listPeers(lagging))
			records.putRecord("key", "new")

			c.applyToNodes(c.KillNode, holder)
			c.applyToNodes(c.destroyNode, damaged)
			if loss == "old disk" {
				restoreDisk()
			}
			c.isolateNode(lagging, []uint64{holder})
			c.applyToNodes(c.ResumeNode, lagging)
			c.applyToNodes(c.StartNode, damaged)
			c.getReplicaStatus(damaged)
			// The timeout is 10 election timeouts.
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if value, _, err := c.client.Get(ctx, records.partition, []byte("key")); err == nil {
				t.Fatalf("nodes %d and %d answered %q without node %d", lagging, damaged, value, holder)
			}

			c.isolateNode(lagging, nil)
			c.applyToNodes(c.StartNode, holder)
			records.checkRecords(sourceGroup)
			c.checkReplicas(records.partition, sourceGroup)
		})
	}
}

func TestCorruptTableIsNeverServedAndIsRepaired(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moved", destinationGroup, partitionBytes)
	c.runMove(model.Partition, sourceGroup)
	c.checkReplicas(model.Partition, sourceGroup)
	damaged := c.getLeader(sourceGroup)
	c.applyToNodes(c.KillNode, damaged)
	for _, path := range c.listFiles(damaged, "stores/*/*.sst") {
		if info, err := os.Stat(path); err == nil && info.Size() > chunkBytes/2 {
			c.corruptFile(path)
		}
	}
	c.applyToNodes(c.StartNode, damaged)
	c.waitUntilCurrent(sourceGroup)
	c.runCommand("leader transfer %d --to %d", sourceGroup, damaged)
	c.checkModel(model, sourceGroup)
	c.waitUntil(func() error {
		repairBytes := c.getReplicaStatus(damaged).Node.ReceivedRepairBytes
		return checkCondition(repairBytes > partitionBytes*9/10, "node %d has received %d bytes for its repair",
			damaged, repairBytes)
	})
	c.checkReplicas(model.Partition, sourceGroup)
}

func TestVerifyNamesTheUncheckedReplica(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	absent := c.getFollower(sourceGroup)
	c.applyToNodes(c.KillNode, absent)
	verification := c.verifyPartition(records.partition)
	isNamed := slices.ContainsFunc(verification.Replicas, func(replica *bulkmoverpb.Verification_Replica) bool {
		return replica.NodeId == absent && replica.Error != ""
	})
	if verification.Consistent || !isNamed {
		t.Fatalf("with node %d down the verification is %v", absent, verification)
	}
}
