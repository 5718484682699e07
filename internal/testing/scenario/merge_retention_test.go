package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/salvage"
)

func TestNodeExportListsTheStoreOfAMergedRange(t *testing.T) {
	const recordCount, splitIndex = 100, 60
	c := startCluster(t)
	records := c.newRecordSet("p", destinationGroup)
	records.putRandomRecords(0, recordCount, 1)
	records.splitAtIndex(splitIndex)
	c.waitForExactDigests(records.partition)
	c.checkReplicas(records.partition, destinationGroup)
	nodeID := c.getFollower(destinationGroup)
	dataPath, backupPath := c.getNode(nodeID).DataDirectory, t.TempDir()
	storesPath := filepath.Join(dataPath, "stores")
	c.applyToNodes(c.KillNode, nodeID)
	c.requireNoError(os.CopyFS(backupPath, os.DirFS(storesPath)))
	c.applyToNodes(c.StartNode, nodeID)
	records.mergeAtIndex(splitIndex)
	c.waitForCleanUp(destinationGroup, 1)
	c.applyToNodes(c.KillNode, nodeID)
	c.requireNoError(os.RemoveAll(storesPath))
	c.requireNoError(os.CopyFS(storesPath, os.DirFS(backupPath)))

	directory, err := salvage.Open(dataPath, t.TempDir())
	c.requireNoError(err)
	defer directory.Close()
	oldCopies := slices.DeleteFunc(directory.ListPartitions(), func(listed salvage.Partition) bool { return !listed.IsOldCopy() })
	if len(oldCopies) != 1 || oldCopies[0].GetPartitionName() != records.partition {
		t.Fatalf("the old copies are %+v; expected the upper range of partition %q", oldCopies, records.partition)
	}
	exportedCount := 0
	c.requireNoError(directory.ReadPartition(c.newContext(), oldCopies[0], func(view *partition.View) error {
		return view.ScanReadable(t.Context(), func(_, _ []byte) { exportedCount++ })
	}))
	if exportedCount != recordCount-splitIndex {
		t.Errorf("the old copy has %d records; expected %d", exportedCount, recordCount-splitIndex)
	}
}
