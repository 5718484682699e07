package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// addForgottenGroup adds group 3 and runs prepare. It then stops that group, and restores every other disk from before.
func (c *testCluster) addForgottenGroup(prepare func()) *fakeGroup {
	restores := []func(){c.backUpRecords(), c.backUpCatalog(1), c.backUpCatalog(2)}
	added := startFakeGroup(c.t, 3, c.log)
	added.runLocked(func() { added.incarnation = added.id })
	c.groups = append(c.groups, added)
	mustCall(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: added.id, Nodes: added.nodes})
	prepare()
	waitUntil(c.t, "group 3 is in its own registry", func() bool { return added.getRegistry().GetDataGroups()[added.id] != nil })
	previous := c.waitForSession().session.Load()
	for _, group := range c.groups[1:] {
		group.setLeader(0)
	}
	// No update of a registry may be in flight at the restore.
	c.log.changeLeader()
	<-previous.ctx.Done()
	previous = c.waitForSession().session.Load()
	for _, restoreDisks := range restores {
		restoreDisks()
	}
	<-previous.ctx.Done()
	c.resumeGroup(1)
	c.resumeGroup(2)
	return added
}

// announceGroup resumes group, and sends its status as its leader would.
func (c *testCluster) announceGroup(group *fakeGroup) {
	group.setLeader(group.nodes[0].Id)
	status, err := (&fakeNode{fakeGroup: group, nodeID: group.nodes[0].Id}).GetGroupStatus(c.t.Context(),
		&clusterpb.GetGroupStatusRequest{ListsOwnedPartitions: true})
	requireNoError(c.t, err)
	_, err = RecorderServer{Service: c.waitForSession()}.AnnounceGroup(c.t.Context(), status)
	requireNoError(c.t, err)
}

func TestMoveOfAReturningGroupDoesNotReplaceAQuarantinedCopy(t *testing.T) {
	c := startRestorableCluster(t)
	var move *bulkmoverpb.Move
	added := c.addForgottenGroup(func() {
		c.createPartition("earlier", 3)
		c.createPartition("later", 3)
		move = c.startMove("later", 1, nil)
		c.waitForSource(move)
	})
	c.createPartition("later", 1)
	storeID := c.groups[1].getPartition("later").StoreId
	c.announceGroup(added)
	c.waitForConflict(1, "stopped serving 1 of")

	begin := &clusterpb.BeginIncoming{MoveId: move.Id, Partition: "later"}
	_, _ = c.groups[1].applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}})
	c.applyCommand(1, ownership.NewDiscardCommand("later", move.Id))
	requireEqual(t, "the store of the second partition", c.groups[1].getPartition("later").StoreId, storeID)
	c.requireQuarantined("later", 1, 3)
	route := mustCall(c, (*Service).Lookup, &bulkmoverpb.LookupRequest{Partition: "later"})
	var refusal error
	c.groups[1].runLocked(func() { _, refusal = c.groups[1].catalog.ResolveRead("later") })
	requireEqual(t, "whether a client follows the redirect", bulkmoverpb.GetRefusal(refusal).GetRoute().GetEpoch() > route.Epoch, true)
}

func TestAbortOfARolledBackMoveDoesNotDiscardAQuarantinedCopy(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startWitnessedMove()
	restoreRecords, restoreSource := c.backUpRecords(), c.backUpCatalog(1)
	c.completeMove(move)
	c.createPartition("later", 2)
	c.groups[1].setLeader(0)
	c.groups[2].setLeader(0)
	restoreSource()
	restoreRecords()
	c.declareLost(2)
	c.resumeGroup(1)
	c.resumeGroup(2)
	c.waitForConflict(2, "stopped serving 1 of")

	c.applyCommand(2, ownership.NewDiscardCommand("p", move.Id))
	c.requireQuarantined("p", 2, 1)
}

func TestReturningGroupWhoseIDWasReusedIsReported(t *testing.T) {
	c := startRestorableCluster(t)
	forgotten := c.addForgottenGroup(func() { c.createPartition("later", 3) })
	successor := startFakeGroup(t, 3, c.log)
	successor.runLocked(func() { successor.incarnation = forgotten.id + 100 })
	c.groups[3] = successor
	mustCall(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: successor.id, Nodes: successor.nodes})
	c.createPartition("later", 3)
	c.announceGroup(forgotten)
	c.waitForConflict(3, "second group 3")
}
