package scenario

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// See journal/bugs/ownership.md#restore-of-earlier-copy-releases-kept-copy.
func TestKeptCopyOutlastsTheRestoreOfAnEarlierCopyUntilItIsFinalized(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newRecordSet("moved", sourceGroup), listInitialMembers(sourceGroup)
	records.putRecord("key", "old")
	restoreGroup := c.backUpGroup(sourceGroup)
	c.runMove(records.partition, destinationGroup)
	records.putRecord("key", "new")
	id := c.startMove(records.partition, sourceGroup, &bulkmoverpb.MoveOptions{KeepSourceMs: uint64(time.Hour.Milliseconds())})
	c.waitForCompletion(id)
	restoreGroup()
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitUntilFenced("disk", nodeIDs...)
	c.acceptSourceRestore()

	c.cancelMove(c.startReadyMove(records.partition, destinationGroup))
	c.waitForConflict(fmt.Sprintf("--kept-by %d'", id))
	if err := c.tryCommand("move reverse %d", id); !strings.Contains(fmt.Sprint(err), "--kept-by") {
		t.Fatalf("move reverse ended with %v", err)
	}
	keeperID := c.getFollower(destinationGroup)
	c.applyToNodes(c.KillNode, keeperID)
	output, err := exec.CommandContext(c.newContext(), binaryPath,
		"node", "export", c.getNode(keeperID).DataDirectory, records.partition, "--kept-by", fmt.Sprint(id)).CombinedOutput()
	if err != nil || !strings.Contains(string(output), `"new"`) {
		t.Fatalf(`node export ended with %v: %s; expected the value "new"`, err, output)
	}
	c.applyToNodes(c.StartNode, keeperID)
	c.runCommand("move finalize %d", id)
	c.waitForCleanUp(destinationGroup, 0)
}

func TestRestoredGroupDescribesNoPartitionBeforeItsFence(t *testing.T) {
	c := startCluster(t)
	moved, restoredIDs := c.rollBackControlAndSource()
	c.applyToNodes(c.StartNode, restoredIDs...)
	c.acceptControlAndSource()
	c.waitUntil(func() error {
		response, err := clustergrpc.NewPeerClient(c.getConnection(c.getLeader(sourceGroup))).
			DescribePartitions(c.newContext(), &clusterpb.DescribePartitionsRequest{Partition: moved.partition})
		if err == nil {
			t.Fatalf("the group described a partition that has moved away: %v", response)
		}
		return checkCondition(strings.Contains(err.Error(), "restored from old disks"), "the call failed with %v", err)
	})
}
