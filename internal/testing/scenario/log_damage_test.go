package scenario

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// damageLogEntry changes the first byte of value in the log of a node that is down.
func (c *testCluster) damageLogEntry(id uint64, value string) {
	c.t.Helper()
	path, content, offset := c.findInLog(id, []byte(value))
	if offset < 0 {
		c.t.Fatalf("the log of node %d lacks %q", id, value)
	}
	content[offset]++
	c.requireNoError(os.WriteFile(path, content, 0o600))
}

func TestDamagedLogsAreRepairedOrCutByTheOperator(t *testing.T) {
	c := startCluster(t)
	nodes, records := listInitialMembers(sourceGroup), c.newRecordSet("resident", sourceGroup)
	formatValue := func(index uint64) string { return fmt.Sprintf("value-%03d", index) }
	for index := range uint64(40) {
		records.putRecord(fmt.Sprint(index), formatValue(index))
	}
	// A start stores the metadata, so the damage is before its last copy.
	c.applyToNodes(c.KillNode, nodes...)
	c.applyToNodes(c.StartNode, nodes...)
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.KillNode, nodes...)
	for _, id := range nodes {
		c.damageLogEntry(id, formatValue(5*id))
	}
	output, err := exec.CommandContext(c.newContext(), binaryPath,
		"node", "export", c.getNode(nodes[0]).DataDirectory, records.partition).CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("The log is damaged")) ||
		!bytes.Contains(output, []byte(formatValue(5*nodes[0]-2))) {
		t.Fatalf("node export ended with %v, and printed:\n%s", err, output)
	}
	c.applyToNodes(c.StartNode, nodes...)
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)

	// No replica has this entry intact.
	c.newRecordSet("lost", sourceGroup).putRecord("key", formatValue(99))
	c.checkReplicas("lost", sourceGroup)
	c.applyToNodes(c.KillNode, nodes...)
	for _, id := range nodes {
		c.damageLogEntry(id, formatValue(99))
	}
	c.applyToNodes(c.StartNode, nodes...)
	c.waitUntilFenced("old or damaged", nodes...)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	records.checkRecords(sourceGroup)
}

func TestFullFollowerDeletesADroppedPartition(t *testing.T) { runDropWithFullFollower(t, nil) }

// The follower cannot prove its log, because that takes the entries that it has no space for.
func TestRebootedFullFollowerDeletesADroppedPartition(t *testing.T) {
	runDropWithFullFollower(t, func(*testCluster, uint64) {})
}

func TestRebootedFullFollowerDeletesTheSupersededStoreOfADroppedPartition(t *testing.T) {
	runDropWithFullFollower(t, func(c *testCluster, id uint64) {
		path := c.listFiles(id, "stores/*")[0]
		c.requireNoError(os.Rename(path, path+partition.SupersededSuffix))
	})
}

// runDropWithFullFollower reboots the follower unless editDisk is nil, and calls that while the follower is down.
func runDropWithFullFollower(t *testing.T, editDisk func(*testCluster, uint64)) {
	c := startCluster(t)
	records := c.newRecordSet("dropped", sourceGroup)
	records.putRecord("key", "value")
	c.checkReplicas(records.partition, sourceGroup)
	full := c.getFollower(sourceGroup)
	c.runCommand("leader transfer %d --to %d", sourceGroup, listPeers(full)[0])
	c.setFaults(faultinject.Faults{
		DiskCapacityBytes: faultinject.MeasureDirectory(c.getNode(full).DataDirectory) + 16<<20,
	}, full)
	c.waitUntil(func() error {
		freeBytes := c.getReplicaStatus(full).Node.FreeDiskBytes
		return checkCondition(freeBytes < 32<<20, "node %d has %d bytes free", full, freeBytes)
	})
	// The follower cannot append this write, and so receives no later entry.
	records.putRecord("key", "later")
	if editDisk != nil {
		c.applyToNodes(c.KillNode, full)
		editDisk(c, full)
		c.applyToNodes(c.rebootHost, full)
		c.applyToNodes(c.StartNode, full)
	}
	c.runCommand("partition drop %s --yes", records.partition)
	checkNoStores := func() error {
		stores := c.listFiles(full, "stores/*")
		return checkCondition(len(stores) == 0, "node %d has the stores %v", full, stores)
	}
	c.waitUntil(checkNoStores)
	// The follower asks its leader every second, and its catalog still lists the store.
	for deadline := time.Now().Add(2500 * time.Millisecond); time.Now().Before(deadline); time.Sleep(pollInterval) {
		c.requireNoError(checkNoStores())
	}
	c.setFaults(faultinject.Faults{}, full)
	c.waitUntilCurrent(sourceGroup)
}

func TestCompletedRestoreDoesNotCutARepairableLog(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "in every log")
	loseWrite := c.writeOnTwoNodes(records, func() {})
	// A start stores the metadata, so the damage is before its last copy.
	c.applyToNodes(c.KillNode, holderID)
	c.applyToNodes(c.StartNode, holderID)
	records.putRecord("key", "after the restart")
	loseWrite()
	c.applyToNodes(c.StartNode, laggingID, restoredID)
	c.waitUntilFenced("old", restoredID)
	c.runCommand("group accept-restore %d --yes", sourceGroup)
	c.damageLogEntry(holderID, "in every log")
	c.applyToNodes(c.StartNode, holderID)
	c.waitUntilFenced("diverged", holderID)
}

func TestRestoreDoesNotCutALogBeforeItsStore(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	damagedIDs := listPeers(laggingID)
	c.applyToNodes(c.KillNode, laggingID)
	records.putRecord("key", "flushed to the store")
	// This is enough for a flush, and too little for a truncation without the lagging node.
	records.putRecord("large", string(records.newRandomValue(logRetentionBytes*6/10)))
	for _, id := range damagedIDs {
		c.waitUntil(func() error {
			status := c.getReplicaStatus(id)
			return checkCondition(status.DurableIndex >= status.LastLogIndex, "node %d has the status %v", id, status)
		})
	}
	c.applyToNodes(c.KillNode, damagedIDs...)
	for _, id := range damagedIDs {
		c.damageLogEntry(id, "flushed to the store")
	}
	c.applyToNodes(c.StartNode, damagedIDs...)
	c.waitUntilFenced("corrupt", damagedIDs...)
	if _, err := c.admin.AcceptRestore(c.newContext(), &bulkmoverpb.AcceptRestoreRequest{Group: sourceGroup}); err == nil {
		t.Fatal("the group went on from logs that end before their stores")
	}
	c.waitUntilFenced("node export", damagedIDs...)
}
