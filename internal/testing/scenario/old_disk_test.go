package scenario

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// silenceDuration covers a node's wait for the control group and 10 election timeouts.
const silenceDuration = 5 * time.Second

// backUpGroup takes disk images of a group, which it kills and starts again. restoreGroup leaves it down.
func (c *testCluster) backUpGroup(group uint64) (restoreGroup func()) {
	nodes, backups := listInitialMembers(group), map[uint64]string{}
	c.applyToNodes(c.KillNode, nodes...)
	for _, id := range nodes {
		backups[id] = filepath.Join(c.t.TempDir(), "backup")
		c.requireNoError(os.CopyFS(backups[id], os.DirFS(c.getNode(id).DataDirectory)))
		c.requireNoError(faultinject.ConvertToDiskImage(backups[id]))
	}
	c.applyToNodes(c.StartNode, nodes...)
	c.waitUntilCurrent(group)
	return func() {
		c.applyToNodes(c.destroyNode, nodes...)
		c.applyToNodes(func(id uint64) error { return os.Rename(backups[id], c.getNode(id).DataDirectory) }, nodes...)
	}
}

// waitUntilRecorded waits until the control group has recorded the present log of each node.
func (c *testCluster) waitUntilRecorded(ids ...uint64) {
	c.t.Helper()
	for _, id := range ids {
		status := c.getReplicaStatus(id)
		c.waitUntil(func() error {
			recorder := clustergrpc.NewProgressRecorderClient(c.getConnection(c.getLeader(controlGroup)))
			progress, err := recorder.GetGroupProgress(
				c.newContext(),
				&clusterpb.GetGroupProgressRequest{Group: status.Group},
			)
			index := progress.GetAcknowledgedStates()[status.ReplicaId].GetMatchIndex()
			return errors.Join(
				err,
				checkCondition(index >= status.AppliedIndex, "node %d has the record %v", id, progress),
			)
		})
	}
}

// waitUntilStored waits until the control group's present records of progress are durable.
func (c *testCluster) waitUntilStored() {
	c.t.Helper()
	// The second save began after the call. Each write to the busy group makes the control group save again.
	busy := c.newRecordSet("busy", destinationGroup)
	appliedIndex := c.getReplicaStatus(c.getLeader(controlGroup)).AppliedIndex
	c.waitUntil(func() error {
		busy.putRecord("key", "value")
		index := c.getReplicaStatus(c.getLeader(controlGroup)).AppliedIndex
		return checkCondition(index >= appliedIndex+2, "the control group has applied index %d", index)
	})
}

// waitUntilFenced waits until the cluster's status has a reason with expectedText for each node.
func (c *testCluster) waitUntilFenced(expectedText string, ids ...uint64) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := c.admin.GetStatus(c.newContext(), &bulkmoverpb.GetStatusRequest{})
		reasons := map[uint64]string{}
		for _, group := range status.GetGroups() {
			for _, node := range group.Nodes {
				reasons[node.Id] = node.FenceReason
			}
		}
		for _, id := range ids {
			err = errors.Join(
				err,
				checkCondition(
					strings.Contains(reasons[id], expectedText),
					"node %d has the reason %q",
					id,
					reasons[id],
				),
			)
		}
		return err
	})
}

// requireSilence fails the test if any of the nodes answers a read of partition, whatever the directory says.
func (c *testCluster) requireSilence(partition string, ids ...uint64) {
	c.t.Helper()
	for deadline := time.Now().Add(silenceDuration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		for _, id := range ids {
			if response, err := c.readDirectly(id, partition); err == nil {
				c.t.Fatalf("node %d answered a read of partition %q with %v", id, partition, response)
			}
		}
	}
}

func (c *testCluster) readDirectly(id uint64, partition string) (*bulkmoverpb.GetResponse, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), statusTimeout)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, client.DirectHeader, "1")
	return bulkmoverpb.NewKVClient(c.getConnection(id)).
		Get(ctx, &bulkmoverpb.GetRequest{Partition: partition, Key: []byte("key")})
}

// The roles of the source group's nodes after writeOnTwoNodes.
const holderID, laggingID, restoredID uint64 = 4, 5, 6

