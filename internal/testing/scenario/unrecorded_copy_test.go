package scenario

import (
	"slices"
	"testing"
)

// The third release writes no origin record, and every host restarts with the new binary.
func TestUpgradeAtAPowerLossNeedsAnOperatorOnlyForFileCopies(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	t.Parallel()
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	copied, original := c.newRecordSet("copied", sourceGroup), c.newRecordSet("original", destinationGroup)
	copied.putRecord("key", "value")
	original.putRecord("key", "value")
	sourceIDs := listInitialMembers(sourceGroup)
	nodeIDs := slices.Concat(listInitialMembers(controlGroup), sourceIDs, listInitialMembers(destinationGroup))
	c.rebootGroups(allGroups...)
	c.applyToNodes(c.copyDisk, sourceIDs...)
	for _, id := range nodeIDs {
		c.SetBinary(id, binaryPath)
	}
	c.applyToNodes(c.StartNode, nodeIDs...)
	original.checkRecords(destinationGroup)
	c.waitUntilFenced("copied files", sourceIDs...)

	// The first start has replaced the generation that exposed the copies.
	c.applyToNodes(c.KillNode, sourceIDs...)
	c.applyToNodes(c.StartNode, sourceIDs...)
	c.waitForOwnReason("copied files", sourceIDs...)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	copied.checkRecords(sourceGroup)
}
