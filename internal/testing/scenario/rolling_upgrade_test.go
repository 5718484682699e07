package scenario

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
	"github.com/porchester-graph/bulkmover/internal/testing/previousrelease"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

const maxUpgradeWriteGap = 2 * time.Second

// releaseBuilds has, by previousrelease.Release, the function that builds its binary once.
var releaseBuilds sync.Map

// getPreviousBinary returns that of cluster version 4.
func getPreviousBinary(t *testing.T) string {
	t.Helper()
	return getReleaseBinary(t, previousrelease.Third)
}

func getReleaseBinary(t *testing.T, release previousrelease.Release) string {
	t.Helper()
	build, _ := releaseBuilds.LoadOrStore(release, sync.OnceValues(func() (string, error) {
		return release.BuildProgram(filepath.Dir(binaryPath), "cmd/bulkmover", nil)
	}))
	path, err := build.(func() (string, error))()
	previousrelease.RequireBuilt(t, err)
	return path
}

// listNodesAt returns the initial member at index of each group.
func listNodesAt(index int) (ids []uint64) {
	for _, group := range allGroups {
		ids = append(ids, listInitialMembers(group)[index])
	}
	return ids
}

// switchBinary stops the nodes together with stopNode, starts them with binary, and waits until every group is current.
func (c *testCluster) switchBinary(stopNode func(uint64) error, binary string, ids ...uint64) {
	c.t.Helper()
	errs := make([]error, len(ids))
	var restarts sync.WaitGroup
	for index, id := range ids {
		c.SetBinary(id, binary)
		restarts.Go(func() { errs[index] = errors.Join(stopNode(id), c.StartNode(id)) })
	}
	restarts.Wait()
	c.requireNoError(errors.Join(errs...))
	for _, group := range allGroups {
		c.waitUntilCurrent(group)
	}
}

func (c *testCluster) makeLeaders(ids ...uint64) {
	c.t.Helper()
	for _, id := range ids {
		c.waitUntil(func() error { return c.tryCommand("leader transfer %d --to %d", c.getNode(id).Group, id) })
	}
}

// requireBlockedFinalization waits until the finalization fails with a message that ends with expectedCause.
func (c *testCluster) requireBlockedFinalization(expectedCause string) {
	c.t.Helper()
	c.waitUntil(func() error {
		err := c.tryCommand("cluster finalize-upgrade")
		if err == nil {
			c.t.Fatalf("the finalization succeeded; expected %q", expectedCause)
		}
		return checkCondition(strings.Contains(err.Error(), "exit status 1") &&
			strings.Contains(err.Error(), "cannot activate cluster version 6: "+expectedCause+"\n"), "expected %q; got %v", expectedCause, err)
	})
}

// requireOutput runs a client command of binary, which must exit with 0 and print expectedText.
func (c *testCluster) requireOutput(binary, commandLine, expectedText string) {
	c.t.Helper()
	words := append(strings.Fields(commandLine), "--endpoints", strings.Join(c.GetEndpoints(), ","))
	output, err := exec.CommandContext(c.newContext(), binary, words...).CombinedOutput()
	if err != nil || !strings.Contains(string(output), expectedText) {
		c.t.Fatalf("%s %s gave %v; expected %q in:\n%s", binary, commandLine, err, expectedText, output)
	}
}

func (c *testCluster) waitForClusterVersion(version uint32, groups ...uint64) {
	c.t.Helper()
	for _, group := range groups {
		c.waitUntil(func() error {
			actual := c.getGroupStatus(group).GetActiveVersion()
			return checkCondition(actual == version, "group %d has cluster version %d; expected %d", group, actual, version)
		})
	}
}

func (c *testCluster) waitForLogLine(id uint64, text string) {
	c.t.Helper()
	c.waitUntil(func() error {
		return checkCondition(strings.Contains(c.readNodeLog(id), text), "node %d has not logged %q", id, text)
	})
}