// writeOnTwoNodes acknowledges a write after it has backed up the restored node and killed the lagging one.
// loseWrite kills the other two and restores the backup, so that only the holder's disk has the write.
func (c *testCluster) writeOnTwoNodes(records *recordSet, beforeWrite func()) (loseWrite func()) {
	records.putRecord("key", "old")
	c.waitUntilCurrent(sourceGroup)
	// The backup is of a follower, so that it causes no election that the lagging node would remember.
	c.runCommand("leader transfer %d --to %d", sourceGroup, holderID)
	c.waitUntilCurrent(sourceGroup)
	restoreDisk := c.backUpDisk(restoredID)
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.KillNode, laggingID)
	beforeWrite()
	records.putRecord("key", "new")
	// A log stores the commit index of an entry with the next one.
	records.putRecord("key", "newest")
	return func() {
		c.applyToNodes(c.KillNode, holderID, restoredID)
		restoreDisk()
	}
}

func TestControlGroupExposesOldDisk(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	loseWrite := c.writeOnTwoNodes(records, func() {})
	c.waitUntil(func() error {
		return checkCondition(
			c.getReplicaStatus(restoredID).AppliedIndex >= c.getReplicaStatus(holderID).AppliedIndex,
			"node %d lags",
			restoredID,
		)
	})
	c.waitUntilRecorded(restoredID)
	loseWrite()
	c.applyToNodes(c.rebootHost, restoredID)
	// The record outlasts the control group's processes.
	c.waitUntilStored()
	c.applyToNodes(c.KillNode, listInitialMembers(controlGroup)...)

	// Without the control group and the holder, neither node can know that its disk is current.
	c.applyToNodes(c.StartNode, laggingID, restoredID)
	c.requireSilence(records.partition, laggingID, restoredID)
	c.applyToNodes(c.StartNode, listInitialMembers(controlGroup)...)
	c.waitUntilFenced("the control group saw", restoredID)
	c.requireSilence(records.partition, laggingID, restoredID)

	c.applyToNodes(c.StartNode, holderID)
	records.checkRecords(sourceGroup)
	c.waitUntilCurrent(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}

func TestGroupRestartsWithoutControlGroup(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "old")
	nodes := listInitialMembers(sourceGroup)
	c.applyToNodes(c.KillNode, append(listInitialMembers(controlGroup), nodes...)...)
	c.applyToNodes(c.StartNode, nodes...)
	c.waitUntilCurrent(sourceGroup)
	records.putRecord("key", "new")
	replicaID := c.getReplicaStatus(nodes[0]).ReplicaId

	// The late check finds nothing, and control nodes need only a majority.
	c.applyToNodes(c.StartNode, listInitialMembers(controlGroup)[:2]...)
	c.waitUntilRecorded(nodes...)
	records.checkRecords(sourceGroup)
	if c.getReplicaStatus(nodes[0]).ReplicaId != replicaID {
		t.Errorf("node %d rejoined its group although its disk was current", nodes[0])
	}
}

