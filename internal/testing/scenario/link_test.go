package scenario

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

func TestMoveNeedsNoConnectionToANodesOwnAddress(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes/24)
	for _, node := range c.GetNodes() {
		c.isolateNode(node.ID, []uint64{node.ID})
	}
	c.runMove(model.Partition, destinationGroup)
	c.checkPartition(model, destinationGroup)
}

func TestMoveIsCancelledWhileControlCannotReachTheSourceLeader(t *testing.T) {
	c := startCluster(t)
	model := c.loadPartition("moving", sourceGroup, partitionBytes/24)
	id := c.startReadyMove(model.Partition, destinationGroup)
	sourceLeader := c.getLeader(sourceGroup)
	c.isolateNode(sourceLeader, listInitialMembers(controlGroup))
	c.cancelMove(id)
	c.waitForState(id, bulkmoverpb.MoveState_MOVE_STATE_ABORTED)
	c.checkModel(model, sourceGroup)
	if c.getFaultStatus(sourceLeader).StalledTransferCount == 0 {
		t.Error("the blocked link stalled no call")
	}
}

// The link is cut after the destination has reported its digest, and before the source has committed. The decision
// must then arrive through a follower. The alternative, a new leader of the destination, takes over 5 s.
func TestCommitReachesACutOffDestinationLeaderThroughAFollower(t *testing.T) {
	startCluster(t, "--election-timeout", "2s").cutDestinationLeaderBeforeCommit()
}

// A restored destination also reads the commit from the source. Either group can be the destination of the cut.
func TestCutOffLeaderOfARestoredDestinationReadsTheCommitThroughAFollower(t *testing.T) {
	c := startCluster(t, "--election-timeout", "2s")
	nodeIDs := slices.Concat(listInitialMembers(sourceGroup), listInitialMembers(destinationGroup))
	c.waitUntilRecorded(nodeIDs...)
	c.applyToNodes(c.KillNode, nodeIDs...)
	c.applyToNodes(c.copyDisk, nodeIDs...)
	c.applyToNodes(c.StartNode, nodeIDs...)
	c.waitUntilFenced("copied files", nodeIDs...)
	c.requireAcceptAllStates("--yes", "1 accepted", "2 accepted")
	c.cutDestinationLeaderBeforeCommit()
}

// cutDestinationLeaderBeforeCommit requires a cutover that completes under that leader.
func (c *testCluster) cutDestinationLeaderBeforeCommit() {
	// An election timeout of 2 s also extends the freeze timeout, which has to cover the slow syncs.
	const sourceSyncDelay = 600 * time.Millisecond
	t := c.t
	model := c.loadPartition("moving", sourceGroup, partitionBytes/24)
	from, to := sourceGroup, destinationGroup
	c.repeatCutover(func() bool {
		id := c.startReadyMove(model.Partition, to)
		sourceLeader, destinationLeader := c.getLeader(from), c.getLeader(to)
		getStep := func() cutoverStep { return c.getCutoverStep(model.Partition, sourceLeader, destinationLeader) }
		c.setFaults(faultinject.Faults{SyncDelay: sourceSyncDelay}, listInitialMembers(from)...)
		var release sync.WaitGroup
		defer release.Wait()
		release.Go(func() {
			if _, err := c.admin.UpdateMove(t.Context(),
				&bulkmoverpb.UpdateMoveRequest{Id: id, HoldCutover: new(false)}); err != nil {
				t.Error(err)
			}
		})
		c.waitForCutoverStep(stepPrepared, getStep)
		time.Sleep(sourceSyncDelay / 4)
		c.isolateNode(destinationLeader, listInitialMembers(from))
		wasCutBeforeCommit := getStep() == stepPrepared
		c.waitForCompletion(id)
		hasSameLeader := c.getLeader(to) == destinationLeader
		c.setFaults(faultinject.Faults{}, append(listInitialMembers(from), destinationLeader)...)
		c.checkPartition(model, to)
		from, to = to, from
		return wasCutBeforeCommit && hasSameLeader
	})
}
