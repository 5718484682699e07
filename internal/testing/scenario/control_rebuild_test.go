package scenario

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/previousrelease"
)

// loseControlDisks starts the control nodes with empty data directories.
func (c *testCluster) loseControlDisks() {
	c.t.Helper()
	c.applyToNodes(c.destroyNode, listInitialMembers(controlGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(controlGroup)...)
}

// requireWaitingRebuild begins a rebuild, which must name missingIDs. It repeats the command only if the call ends early,
// which a change of the control leader causes.
func (c *testCluster) requireWaitingRebuild(missingIDs string) {
	c.t.Helper()
	var message string
	c.waitUntil(func() error {
		message = fmt.Sprint(c.tryCommand("group rebuild 0 --yes"))
		return checkCondition(!strings.Contains(message, "continues without this call"), "%s", message)
	})
	if !strings.Contains(message, "Missing: group "+missingIDs) {
		c.t.Fatalf("the rebuild has returned %s; expected it to wait for group %s", message, missingIDs)
	}
}

// describeDirectory returns what a rebuild must preserve of each of names.
func (c *testCluster) describeDirectory(names ...string) map[string]string {
	descriptions := map[string]string{}
	for _, name := range names {
		partition := c.getPartition(name)
		descriptions[name] = fmt.Sprint(partition.Digest, partition.KeyCount, partition.CreationId, partition.AtomicPrefix.Format())
		for _, part := range partition.Ranges {
			descriptions[name] += fmt.Sprint(part.Bounds.Format(), part.Group, part.Epoch)
		}
	}
	return descriptions
}

// A source keeps only its latest move of a name, so the sources' records do not lead back to these creations.
func TestRebuildKeepsTheCreationIDsOfPartitionsThatMovedThreeTimes(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("whole")
	c.newSplittableRecords("split")
	for _, group := range []uint64{destinationGroup, sourceGroup, destinationGroup} {
		c.runMove("whole", group)
		c.runMove("split", group)
		c.waitForCleanUp(sourceGroup+destinationGroup-group, 0)
	}
	c.runCommand("partition split split --at m/")
	c.runCommand("move start split --range a/ --to %d", sourceGroup)
	before := c.describeDirectory("whole", "split")
	c.loseControlDisks()
	c.runCommand("group rebuild 0 --yes")
	if after := c.describeDirectory("whole", "split"); !maps.Equal(before, after) {
		t.Errorf("the rebuilt directory has %v; expected %v", after, before)
	}
}

func TestControlGroupIsRebuiltDuringMovesAndTraffic(t *testing.T) {
	c := startCluster(t)
	kept, split := c.newRecordSet("kept", sourceGroup), c.newSplittableRecords("split")
	kept.putRecord("key", "value")
	keptID := c.completeKeptMove(kept.partition)
	c.runCommand("partition split split --at m/ --to %d", destinationGroup)
	c.createPartition("dropped", sourceGroup)
	c.runCommand("partition drop dropped --yes")
	copying, ready := c.loadPartition("copying", sourceGroup, partitionBytes), c.loadPartition("ready", sourceGroup, partitionBytes/24)
	queued := c.loadPartition("queued", destinationGroup, partitionBytes/24)
	before := c.describeDirectory(kept.partition, split.partition)
	stopTraffic := []func() trafficReport{c.startReportedTraffic(copying), c.startReportedTraffic(ready), c.startReportedTraffic(queued)}
	readyID, copyingID := c.startReadyMove(ready.Partition, destinationGroup), c.startSlowMove(copying.Partition, destinationGroup)
	queuedID := c.startMove(queued.Partition, sourceGroup, &bulkmoverpb.MoveOptions{Paused: true})

	c.loseControlDisks()
	c.requireCommandFailure("add --yes", "group rebuild 0")
	c.requireOutput(binaryPath, "group rebuild 0 --dry-run", "nothing was changed. Partitions: 5, in 6 ranges")
	c.waitForConflict("has formed from empty data directories")
	summary := fmt.Sprintf("Partitions: 5, in 6 ranges. Running moves: %v", []uint64{readyID, copyingID})
	c.requireOutput(binaryPath, "group rebuild 0 --yes", summary)
	c.requireOutput(binaryPath, "group rebuild 0 --yes", summary)

	if after := c.describeDirectory(kept.partition, split.partition); !maps.Equal(before, after) {
		t.Errorf("the rebuilt directory has %v; expected %v", after, before)
	}
	c.requireAbsent("dropped")
	c.finishMove(readyID)
	c.finishMove(copyingID)
	laterID := c.startMove(queued.Partition, sourceGroup, nil)
	if c.waitForCompletion(laterID); laterID <= queuedID {
		t.Errorf("move %d follows move %d", laterID, queuedID)
	}
	c.waitForCompletion(c.startReverseMove(keptID, nil, false).Id)
	for _, stop := range stopTraffic {
		stop()
	}
	c.checkPartition(copying, destinationGroup)
	c.checkPartition(ready, destinationGroup)
	c.checkPartition(queued, sourceGroup)
	kept.checkRecords(sourceGroup)
	split.checkScan()
	c.runCommand("partition split split --at x/")
}

func TestMoveThatEndsWithoutTheControlGroupIsAdopted(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("moved", sourceGroup)
	records.putRecord("key", "value")
	id := c.startReadyMove(records.partition, destinationGroup)
	c.loseControlDisks()
	c.finishMoveWithoutControl(id)
	c.runCommand("group rebuild 0 --yes")
	c.waitForCompletion(id)
	records.checkRecords(destinationGroup)
}

func TestControlDisksFromBeforeRebuildChangeNothing(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	number, err := c.admin.GetSequenceNumber(c.newContext(), &bulkmoverpb.Empty{})
	c.requireNoError(err)
	c.rebootWithOtherVolumes(controlGroup)
	c.runCommand("group rebuild 0 --yes")
	_, err = bulkmoverpb.NewAdminClient(c.getConnection(c.getLeader(controlGroup))).DropPartition(c.newContext(),
		&bulkmoverpb.PartitionRequest{Name: records.partition, SequenceNumber: number.SequenceNumber})
	if !bulkmoverpb.GetRefusal(err).GetSuperseded() {
		t.Fatalf("a drop with a sequence number from before the rebuild has returned %v", err)
	}

	c.rebootWithOtherVolumes(controlGroup)
	c.waitForConflict("from before a rebuild")
	c.requireCommandFailure("from before a rebuild", "partition drop %s --yes --retry-timeout 1s", records.partition)
	c.requireCommandFailure("from before a rebuild", "group rebuild 0 --yes")
	records.putRecord("other", "value")

	c.rebootWithOtherVolumes(controlGroup)
	c.runMove(records.partition, destinationGroup)
	records.checkRecords(destinationGroup)
}

func TestRebuildWithoutALostGroupIsRepeatedWhenThatReturns(t *testing.T) {
	c := startCluster(t)
	lostIDs := listInitialMembers(destinationGroup)
	split, hidden, moving := c.newSplittableRecords("split"), c.newRecordSet("hidden", destinationGroup), c.newRecordSet("moving", sourceGroup)
	hidden.putRecord("key", "value")
	moving.putRecord("key", "value")
	c.runCommand("partition split split --at m/ --to %d", destinationGroup)
	id := c.startReadyMove(moving.partition, destinationGroup)
	c.applyToNodes(c.KillNode, lostIDs...)
	c.loseControlDisks()

	c.requireOutput(binaryPath, "group rebuild 0 --dry-run", "Group 2 does not answer")
	c.requireCommandFailure("so it is not lost", "group rebuild 0 --yes --lost-groups %d", sourceGroup)
	c.requireCommandFailure("not one of the known data groups 1,2", "group rebuild 0 --yes --lost-groups 7")
	c.requireOutput(binaryPath, "group rebuild 0 --yes --lost-groups 2", `No group serves split ["m/", end), which is assigned to group 2`)
	c.cancelMove(id)
	moving.checkRecords(sourceGroup)

	c.applyToNodes(c.StartNode, lostIDs...)
	c.waitForConflict("disks are old")
	c.requireOutput(binaryPath, "group rebuild 0 --yes", "Partitions: 3, in 4 ranges")
	hidden.checkRecords(destinationGroup)
	split.checkScan()
	c.runMove(moving.partition, destinationGroup)
	moving.checkRecords(destinationGroup)
}

// The data group needs an acceptance, which needs the control group. The rebuild outlasts its command and its leader.
func TestRebuildContinuesOnceAWaitingGroupIsAccepted(t *testing.T) {
	c := startCluster(t)
	records, other := c.newRecordSet("resident", sourceGroup), c.newRecordSet("other", destinationGroup)
	records.putRecord("key", "value")
	other.putRecord("key", "first")
	c.waitUntilCurrent(sourceGroup)
	c.rebootGroups(sourceGroup)
	c.loseControlDisks()
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)[:2]...)

	c.requireWaitingRebuild("1")
	c.requireCommandFailure("being rebuilt", "partition list --retry-timeout 1s")
	other.putRecord("key", "value")
	c.restartLeader(controlGroup)
	c.runCommand("group accept-restore --all --yes")
	c.waitUntil(func() error { return c.tryCommand("partition show %s", records.partition) })
	records.checkScan()
	other.checkRecords(destinationGroup)
}

func TestRebuildOfTheControlGroupFinalizesTheUpgrade(t *testing.T) {
	runForEachRelease(t, checkFinalizationByRebuild)
}

func checkFinalizationByRebuild(t *testing.T, release previousrelease.Release) {
	c := startUnfinalizedClusterOf(t, release)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	id := c.startReadyMove(records.partition, destinationGroup)
	c.loseControlDisks()
	c.requireOutput(binaryPath, "group rebuild 0 --dry-run", "also finalizes the upgrade")
	c.runCommand("group rebuild 0 --yes")
	c.waitForClusterVersion(clusterpb.MaxClusterVersion, allGroups...)
	c.finishMove(id)
	records.checkRecords(destinationGroup)
}
