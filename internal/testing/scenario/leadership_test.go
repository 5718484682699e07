package scenario

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

// requestLeader makes id the leader. Only a fault then replaces it, and no difference between the test's nodes does.
func (c *testCluster) requestLeader(id uint64) {
	c.t.Helper()
	c.waitUntil(func() error {
		request := &bulkmoverpb.TransferLeaderRequest{Group: c.getNode(id).Group, NodeId: id}
		_, err := c.admin.TransferLeader(c.newContext(), request)
		return err
	})
}

// waitForSuccessor returns once both followers of former name another leader.
func (c *testCluster) waitForSuccessor(former uint64) {
	c.t.Helper()
	for _, follower := range listPeers(former) {
		c.waitUntil(func() error {
			leader := c.getReplicaStatus(follower).LeaderNodeId
			return checkCondition(leader != 0 && leader != former, "node %d follows node %d", follower, leader)
		})
	}
}

func (c *testCluster) waitForSlowReason(id uint64, expected string) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := c.admin.GetStatus(c.newContext(), &bulkmoverpb.GetStatusRequest{})
		for _, group := range status.GetGroups() {
			for _, node := range group.Nodes {
				if node.Id == id {
					return checkCondition(node.SlowReason == expected, "node %d is slow for %q; expected %q",
						id, node.SlowReason,
						expected)
				}
			}
		}
		return checkCondition(false, "the status has no node %d (error: %v)", id, err)
	})
}

func TestLeaderThatCannotAppendIsDeposed(t *testing.T) {
	t.Parallel()
	// A status is smaller than the first limit and larger than the second. A heartbeat is smaller than both.
	for name, maxWriteBytes := range map[string]int{"its status arrives": 1000, "only its heartbeats arrive": 200} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			model := c.loadPartition("p", sourceGroup, partitionBytes/24)
			leader := listInitialMembers(sourceGroup)[0]
			c.requestLeader(leader)
			stopTraffic := c.startTraffic(model)
			c.setFaults(faultinject.Faults{MaxPeerWriteBytes: maxWriteBytes}, leader)
			c.waitForSuccessor(leader)
			c.checkWriteGap(name, stopTraffic())
			if c.getFaultStatus(leader).StalledTransferCount == 0 {
				t.Errorf("no write of node %d stalled", leader)
			}
			c.setFaults(faultinject.Faults{}, leader)
			c.checkPartition(model, sourceGroup)
		})
	}
}

func TestLeaderWhoseReadsHangHandsOver(t *testing.T) {
	t.Parallel()
	for name, isWrite := range map[string]bool{"under reads": false, "under writes": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "--cache-size", "1MiB")
			// After a move the records are in tables, most of which are not cached.
			model := c.loadPartition("p", destinationGroup, partitionBytes)
			c.runMove(model.Partition, sourceGroup)
			leader := listInitialMembers(sourceGroup)[0]
			c.requestLeader(leader)
			c.setFaults(faultinject.Faults{ReadDelay: time.Hour}, leader)
			ctx, stopTraffic := context.WithCancel(t.Context())
			stopped := make(chan error, 1)
			go func() {
				_, err := workload.Stream{
					Store: c.client, Model: model, Rate: 50, IsWrite: isWrite, IsUniform: true,
				}.Run(ctx)
				stopped <- err
			}()
			c.waitForSuccessor(leader)
			c.waitForSlowReason(leader, "disk_read")
			c.setFaults(faultinject.Faults{}, leader)
			stopTraffic()
			c.requireNoError(<-stopped)
			c.checkPartition(model, sourceGroup)
		})
	}
}

// startClusterWithoutOtherDelays is for a test whose fault is a finite delay. The rule judges the ratio of two nodes'
// delays, so it rightly ignores that fault if all nodes have a larger delay. The test therefore runs alone,
// and its group measures no steal time.
func startClusterWithoutOtherDelays(t *testing.T) *testCluster {
	testslot.RunAlone(t)
	c := startClusterIn(t, t.TempDir())
	c.setFaults(faultinject.Faults{HideStealTime: true}, listInitialMembers(sourceGroup)...)
	return c
}

func TestLeaderWithSlowSyncsAndBlockedStandardErrorHandsOver(t *testing.T) {
	c := startClusterWithoutOtherDelays(t)
	model := c.loadPartition("p", sourceGroup, partitionBytes/24)
	leader := listInitialMembers(sourceGroup)[0]
	reader, writer, err := os.Pipe()
	c.requireNoError(err)
	defer reader.Close()
	defer writer.Close()
	c.requireNoError(writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
	if _, err := writer.Write(make([]byte, 16<<20)); !os.IsTimeout(err) {
		t.Fatalf("filling the pipe gave %v; expected a timeout", err)
	}
	// Fd puts the pipe in blocking mode.
	writer.Fd()
	c.applyToNodes(c.KillNode, leader)
	arguments := c.getNode(leader).Command
	process := exec.Command(arguments[0], arguments[1:]...)
	process.Stderr = writer
	c.requireNoError(process.Start())
	defer func() { _, _ = process.Process.Kill(), process.Wait() }()

	c.requestLeader(leader)
	stopTraffic := c.startTraffic(model)
	c.setFaults(faultinject.Faults{SyncDelay: 150 * time.Millisecond, HideStealTime: true}, leader)
	c.waitForSuccessor(leader)
	c.waitForSlowReason(leader, "log_sync")
	c.checkWriteGap("slow syncs", stopTraffic())
}

func TestSlowerLeaderHandsOver(t *testing.T) {
	c := startClusterWithoutOtherDelays(t)
	model := c.loadPartition("p", sourceGroup, partitionBytes/24)
	stopTraffic := c.startTraffic(model)
	leader := c.getLeader(sourceGroup)
	// This delay is too short for a stall.
	c.setFaults(faultinject.Faults{SyncDelay: 45 * time.Millisecond, HideStealTime: true}, leader)
	c.waitForSuccessor(leader)
	c.waitForSlowReason(leader, "log_sync")
	c.checkWriteGap("a slower leader", stopTraffic())
	if !strings.Contains(c.readNodeLog(leader), "handing over the leadership") {
		t.Errorf("node %d lost its leadership without a handover", leader)
	}
}