// repairAcrossReleases makes a destination follower miss the log of a new partition. It begins the repair with
// firstBinary, is killed, and continues with secondBinary.
func (c *testCluster) repairAcrossReleases(follower uint64, partition, firstBinary, secondBinary string) {
	c.t.Helper()
	const snapshotLine = "restored a catalog snapshot"
	snapshotCount := strings.Count(c.readNodeLog(follower), snapshotLine)
	c.applyToNodes(c.KillNode, follower)
	model := c.loadPartition(partition, destinationGroup, 3*logRetentionBytes)
	for _, id := range listPeers(follower) {
		c.waitUntil(func() error {
			logBytes := c.getReplicaStatus(id).Node.LogBytes
			return checkCondition(logBytes < 2*logRetentionBytes, "the log of node %d is %d bytes", id, logBytes)
		})
	}
	c.SetBinary(follower, firstBinary)
	c.applyToNodes(c.StartNode, follower)
	c.waitUntil(func() error {
		status := c.getReplicaStatus(follower)
		return checkCondition(strings.Count(c.readNodeLog(follower), snapshotLine) > snapshotCount &&
			status.Node.ReceivedRepairBytes > 8*chunkBytes && len(status.LaggingStoreIds) > 0, "node %d is not under repair", follower)
	})
	c.switchBinary(c.KillNode, secondBinary, follower)
	c.checkPartition(model, destinationGroup)
}

func TestRollingUpgradeAndRollbackUnderTraffic(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	testslot.RunAlone(t)
	// The rate makes a repair last for about a second.
	c := startClusterWithBinary(t, previousBinary, t.TempDir(), "--fixed-bulk-rate", "6MB")
	// The first partition is moving throughout. The second completes a move in each mix of releases.
	moving, alternating := c.loadPartition("moving", sourceGroup, partitionBytes), c.loadPartition("alternating", destinationGroup, 8*chunkBytes)
	moveID := c.startSlowMove(moving.Partition, destinationGroup)
	stopFunctions := []func() trafficReport{c.startReportedTraffic(moving), c.startReportedTraffic(alternating)}
	moveAlternating := func() {
		c.runMove(alternating.Partition, sourceGroup+destinationGroup-c.getPartition(alternating.Partition).Group)
	}

	c.switchBinary(c.TerminateNode, binaryPath, listNodesAt(0)...)
	c.makeLeaders(listNodesAt(1)...)
	c.requireBlockedFinalization("nodes 2, 3, 5, 6, 8, 9 support version 4 at most")
	c.repairAcrossReleases(7, "repaired-under-previous-leader", binaryPath, previousBinary)
	c.switchBinary(c.TerminateNode, binaryPath, 7)
	c.makeLeaders(1, 4)
	moveAlternating() // From a leader of the previous release to an upgraded one.
	moveAlternating()
	c.makeLeaders(7)
	c.requireBlockedFinalization("nodes 2, 3, 5, 6, 8, 9 support version 4 at most")
	c.repairAcrossReleases(8, "repaired-under-upgraded-leader", previousBinary, binaryPath)
	c.switchBinary(c.KillNode, binaryPath, 2, 5)
	c.switchBinary(c.TerminateNode, binaryPath, listNodesAt(2)...)
	moveAlternating()

	// Every node goes back, the leaders after a kill.
	c.makeLeaders(listNodesAt(0)...)
	c.switchBinary(c.KillNode, previousBinary, listNodesAt(0)...)
	c.requireBlockedFinalization("nodes 1, 4, 7 support version 4 at most")
	c.switchBinary(c.TerminateNode, previousBinary, listNodesAt(1)...)
	c.switchBinary(c.KillNode, previousBinary, listNodesAt(2)...)
	moveAlternating()

	for index := range 3 {
		c.switchBinary(c.TerminateNode, binaryPath, listNodesAt(index)...)
	}
	c.waitForClusterVersion(clusterpb.ClusterVersion4, allGroups...)
	c.runCommand("cluster finalize-upgrade")
	c.waitForClusterVersion(clusterpb.MaxClusterVersion, allGroups...)
	c.finishMove(moveID)
	moveAlternating()

	for _, stopTraffic := range stopFunctions {
		report := stopTraffic()
		t.Logf("traffic: %+v", report)
		if report.longestWriteGap > maxUpgradeWriteGap || report.firstError != "" ||
			len(report.outcomeCounts) != 1 || report.outcomeCounts[history.OutcomeOK] == 0 {
			t.Errorf("the traffic gave %+v; expected no failure, and no gap above %v", report, maxUpgradeWriteGap)
		}
	}
	c.checkPartition(moving, destinationGroup)
	c.checkPartition(alternating, sourceGroup)
	for _, node := range c.GetNodes() {
		// A node that could not read its log would have hidden that by joining again.
		if discarded := c.listFiles(node.ID, "log.discarded"); len(discarded) > 0 {
			t.Errorf("node %d discarded its Raft log", node.ID)
		}
	}
}

