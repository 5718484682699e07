package scenario

import (
	"slices"
	"testing"
)

func TestPartitionIsDroppedFromAFullDiskThatControlNodesShare(t *testing.T) {
	c := startCluster(t)
	c.newRecordSet("large", sourceGroup)
	const freeBytes = 24 << 20
	c.limitFreeSpace(freeBytes, slices.Concat(listInitialMembers(controlGroup), listInitialMembers(sourceGroup))...)
	c.runCommand("partition drop large --yes")
}
