package scenario

import (
	"encoding/base64"
	"fmt"
	"maps"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
	"github.com/porchester-graph/bulkmover/internal/testing/previousrelease"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

func TestVersion5ClusterUpgradesUnderTrafficAndRestoresItsBackup(t *testing.T) {
	previousBinary, backups := getReleaseBinary(t, previousrelease.Fourth), t.TempDir()
	testslot.RunAlone(t)
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	runPrevious := func(format string, arguments ...any) {
		c.requireOutput(previousBinary, fmt.Sprintf(format, arguments...), "")
	}
	saved := c.newRecordSet("saved", sourceGroup)
	saved.putRandomRecords(0, 500, 1)
	runPrevious("partition set saved --atomic-prefix key")
	runPrevious("partition split saved --at %s --to %d", formatRecordKey(250), destinationGroup)
	runPrevious("backup create saved %s", backups)
	restored := &recordSet{cluster: c, partition: "restored", values: maps.Clone(saved.values)}
	saved.putSingleRecords(0, 600, 10)

	moving, split := c.loadPartition("moving", sourceGroup, partitionBytes), c.loadPartition("split", sourceGroup, 16*chunkBytes)
	runPrevious("partition set split --atomic-prefix key")
	runPrevious("partition split split --by size --to %d", destinationGroup)
	moveID := c.startSlowMove(moving.Partition, destinationGroup)
	stopFunctions := []func() trafficReport{c.startReportedTraffic(moving), c.startReportedTraffic(split)}
	moveUpperRange := func() {
		ranges := c.getPartition(split.Partition).Ranges
		upper := ranges[len(ranges)-1]
		c.runMove(upper.Name, sourceGroup+destinationGroup-upper.Group)
	}

	// Each release leads beside followers of the other one.
	c.switchBinary(c.TerminateNode, binaryPath, listNodesAt(0)...)
	c.makeLeaders(listNodesAt(1)...)
	c.requireBlockedFinalization("nodes 2, 3, 5, 6, 8, 9 support version 5 at most")
	moveUpperRange()
	c.makeLeaders(1, 4)
	c.requireBlockedFinalization("nodes 2, 3, 5, 6, 8, 9 support version 5 at most")
	moveUpperRange() // Between leaders of different releases, in both directions.
	moveUpperRange()
	c.makeLeaders(7)
	c.runCommand("partition split split --by size")
	c.switchBinary(c.KillNode, binaryPath, listNodesAt(1)...)
	c.switchBinary(c.TerminateNode, binaryPath, listNodesAt(2)...)
	moveUpperRange()
	c.requireMergeRefusedWithoutAMove(split.Partition)

	for index, stopNode := range []func(uint64) error{c.KillNode, c.TerminateNode, c.KillNode} {
		c.switchBinary(stopNode, previousBinary, listNodesAt(index)...)
	}
	moveUpperRange()

	for index := range 3 {
		c.switchBinary(c.TerminateNode, binaryPath, listNodesAt(index)...)
	}
	c.waitForClusterVersion(clusterpb.ClusterVersion5, allGroups...)
	c.runCommand("cluster finalize-upgrade")
	c.waitForClusterVersion(clusterpb.MaxClusterVersion, allGroups...)
	c.finishMove(moveID)
	for ranges := c.getPartition(split.Partition).Ranges; len(ranges) > 1; ranges = c.getPartition(split.Partition).Ranges {
		c.runCommand("partition merge split --base64 --at %s", base64.StdEncoding.EncodeToString(ranges[1].Bounds.StartKey))
	}

	for _, stopTraffic := range stopFunctions {
		report := stopTraffic()
		t.Logf("traffic: %+v", report)
		if report.longestWriteGap > maxUpgradeWriteGap || report.firstError != "" ||
			len(report.outcomeCounts) != 1 || report.outcomeCounts[history.OutcomeOK] == 0 {
			t.Errorf("the traffic gave %+v; expected no failure, and no gap above %v", report, maxUpgradeWriteGap)
		}
	}
	c.checkPartition(moving, destinationGroup)
	c.checkPartition(split, c.getPartition(split.Partition).Group)
	saved.checkScan()
	c.runCommand("backup restore %s restored --partition saved --group %d", backups, destinationGroup)
	restored.checkRecords(destinationGroup)
	c.checkReplicas(restored.partition, destinationGroup)
	c.requireNoStorageError()

	// The previous command line keeps working, also with a backup whose ranges have been merged since.
	saved.mergeAtIndex(250)
	runPrevious("put saved written-by previous")
	saved.values["written-by"] = "previous"
	runPrevious("backup create saved %s", backups)
	runPrevious("backup restore %s later --partition saved --group %d", backups, sourceGroup)
	(&recordSet{cluster: c, partition: "later", values: saved.values}).checkRecords(sourceGroup)
}

// requireMergeRefusedWithoutAMove needs the last two ranges of partition in different groups, and cluster version 5.
func (c *testCluster) requireMergeRefusedWithoutAMove(partition string) {
	c.t.Helper()
	ranges := c.getPartition(partition).Ranges
	lower, upper := ranges[len(ranges)-2], ranges[len(ranges)-1]
	c.requireCommandFailure("finalize-upgrade", "partition merge %s --base64 --at %s", partition, base64.StdEncoding.EncodeToString(upper.Bounds.StartKey))
	if group := c.getPartition(partition).Ranges[len(ranges)-1].Group; group == lower.Group {
		c.t.Fatalf("both ranges are in group %d after the refused merge; the upper one was in group %d", group, upper.Group)
	}
}
