package scenario

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/statustext"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

const (
	replaceAfter = 4 * time.Second
	// With zones, the first three spares are in a, b and c, as the nodes of each group are.
	firstSpare, secondSpare, thirdSpare uint64 = 10001, 10002, 10003
)

var zoneOutageDuration = flag.Duration("zone-outage", 2*replaceAfter, "how long a zone is cut off")

func startClusterWithSpares(t *testing.T, config localcluster.Config) *testCluster {
	t.Parallel()
	testslot.Acquire(t)
	config.Binary, config.Directory, config.NodeArguments = binaryPath, t.TempDir(), []string{"--replace-after", replaceAfter.String()}
	return startClusterWithConfig(t, config)
}

func (c *testCluster) getClusterStatus() *bulkmoverpb.ClusterStatus {
	c.t.Helper()
	status, err := c.admin.GetStatus(c.newContext(), &bulkmoverpb.GetStatusRequest{})
	c.requireNoError(err)
	return status
}

func (c *testCluster) waitForProblem(expectedText string) {
	c.t.Helper()
	c.waitUntil(func() error {
		problems := strings.Join(statustext.ListClusterProblems(c.getClusterStatus()), "\n")
		return checkCondition(strings.Contains(problems, expectedText), "the problems are %q; expected %q", problems, expectedText)
	})
}

func (c *testCluster) checkMembers(group uint64, expectedIDs ...uint64) error {
	var ids []uint64
	for _, node := range c.getGroupStatus(group).Nodes {
		ids = append(ids, node.Id)
	}
	return checkCondition(slices.Equal(ids, expectedIDs), "group %d has nodes %v; expected %v", group, ids, expectedIDs)
}

// waitForVoters waits until group has exactly the nodes with expectedIDs, as current voters.
func (c *testCluster) waitForVoters(group uint64, expectedIDs ...uint64) {
	c.t.Helper()
	c.waitUntil(func() error { return c.checkMembers(group, expectedIDs...) })
	c.waitUntilCurrent(group)
}

// waitUntilCopying waits until a spare is a learner of group that has received a chunk.
func (c *testCluster) waitUntilCopying(group, spareID uint64) {
	c.t.Helper()
	c.waitUntil(func() error {
		nodes := c.getGroupStatus(group).Nodes
		return checkCondition(slices.ContainsFunc(nodes, func(node *bulkmoverpb.NodeStatus) bool {
			return node.Id == spareID && !node.Voter && node.ReceivedRepairBytes > 0
		}), "group %d has nodes %v", group, nodes)
	})
}

// slowCopies makes the copy of a partition to each node take 20 s.
func (c *testCluster) slowCopies(ids ...uint64) {
	c.setFaults(faultinject.Faults{NetworkBytesPerSecond: partitionBytes / 20}, ids...)
}

// rebootCleanly returns once the node has been admitted without its sync marker.
func (c *testCluster) rebootCleanly(id uint64) {
	c.t.Helper()
	for _, step := range []func(uint64) error{c.TerminateNode, c.rebootHost, c.StartNode} {
		c.applyToNodes(step, id)
	}
	c.waitUntil(func() error { return c.checkReadiness(id) })
}

// requireExitAsRemoved starts a node that was replaced, which must say so and keep its stores.
func (c *testCluster) requireExitAsRemoved(id uint64) {
	c.t.Helper()
	stores := c.listFiles(id, "stores/*")
	c.allowedExits.Store(id, true)
	c.applyToNodes(c.StartNode, id)
	c.waitUntilExited(id)
	if log := c.readNodeLog(id); !strings.Contains(log, "removed from its group") || !slices.Equal(c.listFiles(id, "stores/*"), stores) {
		c.t.Fatalf("node %d had stores %v, and exited with %v and this log:\n%s", id, stores, c.listFiles(id, "stores/*"), log)
	}
}