func TestFinalizationWaitsForMembersAndThenRefusesPreviousRelease(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	t.Parallel()
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	records := c.newRecordSet("resident", sourceGroup)
	records.putRandomRecords(0, 100, 1)
	for index := range 3 {
		c.switchBinary(c.TerminateNode, binaryPath, listNodesAt(index)...)
	}

	// A group that forms now must not start finalized, and the previous release can still join.
	for _, id := range listInitialMembers(3) {
		c.SetBinary(id, binaryPath)
	}
	addedGroup, err := c.StartGroup()
	c.requireNoError(err)
	c.waitUntil(func() error { return c.tryCommand("partition create added --group %d", addedGroup) })
	c.waitForClusterVersion(clusterpb.ClusterVersion4, addedGroup)
	joined, err := c.AddNode(sourceGroup)
	c.requireNoError(err)
	c.runCommand("node add %d=%s --group %d", joined.ID, joined.Address, sourceGroup)
	c.waitUntilCurrent(sourceGroup)
	c.requireBlockedFinalization(fmt.Sprintf("node %d supports version 4 at most", joined.ID))
	c.requireOutput(binaryPath, "status", fmt.Sprintf("Cluster version 4; version 6 is blocked: node %d supports", joined.ID))
	const refusalText = "is not active yet: it needs cluster version 5, and the active version is 4; upgrade every node, " +
		"and then run 'bulkmover cluster finalize-upgrade'"
	if err := c.tryCommand("partition discard-copy resident --group 2 --yes"); !strings.Contains(fmt.Sprint(err), refusalText) {
		t.Errorf("a gated command gave %v; expected %q", err, refusalText)
	}
	c.applyToNodes(c.KillNode, joined.ID)
	c.requireBlockedFinalization(fmt.Sprintf("node %d does not answer", joined.ID))
	c.runCommand("node remove %d", joined.ID)

	c.runCommand("cluster finalize-upgrade")
	c.requireOutput(binaryPath, "cluster finalize-upgrade --json", `"cluster_version": 6`)
	c.requireOutput(binaryPath, "status --json", `"cluster_version": 6`)

	// The previous command line keeps working.
	c.requireOutput(previousBinary, "status", "LEADER")
	c.requireOutput(previousBinary, "leader transfer 1", "")
	c.requireOutput(previousBinary, "put resident written-by previous", "")
	records.values["written-by"] = "previous"

	// The previous release refuses a member's directory, and the group refuses it with an empty one.
	const nodeID = 6
	c.waitForLogLine(nodeID, "a new cluster version is active")
	c.allowedExits.Store(uint64(nodeID), true)
	c.SetBinary(nodeID, previousBinary)
	c.applyToNodes(c.KillNode, nodeID)
	c.applyToNodes(c.StartNode, nodeID)
	c.waitUntilExited(nodeID)
	c.waitForLogLine(nodeID, "node.json has format version 6; this binary reads versions 1 to 2")
	c.requireNoError(os.RemoveAll(c.getNode(nodeID).DataDirectory))
	c.applyToNodes(c.StartNode, nodeID)
	c.waitForLogLine(nodeID, "the caller has protocol version 4; this node has 6")
	c.waitForLogLine(listPeers(nodeID)[0], "the caller has protocol version 6; this node has 4")
	records.putRandomRecords(0, 100, 3)
	c.switchBinary(c.KillNode, binaryPath, nodeID)
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)

	for _, id := range listInitialMembers(addedGroup + 1) {
		c.SetBinary(id, binaryPath)
	}
	laterGroup, err := c.StartGroup()
	c.requireNoError(err)
	if version := c.getGroupStatus(laterGroup).ClusterVersion; version != clusterpb.MaxClusterVersion {
		t.Errorf("a group that formed after the finalization has cluster version %d", version)
	}
}
