package scenario

import (
	"slices"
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

// See journal/bug-full-shared-disk-stops-control-group.md.
func TestKnownIssueControlGroupWithoutFreeSpaceDropsNothing(t *testing.T) {
	c := startCluster(t)
	c.newRecordSet("large", sourceGroup)
	for _, id := range listInitialMembers(controlGroup) {
		c.allowedExits.Store(id, true)
	}
	const freeBytes = 512 << 10
	c.limitFreeSpace(freeBytes, listInitialMembers(controlGroup)...)
	knownissue.ExpectFailure(t, c.tryCommand("partition drop large --yes --retry-timeout 2s"))
}
