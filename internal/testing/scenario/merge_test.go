package scenario

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

func (s *recordSet) mergeAtIndex(index int) {
	s.cluster.t.Helper()
	s.cluster.runCommand("partition merge %s --at %s", s.partition, formatRecordKey(index))
}

func TestMergeJoinsRangesOfTwoGroupsUnderTraffic(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("hot", sourceGroup, 2<<20)
	c.runCommand("partition set hot --atomic-prefix key")
	stopTraffic := c.startTraffic(model)
	c.runCommand("partition split hot --by size --to %d", destinationGroup)
	c.runCommand("partition split hot --by size")
	for ranges := c.getPartition("hot").Ranges; len(ranges) > 1; ranges = c.getPartition("hot").Ranges {
		c.runCommand("partition merge hot --base64 --at %s", base64.StdEncoding.EncodeToString(ranges[len(ranges)-1].Bounds.StartKey))
	}
	c.checkWriteGap("two splits and two merges", stopTraffic())
	c.checkPartition(model, sourceGroup)
	c.waitForCleanUp(sourceGroup, 1)
	c.waitForCleanUp(destinationGroup, 0)
	c.runCommand("move start hot --to %d", destinationGroup)
	c.checkPartition(model, destinationGroup)
}

func TestMergeEndsWriteIDsSnapshotsAndFences(t *testing.T) {
	c := startCluster(t)
	records := c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/")
	service := c.newPlainKVClient(c.getLeader(sourceGroup))
	written, err := service.Put(c.newContext(), &bulkmoverpb.PutRequest{Partition: "p", Key: []byte("x/1")})
	c.requireNoError(err)
	repeated := &bulkmoverpb.PutRequest{
		Partition: "p", Key: []byte("x/1"), Value: []byte("repeated"),
		WriteId: &bulkmoverpb.WriteID{Position: written.WritePosition, Nonce: make([]byte, bulkmoverpb.NonceBytes)},
	}
	_, err = service.Put(c.newContext(), repeated)
	c.requireNoError(err)
	records.putRecord("x/1", "later")
	snapshot, err := c.client.OpenSnapshot(c.newContext(), "p")
	c.requireNoError(err)
	defer snapshot.Close()
	writer, err := c.client.NewFencedWriter(c.newContext(), "p")
	c.requireNoError(err)
	fence, err := service.AdvanceFence(c.newContext(), &bulkmoverpb.AdvanceFenceRequest{Partition: "p", IsForRange: true})
	c.requireNoError(err)

	c.runCommand("partition merge p --at m/")
	c.requireCommandError("no range of partition", "partition merge p --at m/")
	c.runCommand("partition merge p --at m/ --if-exists")
	if _, err := service.Put(c.newContext(), repeated); err == nil {
		t.Error("a write from before the merge has applied again")
	}
	late := &bulkmoverpb.BatchRequest{Partition: "p", Fence: fence.Fence, Mutations: []*bulkmoverpb.Mutation{{Key: []byte("a/1")}}}
	if _, err := service.Batch(c.newContext(), late); len(bulkmoverpb.GetRefusal(err).GetCurrentFence()) == 0 {
		t.Errorf("a batch with the fence from before the merge ended with %v", err)
	}
	c.requireNoError(writer.Batch(c.newContext(), []*bulkmoverpb.Mutation{{Key: []byte("x/2"), Value: []byte("fenced")}}))
	records.values["x/2"] = "fenced"
	if page, err := snapshot.Scan(c.newContext(), &bulkmoverpb.ScanRequest{}); !errors.Is(err, client.ErrSnapshotLost) {
		t.Errorf("the snapshot from before the merge returned {%v}, %v", page, err)
	}
	records.checkScan()

	c.runCommand("partition split p --at m/ --to %d --keep-source 1h", destinationGroup)
	c.requireCommandError("move finalize", "partition merge p --at m/")
	c.requireRangeGroups("p", sourceGroup, destinationGroup)
	records.checkScan()
}

