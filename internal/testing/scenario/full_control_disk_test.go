package scenario

import (
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

func TestPartitionIsDroppedFromAFullDiskThatControlNodesShare(t *testing.T) {
	c := startCluster(t)
	c.newRecordSet("large", sourceGroup)
	const freeBytes = 24 << 20
	c.limitFreeSpace(freeBytes, slices.Concat(listInitialMembers(controlGroup), listInitialMembers(sourceGroup))...)
	c.runCommand("partition drop large --yes")
}

// See journal/bugs/disk-space.md#full-shared-disk-stops-control-group.
func TestKnownIssueControlGroupWithoutFreeSpaceDropsNothing(t *testing.T) {
	c := startCluster(t)
	c.newRecordSet("large", sourceGroup)
	for _, id := range listInitialMembers(controlGroup) {
		c.allowedExits.Store(id, true)
	}
	const freeBytes = 512 << 10
	c.limitFreeSpace(freeBytes, listInitialMembers(controlGroup)...)
	err := c.tryCommand("partition drop large --yes --retry-timeout 2s")
	if err != nil && !strings.Contains(err.Error(), "bytes of free disk space") {
		t.Fatalf("the drop failed with %v; expected a refusal that names the free disk space", err)
	}
	knownissue.ExpectFailure(t, err)
}

func TestControlGroupThatRefusesWritesStillAnswers(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newRecordSet("resident", sourceGroup), listInitialMembers(sourceGroup)
	records.putRecord("key", "value")
	c.waitUntilStored()
	const freeBytes = 1536 << 10
	c.limitFreeSpace(freeBytes, listInitialMembers(controlGroup)...)
	if err := c.tryCommand("partition create refused --group %d --retry-timeout 1s", sourceGroup); err == nil {
		t.Fatalf("a partition was created with %d bytes free", freeBytes)
	}
	c.rebootGroups(sourceGroup)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitForDirectRead(sourceGroup, records.partition)
	c.runCommand("get %s key", records.partition)
	c.runCommand("partition list")
}
