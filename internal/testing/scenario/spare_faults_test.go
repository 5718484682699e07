package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/base/statustext"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// The two images are a majority of the members that they list, and the control disks list those members too.
func TestImagesOfTwoReplacedNodesFormNoGroup(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 2})
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "old")
	c.waitUntilCurrent(sourceGroup)
	restores := []func(){c.backUpGroup(controlGroup), c.backUpDisk(5), c.backUpDisk(6)}
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.KillNode, 5)
	c.waitForVoters(sourceGroup, 4, 6, firstSpare)
	c.applyToNodes(c.KillNode, 6)
	c.waitForVoters(sourceGroup, 4, firstSpare, secondSpare)
	records.putRecord("key", "new")

	c.applyToNodes(c.KillNode, 4, firstSpare, secondSpare)
	for _, restore := range restores {
		restore()
	}
	c.allowedExits.Store(uint64(5), true)
	c.allowedExits.Store(uint64(6), true)
	c.applyToNodes(c.rebootHost, 1, 2, 3, 5, 6)
	c.applyToNodes(c.StartNode, 1, 2, 3, 5, 6)
	c.waitUntilFenced("node 4 is down", 5, 6)
	c.requireSilence(records.partition, 5, 6)

	c.applyToNodes(c.StartNode, 4, firstSpare, secondSpare)
	c.waitUntilExited(5)
	c.waitUntilExited(6)
	c.waitForVoters(sourceGroup, 4, firstSpare, secondSpare)
	records.checkRecords(sourceGroup)
}

func TestSparesReplaceTwoOfFiveVoters(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 4})
	model := c.loadPartition("resident", sourceGroup, partitionBytes/8)
	stopTraffic := c.startTraffic(model)
	for _, id := range []uint64{firstSpare, secondSpare} {
		c.runCommand("node add %d=%s --group %d", id, c.getNode(id).Address, sourceGroup)
	}
	c.waitForVoters(sourceGroup, 4, 5, 6, firstSpare, secondSpare)
	c.applyToNodes(c.KillNode, 4, 5)
	c.rebootCleanly(6)
	c.waitForVoters(sourceGroup, 6, firstSpare, secondSpare, thirdSpare, thirdSpare+1)
	c.requireExitAsRemoved(4)
	c.requireExitAsRemoved(5)
	stopTraffic()
	c.checkModel(model, sourceGroup)
}

func TestNodeThatIsCutOffOnlyFromItsLeaderIsNotReplaced(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 1})
	records := c.newRecordSet("resident", sourceGroup)
	c.waitUntilCurrent(sourceGroup)
	c.runCommand("leader transfer %d --to 4", sourceGroup)
	c.isolateNode(6, []uint64{4})
	records.putRecord("key", "value")
	c.waitUntil(func() error {
		c.requireNoError(c.checkMembers(sourceGroup, 4, 5, 6))
		return checkCondition(c.getLeader(sourceGroup) == 5, "node 5 has not taken over")
	})
	c.waitForVoters(sourceGroup, 4, 5, 6)
	records.checkRecords(sourceGroup)
}

// The spare has stopped, so the new leader can know of it only from the earlier one.
func TestNewControlLeaderListsTheSpares(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 1})
	c.waitUntil(func() error { return c.checkReadiness(2) })
	c.runCommand("leader transfer 0 --to 1")
	c.waitUntil(func() error { return checkCondition(len(c.getClusterStatus().Spares) == 1, "the spare is not listed") })
	c.applyToNodes(c.KillNode, firstSpare)
	c.waitForProblem("Spare 10001 is unavailable: it has stopped")
	c.runCommand("leader transfer 0 --to 2")
	c.waitForProblem("Spare 10001 is unavailable: it has stopped")
}

// replaceArguments makes the later starts of a node replace the first argument of each of pairs by the second.
func (c *testCluster) replaceArguments(id uint64, pairs ...[2]string) {
	script := "#!/usr/bin/env bash\n"
	for _, pair := range pairs {
		script += fmt.Sprintf("set -- \"${@/#%s/%s}\"\n", pair[0], pair[1])
	}
	path := filepath.Join(c.t.TempDir(), "bulkmover")
	// A process that another test forks meanwhile would keep the file open for writing, and fail its execution.
	syscall.ForkLock.RLock()
	err := os.WriteFile(path, fmt.Appendf(nil, "%sexec '%s' \"$@\"\n", script, binaryPath), 0o700)
	syscall.ForkLock.RUnlock()
	c.requireNoError(err)
	c.SetBinary(id, path)
}

// The steps are those of docs/lost-quorum.md.
func TestGroupWithAFormerSpareIsRebuilt(t *testing.T) {
	c := startClusterWithSpares(t, localcluster.Config{SpareCount: 1})
	c.newRecordSet("lost", sourceGroup).putRecord("key", "old")
	c.applyToNodes(c.KillNode, 6)
	c.waitForVoters(sourceGroup, 4, 5, firstSpare)
	c.waitUntilRecorded(4, 5, firstSpare)

	nodeIDs := []uint64{4, 5, firstSpare}
	var peers []string
	for _, id := range nodeIDs {
		peers = append(peers, fmt.Sprintf("%d=%s", id, c.getNode(id).Address))
	}
	for _, id := range nodeIDs {
		command := c.getNode(id).Command
		c.replaceArguments(id, [2]string{"--spare", fmt.Sprint("--group=", sourceGroup)},
			[2]string{command[slices.Index(command, "--peers")+1], strings.Join(peers, ",")})
	}
	c.applyToNodes(c.destroyNode, nodeIDs...)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.rebuildGroup(sourceGroup)
	c.runCommand("partition drop lost --yes")
	records := c.newRecordSet("lost", sourceGroup)
	records.putRecord("key", "new")

	c.waitUntil(func() error {
		problems := statustext.ListClusterProblems(c.getClusterStatus())
		return checkCondition(len(problems) == 0, "the problems are %q", problems)
	})
	c.applyToNodes(c.KillNode, 4)
	records.putRecord("key", "with the former spare in the majority")
	records.checkRecords(sourceGroup)
}