// The operator lets two nodes continue without the lost write. The third still has it.
func TestDivergentLogIsFenced(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	// The control group sees nothing of the lost write.
	loseWrite := c.writeOnTwoNodes(records, func() {
		for _, id := range listInitialMembers(controlGroup) {
			c.isolateNode(id, listInitialMembers(sourceGroup))
		}
	})
	loseWrite()
	c.setFaults(faultinject.Faults{}, listInitialMembers(controlGroup)...)
	c.applyToNodes(c.StartNode, laggingID, restoredID)
	c.waitUntilFenced("old", restoredID)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	// The log grows past the lost entries, so that no index shows their loss.
	c.waitUntil(func() error {
		_, err := c.readDirectly(c.getLeader(sourceGroup), records.partition)
		return err
	})
	for range 20 {
		records.putRecord("key", "after the restore")
	}

	c.applyToNodes(c.StartNode, holderID)
	c.waitUntilFenced("diverged", holderID)
	records.checkRecords(sourceGroup)
	c.applyToNodes(c.KillNode, laggingID)
	c.requireSilence(records.partition, holderID, restoredID)

	c.applyToNodes(c.destroyNode, holderID)
	c.applyToNodes(c.StartNode, laggingID, holderID)
	c.waitUntilCurrent(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}

func TestRestoredGroupIsFencedUntilAccepted(t *testing.T) {
	c := startCluster(t)
	nodes := listInitialMembers(sourceGroup)
	moved, resident := c.newRecordSet("moved", sourceGroup), c.newRecordSet("resident", sourceGroup)
	moved.putRecord("key", "old")
	resident.putRecord("key", "old")
	restoreGroup := c.backUpGroup(sourceGroup)
	if _, err := c.admin.AcceptRestore(c.newContext(),
		&bulkmoverpb.AcceptRestoreRequest{Group: sourceGroup}); err == nil {
		t.Fatal("the restore of a group that has a leader was accepted")
	}
	// No poll needs to follow the move.
	c.runMove(moved.partition, destinationGroup)
	restoreGroup()
	moved.putRecord("key", "new")
	c.applyToNodes(c.StartNode, nodes...)
	c.requireSilence(moved.partition, nodes...)
	c.waitUntilFenced("old", nodes...)

	var accepted sync.WaitGroup
	accepted.Go(func() { c.runCommand("group accept-restore %d --yes", sourceGroup) })
	c.requireSilence(moved.partition, nodes...)
	accepted.Wait()
	c.requireSilence(moved.partition, nodes...)
	resident.checkRecords(sourceGroup)
	c.runCommand("partition discard-copy %s --group %d --yes", moved.partition, sourceGroup)
	c.waitForCleanUp(sourceGroup, 1)

	// The group is an ordinary one again.
	c.applyToNodes(c.KillNode, nodes...)
	c.applyToNodes(c.StartNode, nodes...)
	c.runMove(moved.partition, sourceGroup)
	moved.checkRecords(sourceGroup)
}

func TestGroupRestoredWithoutControlGroupServesNothing(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "old")
	restoreGroup := c.backUpGroup(sourceGroup)
	records.putRecord("key", "new")
	c.waitUntilCurrent(sourceGroup)
	c.waitUntilRecorded(nodes...)
	c.waitUntilStored()
	c.applyToNodes(c.KillNode, listInitialMembers(controlGroup)...)
	restoreGroup()

	c.applyToNodes(c.rebootHost, nodes...)
	c.applyToNodes(c.StartNode, nodes...)
	c.requireSilence(records.partition, nodes...)
	// A second start proves nothing either.
	c.applyToNodes(c.KillNode, nodes...)
	c.applyToNodes(c.StartNode, nodes...)
	c.requireSilence(records.partition, nodes...)
	c.applyToNodes(c.StartNode, listInitialMembers(controlGroup)...)
	c.waitUntilFenced("the control group saw", nodes...)
	c.requireSilence(records.partition, nodes...)
}

func TestDisksFromBeforeRebuildAreFenced(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "old")
	restoreGroup := c.backUpGroup(sourceGroup)
	c.waitUntilRecorded(nodes...)

	// These are the steps of docs/lost-quorum.md.
	c.applyToNodes(c.destroyNode, nodes...)
	c.applyToNodes(c.StartNode, nodes...)
	c.rebuildGroup(sourceGroup)
	c.runCommand("partition drop %s --yes", records.partition)
	records = c.newRecordSet(records.partition, sourceGroup)
	records.putRecord("key", "new")
	c.waitUntilCurrent(sourceGroup)
	c.waitUntilRecorded(nodes...)
	c.applyToNodes(c.KillNode, nodes...)
	c.applyToNodes(c.StartNode, nodes[:2]...)
	records.checkRecords(sourceGroup)

	c.applyToNodes(c.StartNode, nodes[2])
	restoreGroup()
	c.applyToNodes(c.rebootHost, nodes...)
	c.applyToNodes(c.StartNode, nodes...)
	c.requireSilence(records.partition, nodes...)
	c.waitUntilFenced("rebuilt", nodes...)
}

func TestTwoNodesRecoverFromPowerLossOfWholeGroup(t *testing.T) {
	c := startCluster(t)
	nodes := listInitialMembers(sourceGroup)
	c.applyToNodes(c.KillNode, nodes...)
	c.setFaults(faultinject.Faults{VolatileDisk: true}, nodes...)
	c.applyToNodes(c.StartNode, nodes...)
	c.waitUntilCurrent(sourceGroup)
	model := c.loadPartition("resident", sourceGroup, partitionBytes)
	stopTraffic := c.startTraffic(model)
	c.waitUntilRecorded(nodes...)

	leader := c.getLeader(sourceGroup)
	var cuts sync.WaitGroup
	for _, id := range nodes {
		cuts.Go(func() { c.setFaults(faultinject.Faults{CutPower: true}, id) })
	}
	cuts.Wait()
	c.applyToNodes(c.KillNode, nodes...)
	c.setFaults(faultinject.Faults{}, nodes...)
	// The leader, whose log is the longest, is gone for good.
	c.applyToNodes(c.StartNode, listPeers(leader)...)
	c.waitUntilFenced("cannot prove that its disk is current", listPeers(leader)...)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	stopTraffic()
	c.checkModel(model, sourceGroup)
}
