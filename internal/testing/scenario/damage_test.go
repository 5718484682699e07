package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// damageRecordCount records of valueBytes fill about 30 chunks.
const damageRecordCount = 2000

func formatRecordKey(index int) string { return fmt.Sprintf("key/%06d", index) }

// damageRecord flips one bit of a record's value in each table of a node that holds it. The values are random, so
// the tables hold them uncompressed.
func (s *recordSet) damageRecord(nodeID uint64, index int) {
	s.cluster.t.Helper()
	s.cluster.damagePattern(nodeID, []byte(s.values[formatRecordKey(index)][valueBytes/2:][:32]))
}

// damagePattern flips one bit of pattern in each table of a node that holds it.
func (c *testCluster) damagePattern(nodeID uint64, pattern []byte) {
	c.t.Helper()
	c.waitUntil(func() error {
		tableCount := 0
		for _, path := range c.listFiles(nodeID, "stores/*/*.sst") {
			content, _ := os.ReadFile(path) // A compaction may have removed the file.
			offset := bytes.Index(content, pattern)
			if offset < 0 {
				continue
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			c.requireNoError(err)
			_, err = file.WriteAt([]byte{pattern[0] ^ 1}, int64(offset))
			c.requireNoError(errors.Join(err, file.Sync(), file.Close()))
			tableCount++
		}
		return checkCondition(tableCount > 0, "no table of node %d holds %x", nodeID, pattern)
	})
}

// damageRecordAfterWrite kills the nodes, and damages a record in their tables. It leaves a committed write that needs
// the record in their logs, as if the damage had occurred between the write's commit and its flush.
func (s *recordSet) damageRecordAfterWrite(index int, nodeIDs ...uint64) {
	s.cluster.t.Helper()
	s.leaveWritesUnapplied(func() { s.putRecord(formatRecordKey(index), s.values[formatRecordKey(index)]) }, nodeIDs...)
	for _, nodeID := range nodeIDs {
		s.damageRecord(nodeID, index)
	}
}

// leaveWritesUnapplied kills the nodes after write. Its writes are then in their logs, and not in their stores.
func (s *recordSet) leaveWritesUnapplied(write func(), nodeIDs ...uint64) {
	c := s.cluster
	c.t.Helper()
	storeID := c.getStoreReport(c.getNode(nodeIDs[0]).Group, &clusterpb.WatchStoreRequest{Partition: s.partition}).GetPartition().GetStoreId()
	backupDirectory := c.t.TempDir()
	getPaths := func(nodeID uint64) (storePath, backupPath string) {
		return c.listFiles(nodeID, fmt.Sprintf("stores/%d", storeID))[0], filepath.Join(backupDirectory, fmt.Sprint(nodeID))
	}
	c.applyToNodes(c.KillNode, nodeIDs...)
	for _, nodeID := range nodeIDs {
		storePath, backupPath := getPaths(nodeID)
		c.requireNoError(os.CopyFS(backupPath, os.DirFS(storePath)))
	}
	c.applyToNodes(c.StartNode, nodeIDs...)
	write()
	version := c.getPartition(s.partition).Version
	for _, nodeID := range nodeIDs {
		c.waitForVersion(nodeID, s.partition, version)
	}
	c.applyToNodes(c.KillNode, nodeIDs...)
	for _, nodeID := range nodeIDs {
		storePath, backupPath := getPaths(nodeID)
		c.requireNoError(errors.Join(os.RemoveAll(storePath), os.CopyFS(storePath, os.DirFS(backupPath))))
	}
}

func (c *testCluster) newDamageRecordSet() *recordSet {
	records := c.newRecordSet("moved", sourceGroup)
	records.putRandomRecords(0, damageRecordCount, 1)
	return records
}

func (c *testCluster) waitForSourceRelease(moveID uint64) {
	c.t.Helper()
	c.waitUntil(func() error {
		return checkCondition(
			!c.getMove(moveID).Progress.SourceRetained,
			"the source of move %d retains its copy",
			moveID,
		)
	})
}

// moveAndReleaseSource leaves the destination with the only copies.
func (s *recordSet) moveAndReleaseSource() {
	moveID := s.cluster.startMove(s.partition, destinationGroup, nil)
	s.cluster.waitForCompletion(moveID)
	s.cluster.waitForSourceRelease(moveID)
	s.cluster.waitForCleanUp(sourceGroup, 0)
}

// emptyDestinationCaches restarts the destination, because an ingest caches the first and last block of a table.
func (c *testCluster) emptyDestinationCaches() {
	c.applyToNodes(c.KillNode, listInitialMembers(destinationGroup)...)
	c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
	c.waitUntilCurrent(destinationGroup)
}

func (c *testCluster) getScrubStatus(nodeID uint64) *bulkmoverpb.ScrubStatus {
	return c.getReplicaStatus(nodeID).Node.Scrub
}

// waitForRestore waits until a node has replaced all the damage that it has found, and has found some.
func (c *testCluster) waitForRestore(nodeID uint64) {
	c.t.Helper()
	c.waitUntil(func() error {
		status := c.getScrubStatus(nodeID)
		return checkCondition(
			status.RestoredRangeCount > 0 && status.DamagedTableCount == 0,
			"node %d has the scrub status %v",
			nodeID,
			status,
		)
	})
}

// waitForReadBackAfterDamage waits until each member that has found damage has checked the rest of its files.
func (c *testCluster) waitForReadBackAfterDamage(group uint64) {
	c.t.Helper()
	for _, node := range c.getGroupStatus(group).Nodes {
		c.waitUntil(func() error {
			status := c.getScrubStatus(node.Id)
			isChecked := status.DamagedTableCount == 0 &&
				(status.RestoredRangeCount == 0 || status.ReadBackPendingBytes == 0)
			return checkCondition(isChecked, "node %d has the scrub status %v", node.Id, status)
		})
	}
}

func TestSourceKeepsItsCopyUntilEveryReplicaHasReadBack(t *testing.T) {
	// At this rate the read-back takes seconds.
	c := startCluster(t, "--fixed-bulk-rate", "1MiB")
	records := c.newDamageRecordSet()
	moveID := c.startMove(records.partition, destinationGroup, nil)
	c.waitForCompletion(moveID)
	c.waitForSourceRelease(moveID)
	for _, nodeID := range listInitialMembers(destinationGroup) {
		if status := c.getScrubStatus(nodeID); status.CheckedBytes < damageRecordCount*valueBytes {
			t.Errorf("the source released its copy when node %d had the scrub status %v", nodeID, status)
		}
	}
}

func TestBlockDamagedInEveryReplicaIsRestoredFromTheSource(t *testing.T) {
	// The read-back reaches the last table after seconds, and the source is down by then.
	const damagedIndex = damageRecordCount - 1
	c := startCluster(t, "--fixed-bulk-rate", "1MiB")
	records := c.newDamageRecordSet()
	moveID := c.startReadyMove(records.partition, destinationGroup)
	for _, nodeID := range listInitialMembers(destinationGroup) {
		records.damageRecord(nodeID, damagedIndex)
	}
	c.finishMove(moveID)
	c.applyToNodes(c.KillNode, listInitialMembers(sourceGroup)...)
	c.emptyDestinationCaches()

	// The source's copy lacks these writes. Each is in the damaged table's range, or near it, but in another block.
	records.putRandomRecords(damagedIndex-60, damagedIndex-20, 2)
	records.deleteRecords(damagedIndex-59, damagedIndex-20, 4)
	records.putRecord(formatRecordKey(damagedIndex-21)+"/inserted", "value")
	c.applyToNodes(c.StartNode, listInitialMembers(sourceGroup)...)
	// This write needs the damaged record, and is refused until that is restored.
	records.putRandomRecords(damagedIndex, damagedIndex+1, 1)
	for _, nodeID := range listInitialMembers(destinationGroup) {
		c.waitForRestore(nodeID)
	}
	c.waitForSourceRelease(moveID)
	records.checkRecords(destinationGroup)
	c.checkReplicas(records.partition, destinationGroup)
}

func TestMoveAbortsIfDamageStopsEveryReplicaBeforeTheCutover(t *testing.T) {
	const damagedIndex = damageRecordCount / 2
	c := startCluster(t)
	records := c.newDamageRecordSet()
	moveID := c.startReadyMove(records.partition, destinationGroup)
	for _, nodeID := range listInitialMembers(destinationGroup) {
		records.damageRecord(nodeID, damagedIndex)
	}
	c.emptyDestinationCaches()
	// No destination replica can apply this change, and the source's copy is no basis for a restore before the commit.
	records.putRandomRecords(damagedIndex, damagedIndex+1, 1)
	c.releaseMove(moveID)
	c.waitForState(moveID, stateAborted)
	records.checkRecords(sourceGroup)
	c.waitForCleanUp(destinationGroup, 0)
}

func TestReplicasWithDifferentDamagedBlocksRestoreEachOther(t *testing.T) {
	t.Parallel()
	// A block holds 16 records, and a table about 60.
	for name, stride := range map[string]int{"adjacent blocks": 17, "distant tables": 400} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			records := c.newDamageRecordSet()
			records.moveAndReleaseSource()
			const firstIndex = 500
			for position, nodeID := range listInitialMembers(destinationGroup) {
				records.damageRecord(nodeID, firstIndex+position*stride)
			}
			c.emptyDestinationCaches()
			// Each of these writes stops one follower, at another log index, or is refused by the leader.
			for position := range listInitialMembers(destinationGroup) {
				index := firstIndex + position*stride
				records.putRandomRecords(index, index+1, 1)
			}
			for _, nodeID := range listInitialMembers(destinationGroup) {
				c.waitForRestore(nodeID)
			}
			records.checkRecords(destinationGroup)
			c.checkReplicas(records.partition, destinationGroup)
			c.requirePartialRepairs(nil) // The restart has reset the counters.
		})
	}
}