func TestFollowerThatMissedASplitAndItsMergeIsRepaired(t *testing.T) {
	const recordCount, retentionBytes = 4000, 1 << 20
	c := startCluster(t, "--log-retention", fmt.Sprint(retentionBytes))
	records := c.newRecordSet("p", destinationGroup)
	records.putRandomRecords(0, recordCount, 1)
	c.waitUntilCurrent(destinationGroup)
	follower := c.getFollower(destinationGroup)
	c.applyToNodes(c.KillNode, follower)
	records.splitAtIndex(recordCount * 9 / 10)
	records.putSingleRecords(0, recordCount, 100)
	records.mergeAtIndex(recordCount * 9 / 10)
	records.putSingleRecords(1, recordCount, 100)
	c.overflowLog(follower, retentionBytes)
	c.applyToNodes(c.StartNode, follower)
	c.requireSnapshot(follower)
	c.checkReplicas(records.partition, destinationGroup)
	records.checkScan()
	c.waitForCleanUp(destinationGroup, 2)
}

func TestGroupRestoredToBeforeAMergeServesBothRangesAgain(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newSplittableRecords("p"), listInitialMembers(sourceGroup)
	c.runCommand("partition split p --at m/")
	c.runCommand("partition split p --at x/ --to %d", destinationGroup)
	restoreGroup := c.backUpGroup(sourceGroup)
	c.runCommand("partition merge p --at m/")
	c.runCommand("partition merge p --at x/")
	restoreGroup()
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitUntilFenced("disk", nodeIDs...)
	c.acceptSourceRestore()

	// The disks lack the third range, which is lost like any partition that arrived after the copy.
	page, err := c.newClient().Scan(c.newContext(), &bulkmoverpb.ScanRequest{Partition: "p", StartKey: []byte("m/"), EndKey: []byte("x/")})
	if len(page.GetRecords()) != 2 {
		t.Fatalf("the scan of the second range returned {%v} and %v; expected 2 records", page, err)
	}
	records.putRecord("a/1", "restored")
	c.requireCommandError("1 of the 3 ranges", "partition drop p --yes")
	c.runCommand("partition merge p --at m/")
}

func TestBackupDuringAMergeHasEveryKeyOnce(t *testing.T) {
	c := startCluster(t)
	records, target := c.newRecordSet("p", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	records.splitAtIndex(smallKeyCount / 3)
	records.splitAtIndex(smallKeyCount * 2 / 3)
	target.runAtFile(3, func() { records.mergeAtIndex(smallKeyCount / 3) })
	target.checkRestore(target.createBackup("p").Manifest, "first", destinationGroup, records)

	// The range has the bounds of the previous backup again, and its change index lacks these writes.
	records.splitAtIndex(smallKeyCount / 3)
	records.putSingleRecords(0, smallKeyCount, 50)
	records.mergeAtIndex(smallKeyCount / 3)
	target.checkRestore(target.createBackup("p").Manifest, "second", destinationGroup, records)
}

func TestNodeExportReplaysAMergeThatTheStoresLack(t *testing.T) {
	c := startCluster(t, "--log-retention", "64MiB")
	records := c.newDamageRecordSet()
	records.moveAndReleaseSource()
	records.splitAtIndex(500)
	c.waitForExactDigests(records.partition)
	c.waitUntilCurrent(destinationGroup)
	nodeID := c.getFollower(destinationGroup)
	storesPath, backupPath := filepath.Join(c.getNode(nodeID).DataDirectory, "stores"), t.TempDir()
	c.applyToNodes(c.KillNode, nodeID)
	c.requireNoError(os.CopyFS(backupPath, os.DirFS(storesPath)))
	c.applyToNodes(c.StartNode, nodeID)
	records.putSingleRecords(0, damageRecordCount, 100)
	records.mergeAtIndex(500)
	records.putSingleRecords(1, damageRecordCount, 100)
	c.checkReplicas(records.partition, destinationGroup)
	c.applyToNodes(c.KillNode, nodeID)
	c.requireNoError(errors.Join(os.RemoveAll(storesPath), os.CopyFS(storesPath, os.DirFS(backupPath))))
	if exported, recordCount := c.salvageRecords(nodeID); recordCount != len(records.values) || !maps.Equal(exported, records.values) {
		t.Errorf("the node has %d records, which differ from the partition's %d", recordCount, len(records.values))
	}
}
