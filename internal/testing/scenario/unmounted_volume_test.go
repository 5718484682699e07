package scenario

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

// rebuildGroup permits the running, empty nodes of group to form it again.
func (c *testCluster) rebuildGroup(group uint64) {
	c.t.Helper()
	c.waitForConflict("group rebuild")
	c.runCommand("group rebuild %d --yes", group)
}

func (c *testCluster) requireCommandFailure(expectedText, format string, arguments ...any) {
	c.t.Helper()
	if err := c.tryCommand(format, arguments...); err == nil || !strings.Contains(err.Error(), expectedText) {
		c.t.Fatalf("the command ended with %v; expected a failure with %q", err, expectedText)
	}
}

// swapVolumes restarts the nodes with their other data directories, which are empty at first.
func (c *testCluster) swapVolumes(ids ...uint64) {
	c.t.Helper()
	c.applyToNodes(c.KillNode, ids...)
	c.applyToNodes(c.swapDataDirectory, ids...)
	c.applyToNodes(c.StartNode, ids...)
}

func (c *testCluster) swapDataDirectory(id uint64) error {
	directory := c.getNode(id).DataDirectory
	return errors.Join(os.MkdirAll(directory+".other", 0o700), os.Rename(directory, directory+".swap"),
		os.Rename(directory+".other", directory), os.Rename(directory+".swap", directory+".other"))
}

func (c *testCluster) requireNoLog(ids ...uint64) {
	c.t.Helper()
	for _, id := range ids {
		if status := c.getReplicaStatus(id); status.LastLogIndex > 0 {
			c.t.Fatalf("node %d has formed a group: %v", id, status)
		}
	}
}

func TestGroupWithoutItsVolumesWaitsForThem(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	c.requireCommandFailure("needs no rebuild", "group rebuild %d --yes", sourceGroup)
	c.requireCommandFailure("needs no rebuild", "group rebuild 0 --yes")
	c.requireCommandFailure("add --yes", "group rebuild %d", sourceGroup)

	c.applyToNodes(c.KillNode, listInitialMembers(controlGroup)...)
	c.swapVolumes(nodes...)
	c.waitForLogText(nodes[0], "no new group forms: the control group does not answer")
	c.applyToNodes(c.StartNode, listInitialMembers(controlGroup)...)
	command := fmt.Sprintf("bulkmover group rebuild %d --yes", sourceGroup)
	c.waitForConflict(command)
	for _, id := range nodes {
		c.waitForLogText(id, command)
	}
	c.requireNoLog(nodes...)

	c.swapVolumes(nodes...)
	records.checkRecords(sourceGroup)
}

func TestDisksFromBeforeRebuildAreKeptAndWait(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "old")
	c.waitUntilCurrent(sourceGroup)
	c.waitUntilRecorded(nodes...)
	c.swapVolumes(nodes...)
	c.rebuildGroup(sourceGroup)
	c.runCommand("partition drop %s --yes", records.partition)
	records = c.newRecordSet(records.partition, sourceGroup)
	records.putRecord("key", "new")
	c.waitUntilCurrent(sourceGroup)

	// One earlier disk returns beside the rebuilt group, and then all do.
	c.swapVolumes(nodes[0])
	c.waitUntilFenced("disk", nodes[0])
	records.putRecord("other", "new")
	c.requireSilence(records.partition, nodes[0])
	c.swapVolumes(nodes[1:]...)
	c.waitUntilFenced("disk", nodes...)
	c.requireSilence(records.partition, nodes...)

	c.swapVolumes(nodes...)
	records.checkRecords(sourceGroup)
	for _, id := range nodes {
		output, err := c.exportPartition(c.getNode(id).DataDirectory+".other", records.partition)
		if err != nil || !strings.Contains(output, `"old"`) {
			t.Errorf("the earlier disk of node %d exports %q, with error %v", id, output, err)
		}
	}

	// The permission is spent.
	c.applyToNodes(c.destroyNode, nodes...)
	c.applyToNodes(c.StartNode, nodes...)
	c.waitForConflict("group rebuild")
	c.requireNoLog(nodes...)
}

func TestAcceptedRestoreUndoesAMistakenRebuild(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	c.waitUntilCurrent(sourceGroup)
	c.waitUntilRecorded(nodes...)
	c.swapVolumes(nodes...)
	c.rebuildGroup(sourceGroup)
	c.waitUntilCurrent(sourceGroup)

	c.swapVolumes(nodes...)
	c.waitUntilFenced("disk", nodes...)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	records.checkRecords(sourceGroup)
}

func (c *testCluster) exportPartition(dataDirectory, name string) (string, error) {
	output, err := exec.CommandContext(c.newContext(), binaryPath, "node", "export", dataDirectory, name).CombinedOutput()
	return string(output), err
}

func TestControlGroupWithoutItsVolumesDeniesNoPartition(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(controlGroup), c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "value")
	// The empty records do not know the destination group, which must not make it a new one.
	emptyIDs := listInitialMembers(destinationGroup)
	c.applyToNodes(c.rebootHost, emptyIDs...)
	c.swapVolumes(append(nodes, emptyIDs...)...)
	c.waitForConflict("has formed from empty data directories")
	directory := bulkmoverpb.NewDirectoryClient(c.getConnection(c.getLeader(controlGroup)))
	_, err := directory.Lookup(metadata.AppendToOutgoingContext(c.newContext(), client.DirectHeader, "1"),
		&bulkmoverpb.LookupRequest{Partition: records.partition})
	if !bulkmoverpb.GetRefusal(err).IsRetryable() {
		t.Fatalf("the lookup ended with %v; expected a retryable refusal", err)
	}

	c.waitForLogText(emptyIDs[0], "no new group forms")
	c.requireNoLog(emptyIDs...)

	c.swapVolumes(append(nodes, emptyIDs...)...)
	c.waitUntil(func() error { return c.tryCommand("group accept-restore 0 --yes") })
	c.runMove(records.partition, destinationGroup)
	records.checkRecords(destinationGroup)
}