func TestDeadNodeRebootAndZoneOutageNeedNoOperator(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 6, HasZones: true})
	model, resident := c.loadPartition("moving", sourceGroup, partitionBytes), c.loadPartition("resident", destinationGroup, partitionBytes)
	stopTraffic, stopResidentTraffic := c.startTraffic(model), c.startTraffic(resident)
	moveID := c.startSlowMove(model.Partition, destinationGroup)

	c.slowCopies(secondSpare)
	c.applyToNodes(c.KillNode, 8)
	c.rebootCleanly(7)
	c.waitUntilCopying(destinationGroup, secondSpare)
	c.waitForProblem("Node 10002 is replacing node 8 of group 2.")
	c.rebootCleanly(9)
	if nodes := c.getGroupStatus(destinationGroup).Nodes; nodes[1].Zone != "b" {
		t.Errorf("the group has forgotten the zone of node 8: %v", nodes)
	}
	c.setFaults(faultinject.Faults{}, secondSpare)
	c.waitForVoters(destinationGroup, 7, 9, secondSpare)
	c.requireExitAsRemoved(8)
	c.finishMove(moveID)

	// The spares of the zone stay reachable, so only the width of the outage keeps them from being used.
	moveID = c.startSlowMove(model.Partition, sourceGroup)
	zoneIDs, otherIDs := []uint64{3, 6, 9}, []uint64{1, 2, 4, 5, 7, firstSpare, secondSpare, thirdSpare}
	c.runCommand("leader transfer 0 --to 3")
	outageEnd := time.Now().Add(*zoneOutageDuration)
	c.setFaults(faultinject.Faults{BlockInbound: otherIDs, BlockOutbound: otherIDs, BlockClients: true}, zoneIDs...)
	c.waitForProblem("node 6 is not replaced, because 3 of the cluster's 9 voters are down")
	c.finishMove(moveID)
	time.Sleep(time.Until(outageEnd))
	c.setFaults(faultinject.Faults{}, zoneIDs...)
	c.waitForVoters(controlGroup, 1, 2, 3)
	c.waitForVoters(sourceGroup, 4, 5, 6)
	c.waitForVoters(destinationGroup, 7, 9, secondSpare)

	t.Logf("the longest write gaps were %v and %v", stopTraffic(), stopResidentTraffic())
	c.checkPartition(model, sourceGroup)
	c.checkPartition(resident, destinationGroup)
	if status := c.getClusterStatus(); len(status.Spares) != 5 || len(statustext.ListClusterProblems(status)) > 0 {
		t.Errorf("the spares are %v, and the problems %q", status.Spares, statustext.ListClusterProblems(status))
	}
}

func TestReplacementOutlastsItsControlLeaderAndItsSpare(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 2})
	model := c.loadPartition("resident", sourceGroup, partitionBytes)
	stopTraffic := c.startTraffic(model)
	c.slowCopies(firstSpare, secondSpare)
	c.applyToNodes(c.KillNode, 6)
	c.waitUntilCopying(sourceGroup, firstSpare)

	c.applyToNodes(c.KillNode, firstSpare)
	controlLeader := c.getLeader(controlGroup)
	c.applyToNodes(c.KillNode, controlLeader)
	c.applyToNodes(c.StartNode, controlLeader)
	c.rebootCleanly(5)
	c.waitUntilCopying(sourceGroup, secondSpare)
	c.requireNoError(c.checkMembers(sourceGroup, 4, 5, 6, secondSpare))
	c.requireExitAsRemoved(firstSpare)

	// The second spare loses its disk during the copy, and the dead node returns.
	c.applyToNodes(c.destroyNode, secondSpare)
	c.allowedExits.Store(uint64(6), true)
	c.applyToNodes(c.StartNode, secondSpare, 6)
	c.waitUntil(func() error {
		return checkCondition(strings.Contains(c.readNodeLog(6), "another node is replacing this one"), "node 6 has logged no warning")
	})
	c.setFaults(faultinject.Faults{}, secondSpare)
	c.waitForVoters(sourceGroup, 4, 5, secondSpare)
	c.waitUntilExited(6)
	stopTraffic()
	c.checkPartition(model, sourceGroup)

	// With an empty disk, the first spare is one again.
	c.requireNoError(os.RemoveAll(c.getNode(firstSpare).DataDirectory))
	c.setFaults(faultinject.Faults{}, firstSpare)
	c.applyToNodes(c.StartNode, firstSpare)
	c.applyToNodes(c.KillNode, 9)
	c.waitForVoters(destinationGroup, 7, 8, firstSpare)
}

func TestCleanRebootsDuringChangesOfMembersNeedNoOperator(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{})
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.KillNode, 6)
	c.runCommand("leader transfer %d --to 4", sourceGroup)
	added, err := c.AddNode(sourceGroup)
	c.requireNoError(err)
	// Node 5 takes this long to store each change, so the leader's log has one when that node is told to stop.
	c.setFaults(faultinject.Faults{SyncDelay: 200 * time.Millisecond}, 5)
	c.runCommand("node replace 6 --with %d=%s", added.ID, added.Address)
	for c.checkMembers(sourceGroup, 4, 5, added.ID) != nil {
		lastIndex := c.getReplicaStatus(4).LastLogIndex
		for start := time.Now(); c.getReplicaStatus(4).LastLogIndex == lastIndex && time.Since(start) < time.Second; {
			time.Sleep(pollInterval)
		}
		c.rebootCleanly(5)
	}
	c.waitUntilCurrent(sourceGroup)
	records.checkRecords(sourceGroup)
}

