package scenario

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/salvage"
)

// splitAtIndex permits a split anywhere, and splits the partition at the key with index.
func (s *recordSet) splitAtIndex(index int) {
	s.cluster.t.Helper()
	s.cluster.runCommand("partition set %s --atomic-prefix key", s.partition)
	s.cluster.runCommand("partition split %s --at %s", s.partition, formatRecordKey(index))
}

// putSingleRecords is putRandomRecords with one write for each key, as an atomic prefix requires.
func (s *recordSet) putSingleRecords(start, end, stride int) {
	for index := start; index < end; index += stride {
		s.putRandomRecords(index, index+1, 1)
	}
}

func (c *testCluster) waitForExactDigests(name string) {
	c.t.Helper()
	c.waitUntil(func() error {
		ranges := c.getPartition(name).Ranges
		return checkCondition(!slices.ContainsFunc(ranges, (*bulkmoverpb.Partition).GetIsDigestProvisional), "the ranges are %v", ranges)
	})
}

func TestFollowerThatMissedSplitsReceivesOnlyTheChanges(t *testing.T) {
	t.Parallel()
	const recordCount, retentionBytes = 20_000, 1 << 20
	for name, movesLowerRange := range map[string]bool{"all ranges stay": false, "the parent leaves": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "--log-retention", fmt.Sprint(retentionBytes))
			records := c.newRecordSet("split", destinationGroup)
			records.putRandomRecords(0, recordCount, 1)
			c.waitUntilCurrent(destinationGroup)
			follower := c.getFollower(destinationGroup)
			c.applyToNodes(c.KillNode, follower)
			records.putSingleRecords(0, recordCount, 400)
			records.splitAtIndex(recordCount / 4)
			records.splitAtIndex(recordCount / 2)
			records.putSingleRecords(1, recordCount, 400)
			storeCount := 4
			if movesLowerRange {
				c.runCommand("move start split --to %d --range %s", sourceGroup, formatRecordKey(0))
				c.waitUntil(func() error {
					stores := c.listFiles(listPeers(follower)[0], "stores/*")
					return checkCondition(len(stores) == 2, "a peer has the stores %v", stores)
				})
				storeCount--
			}
			filler := c.overflowLog(follower, retentionBytes)
			c.applyToNodes(c.StartNode, follower)
			c.requireSnapshot(follower)
			c.waitForExactDigests(records.partition)
			c.checkReplicas(records.partition, destinationGroup)
			fillerBytes := c.getPartition(filler.Partition).LogicalBytes
			if receivedBytes := c.getReceivedBytes(follower); receivedBytes > fillerBytes+recordCount*valueBytes/10 {
				t.Errorf("the follower has received %d bytes, of which a new partition has %d", receivedBytes, fillerBytes)
			}
			records.checkScan()
			c.waitForCleanUp(destinationGroup, storeCount)
		})
	}
}

func TestDamageToATableOfBothPartsIsRepaired(t *testing.T) {
	const splitIndex = damageRecordCount/2 + 7
	c := startCluster(t)
	records := c.newDamageRecordSet()
	records.moveAndReleaseSource()
	records.splitAtIndex(splitIndex)
	c.waitForExactDigests(records.partition)
	nodeID := c.getFollower(destinationGroup)
	records.damageRecord(nodeID, splitIndex)
	c.emptyDestinationCaches()
	records.putSingleRecords(splitIndex-1, splitIndex+1, 1)
	c.waitForRestore(nodeID)
	c.waitUntil(func() error { return c.tryCommand("partition verify %s", records.partition) })
	records.checkScan()
}

func TestSplitOffRangeIsRestoredFromTheSourceOfItsMove(t *testing.T) {
	// The read-back reaches the last table after seconds, and the partition is split by then.
	const damagedIndex = damageRecordCount - 1
	c := startCluster(t, "--fixed-bulk-rate", "1MiB")
	records := c.newDamageRecordSet()
	moveID := c.startReadyMove(records.partition, destinationGroup)
	for _, nodeID := range listInitialMembers(destinationGroup) {
		records.damageRecord(nodeID, damagedIndex)
	}
	c.emptyDestinationCaches()
	c.finishMove(moveID)
	records.splitAtIndex(damageRecordCount / 10)
	c.waitForSourceRelease(moveID)
	for _, nodeID := range listInitialMembers(destinationGroup) {
		if status := c.getScrubStatus(nodeID); status.RestoredRangeCount == 0 || status.DamagedTableCount > 0 {
			t.Errorf("the source released its copy when node %d had the scrub status %v", nodeID, status)
		}
	}
	records.checkScan()
	c.checkReplicas(records.partition, destinationGroup)
}

func TestNodeExportReplaysSplitsThatTheStoresLack(t *testing.T) {
	c := startCluster(t, "--log-retention", "64MiB")
	records := c.newDamageRecordSet()
	records.moveAndReleaseSource()
	nodeID := c.getFollower(destinationGroup)
	storesPath, backupPath := filepath.Join(c.getNode(nodeID).DataDirectory, "stores"), t.TempDir()
	c.applyToNodes(c.KillNode, nodeID)
	c.requireNoError(os.CopyFS(backupPath, os.DirFS(storesPath)))
	c.applyToNodes(c.StartNode, nodeID)
	records.splitAtIndex(500)
	records.splitAtIndex(1500)
	c.waitForExactDigests(records.partition)
	records.putSingleRecords(0, damageRecordCount, 100)
	c.checkReplicas(records.partition, destinationGroup)
	c.applyToNodes(c.KillNode, nodeID)
	// Only the parent remains, as it was before the splits.
	c.requireNoError(errors.Join(os.RemoveAll(storesPath), os.CopyFS(storesPath, os.DirFS(backupPath))))
	if exported, recordCount := c.salvageRecords(nodeID); recordCount != len(records.values) || !maps.Equal(exported, records.values) {
		t.Errorf("the ranges have %d records, which differ from the partition's %d", recordCount, len(records.values))
	}
}

// salvageRecords reads every range of the stopped node. recordCount counts a key of two ranges twice.
func (c *testCluster) salvageRecords(nodeID uint64) (exported map[string]string, recordCount int) {
	directory, err := salvage.Open(c.getNode(nodeID).DataDirectory, c.t.TempDir())
	c.requireNoError(err)
	defer directory.Close()
	exported = map[string]string{}
	isOfEndedRange := func(listed salvage.Partition) bool { return strings.Contains(listed.Name, "@stores/") }
	for _, selected := range slices.DeleteFunc(directory.ListPartitions(), isOfEndedRange) {
		c.requireNoError(directory.ReadPartition(c.newContext(), selected, func(view *partition.View) error {
			return view.ScanReadable(c.t.Context(), func(key, value []byte) {
				exported[string(key)] = string(value)
				recordCount++
			})
		}))
	}
	return exported, recordCount
}