func TestScrubFindsAndRestoresDamageInColdData(t *testing.T) {
	c := startCluster(t, "--scrub-interval", "1s")
	records := c.newDamageRecordSet()
	records.moveAndReleaseSource()
	bytesBeforeDamage := c.getRepairBytes()
	for position, nodeID := range listInitialMembers(destinationGroup) {
		records.damageRecord(nodeID, 500+position*17)
	}
	for _, nodeID := range listInitialMembers(destinationGroup) {
		c.waitForRestore(nodeID)
	}
	c.requirePartialRepairs(bytesBeforeDamage)
	c.checkReplicas(records.partition, destinationGroup)
	records.checkRecords(destinationGroup)
}

// getRepairBytes returns what each destination node has fetched from its peers since its start. That includes the
// files of a move that were committed before they reached that node.
func (c *testCluster) getRepairBytes() map[uint64]uint64 {
	bytesByNode := map[uint64]uint64{}
	for _, nodeID := range listInitialMembers(destinationGroup) {
		bytesByNode[nodeID] = c.getReplicaStatus(nodeID).Node.ReceivedRepairBytes
	}
	return bytesByNode
}

// requirePartialRepairs requires that no destination node has fetched a quarter of the partition since the damage.
func (c *testCluster) requirePartialRepairs(bytesBeforeDamage map[uint64]uint64) {
	c.t.Helper()
	for nodeID, totalBytes := range c.getRepairBytes() {
		if repairBytes := totalBytes - bytesBeforeDamage[nodeID]; repairBytes > damageRecordCount*valueBytes/4 {
			c.t.Errorf("node %d received %d bytes to replace one table", nodeID, repairBytes)
		}
	}
}
