package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

func TestCleanRebootsBesideADeadNodeNeedNoOperator(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	controlIDs, sourceIDs := listInitialMembers(controlGroup), listInitialMembers(sourceGroup)
	c.waitUntilCurrent(controlGroup)
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.KillNode, controlIDs[2], sourceIDs[2])
	// Each survivor reboots twice, so both a leader and a follower do.
	for rebootCount := range 4 {
		ids := []uint64{controlIDs[rebootCount/2], sourceIDs[rebootCount/2]}
		records.putRecord(fmt.Sprint("key", rebootCount), "value")
		c.applyToNodes(c.TerminateNode, ids...)
		c.applyToNodes(c.rebootHost, ids...)
		c.applyToNodes(c.StartNode, ids...)
		for _, id := range ids {
			c.waitUntil(func() error { return c.checkReadiness(id) })
		}
		c.runCommand("partition create after-reboot-%d --group %d", rebootCount, destinationGroup)
	}
	c.applyToNodes(c.StartNode, controlIDs[2], sourceIDs[2])
	records.checkRecords(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}

func TestCleanRebootNeedsNoOperatorIfAPeerDiesMeanwhile(t *testing.T) {
	c := startCluster(t)
	records, nodeIDs := c.newRecordSet("resident", sourceGroup), listInitialMembers(sourceGroup)
	records.putRecord("key", "old")
	c.waitUntilCurrent(sourceGroup)
	c.applyToNodes(c.TerminateNode, nodeIDs[0])
	records.putRecord("key", "new")
	c.applyToNodes(c.KillNode, nodeIDs[1])
	c.applyToNodes(c.rebootHost, nodeIDs[0])
	c.applyToNodes(c.StartNode, nodeIDs[0])
	c.waitUntil(func() error { return c.checkReadiness(nodeIDs[0]) })
	records.checkRecords(sourceGroup)
}

// The holder is paused while the other two nodes write.
func TestImageWithAShutdownTokenDoesNotVoteOnceItsNodeHasRun(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "old")
	c.waitUntilCurrent(sourceGroup)
	const tokenHolderID, writerID, stoppedID uint64 = 4, 5, 6
	c.applyToNodes(c.KillNode, writerID)
	c.applyToNodes(c.TerminateNode, stoppedID)
	directory, image := c.getNode(stoppedID).DataDirectory, filepath.Join(t.TempDir(), "image")
	c.requireNoError(os.CopyFS(image, os.DirFS(directory)))
	c.requireNoError(faultinject.ConvertToDiskImage(image))

	// The sync marker proves the disk, but the holder must learn of this start first.
	c.applyToNodes(c.PauseNode, tokenHolderID)
	c.applyToNodes(c.StartNode, writerID, stoppedID)
	c.waitUntilFenced(fmt.Sprintf("depended on node %d", tokenHolderID), stoppedID)
	c.applyToNodes(c.ResumeNode, tokenHolderID)
	c.waitUntil(func() error { return c.checkReadiness(stoppedID) })
	c.applyToNodes(c.PauseNode, tokenHolderID)
	records.putRecord("key", "new")

	c.applyToNodes(c.KillNode, writerID)
	c.applyToNodes(c.destroyNode, stoppedID)
	c.requireNoError(os.Rename(image, directory))
	c.applyToNodes(c.rebootHost, stoppedID)
	c.applyToNodes(c.ResumeNode, tokenHolderID)
	c.applyToNodes(c.StartNode, stoppedID)
	c.waitUntilFenced("disk", stoppedID)
	c.requireSilence(records.partition, tokenHolderID, stoppedID)

	c.applyToNodes(c.StartNode, writerID)
	records.checkRecords(sourceGroup)
}

func TestAcceptanceEndsTheWaitForADeadTokenHolderWithoutLoss(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRecord("key", "old")
	c.waitUntilCurrent(sourceGroup)
	const tokenHolderID, laggingID, stoppedID uint64 = 4, 5, 6
	c.applyToNodes(c.KillNode, laggingID)
	records.putRecord("key", "new")
	c.applyToNodes(c.TerminateNode, stoppedID)
	c.applyToNodes(c.KillNode, tokenHolderID)
	c.applyToNodes(c.StartNode, laggingID, stoppedID)
	c.waitUntilFenced(fmt.Sprintf("depended on node %d", tokenHolderID), stoppedID)
	c.requireAcceptAllStates("--yes", "1 accepted")
	records.checkRecords(sourceGroup)
	c.applyToNodes(c.StartNode, tokenHolderID)
	c.waitUntilCurrent(sourceGroup)
	c.checkReplicas(records.partition, sourceGroup)
}