func TestNoFileChangesWhenSparesReplaceEveryControlNode(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 4})
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	const lastSpare = thirdSpare + 1
	c.applyToNodes(c.KillNode, lastSpare)
	members := []uint64{1, 2, 3, firstSpare, secondSpare, thirdSpare}
	for index := range 3 {
		c.applyToNodes(c.KillNode, members[index])
		c.waitForVoters(controlGroup, members[index+1:index+4]...)
	}
	c.runCommand("partition create after-replacements --group %d", destinationGroup)

	// Every host reboots, and then a control node and a data node lose their disks.
	running := []uint64{4, 5, 6, 7, 8, 9, firstSpare, secondSpare, thirdSpare}
	for _, step := range []func(uint64) error{c.KillNode, c.rebootHost, c.StartNode} {
		c.applyToNodes(step, running...)
	}
	c.waitForVoters(controlGroup, firstSpare, secondSpare, thirdSpare)
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.destroyNode, secondSpare, 5)
	c.applyToNodes(c.StartNode, secondSpare, 5)
	c.waitUntil(func() error { return c.checkReadiness(5) })
	c.waitForVoters(controlGroup, firstSpare, secondSpare, thirdSpare)

	// A spare that has missed all of this still finds the control group.
	c.applyToNodes(c.StartNode, lastSpare)
	c.applyToNodes(c.KillNode, 6)
	c.waitForVoters(sourceGroup, 4, 5, lastSpare)
	records.checkRecords(sourceGroup)
}

func TestReplacedNodeIsToldSoAfterAllOfItsPeersAreReplaced(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 3})
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.KillNode, 4)
	members := []uint64{4, 5, 6, firstSpare, secondSpare, thirdSpare}
	for index := range 3 {
		c.allowedExits.Store(members[index], true)
		c.runCommand("node replace %d --with %d=%s", members[index], members[index+3], c.getNode(members[index+3]).Address)
		c.waitForVoters(sourceGroup, members[index+1:index+4]...)
	}
	c.waitUntilExited(6)
	c.requireExitAsRemoved(4)
	records.checkRecords(sourceGroup)
}

func TestReplacementsKeepAMajorityOutOfOneZone(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 1, HasZones: true})
	const refusal = "in place of node 6, the group would lose its majority if zone a failed"
	c.applyToNodes(c.KillNode, 6)
	c.waitForProblem("node 6 is not replaced, because no spare is suitable: with node 10001 " + refusal)
	err := c.tryCommand("node replace 6 --with %d=%s", firstSpare, c.getNode(firstSpare).Address)
	if !strings.Contains(fmt.Sprint(err), refusal) {
		t.Fatalf("the replacement by a running node in zone a returned %v", err)
	}

	// The group checks a node that starts after the command.
	added, err := c.AddNodeInZone(sourceGroup, "a")
	c.requireNoError(err)
	c.applyToNodes(c.KillNode, added.ID)
	c.runCommand("node replace 6 --with %d=%s", added.ID, added.Address)
	c.applyToNodes(c.StartNode, added.ID)
	c.waitForProblem(fmt.Sprintf("Group 1 refuses node %d: with node %[1]d %s", added.ID, refusal))
	c.runCommand("node remove %d", added.ID)

	c.runCommand("node add %d=%s --group %d", firstSpare, c.getNode(firstSpare).Address, sourceGroup)
	c.waitUntil(func() error { return c.checkReadiness(firstSpare) })
	c.runCommand("node remove 6")
	c.waitForProblem("Group 1 loses its majority if zone a fails.")
}

func TestSpareWithLeftoverDataIsRefused(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 1})
	c.applyToNodes(c.KillNode, firstSpare, 6)
	spare := c.getNode(firstSpare)
	c.requireNoError(os.RemoveAll(spare.DataDirectory))
	c.requireNoError(os.CopyFS(spare.DataDirectory, os.DirFS(c.getNode(6).DataDirectory)))
	for _, expectedText := range []string{"holds the data of node 6 of group 1", "holds files in log/"} {
		output, err := exec.CommandContext(c.newContext(), spare.Command[0], spare.Command[1:]...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expectedText) || c.getNode(firstSpare).Group != clusterpb.NoGroup {
			t.Fatalf("the spare exited with %v and printed %q; expected %q", err, output, expectedText)
		}
		c.requireNoError(os.RemoveAll(spare.DataDirectory + "/node.json"))
	}
}
