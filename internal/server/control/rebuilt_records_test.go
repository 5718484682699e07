package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

func (c *testCluster) getGroupProgress(request *clusterpb.GetGroupProgressRequest) *clusterpb.GroupProgress {
	c.t.Helper()
	progress, err := RecorderServer{Service: c.waitForLeaderSession()}.GetGroupProgress(c.t.Context(), request)
	requireNoError(c.t, err)
	return progress
}

// waitForLeaderSession is waitForSession for records that can be incomplete.
func (c *testCluster) waitForLeaderSession() *Service {
	mustCall(c, (*Service).GetStatus, nil)
	return c.getLeader()
}

// startWithRegistryRecords returns a cluster whose records know its two groups only from a registry. Group 2 has no leader.
func startWithRegistryRecords(t *testing.T) *testCluster {
	c := startRestorableCluster(t)
	c.createPartition("q", 2)
	registry := &bulkmoverpb.GroupRegistry{ControlIncarnation: memoryStore{}.GetIncarnation(), DataGroups: map[uint64]*bulkmoverpb.GroupRegistry_NodeList{
		1: {Nodes: c.groups[1].nodes}, 2: {Nodes: c.groups[2].nodes},
	}}
	c.groups[2].setLeader(0)
	c.log.runLocked(func() { c.log.records, c.log.term, c.log.unprovenStartID = map[string][]byte{}, c.log.term+1, 1 })
	requireNoError(t, c.waitForLeaderSession().session.Load().addUnknownGroups(registry))
	waitUntil(t, "the records are old", func() bool { return c.waitForLeaderSession().session.Load().findOldRecords() != "" })
	return c
}

func (c *testCluster) rebuildWithoutGroup(lostID uint64) {
	mustCall(c, (*Service).RebuildControlGroup, &bulkmoverpb.RebuildControlGroupRequest{LostGroups: []uint64{lostID}})
}

func (c *testCluster) isSuperseded(groupID, incarnation uint64) bool {
	progress := c.getGroupProgress(&clusterpb.GetGroupProgressRequest{Group: groupID, NodeId: c.groups[groupID].nodes[0].Id, Incarnation: incarnation})
	return slices.Contains(progress.SupersededIncarnations, incarnation)
}

func TestRebuiltRecordsExcludeEveryOtherIncarnation(t *testing.T) {
	const earlierIncarnation = 70
	c := startWithRegistryRecords(t)
	c.rebuildWithoutGroup(2)
	c.log.changeLeader()
	requireEqual(t, "whether the recorded incarnation is superseded", c.isSuperseded(1, 1), false)
	requireEqual(t, "whether another incarnation is superseded", c.isSuperseded(1, earlierIncarnation), true)
	requireEqual(t, "whether the disks of the lost group are superseded", c.isSuperseded(2, 2), false)

	// The nodes of a reverted machine do not start, so only a poll can stop them.
	current := c.waitForSession().session.Load()
	target, err := current.getGroup(1)
	requireNoError(t, err)
	current.rebuild.PreviousIncarnations = []uint64{5} // The polls have their own registry, and do not read this.
	requireErrorText(t, current.checkFormationPermitted(target, &bulkmoverpb.GroupStatus{
		Id: 1, Incarnation: earlierIncarnation, Inventory: &bulkmoverpb.GroupInventory{Registry: &bulkmoverpb.GroupRegistry{ControlIncarnation: 5}},
	}), "before its rebuild")
	requireEqual(t, "the superseded incarnations", fmt.Sprint(current.recorder.GetProgress(1).SupersededIncarnations), "[70]")
}

func TestRestoredRecordsExcludeOtherIncarnationsOnceTheyAreConfirmed(t *testing.T) {
	const otherIncarnation = 70
	c := startRestorableCluster(t)
	c.waitForAnsweredPoll(1)
	waitUntil(t, "the progress is stored", func() bool { return len(c.waitForSession().session.Load().recorder.GetUnsavedHistories()) == 0 })
	c.groups[1].setLeader(0)
	c.backUpRecords()()
	requireEqual(t, "whether unconfirmed records supersede it", c.isSuperseded(1, otherIncarnation), false)
	c.resumeGroup(1)
	c.waitForAnsweredPoll(1)
	requireEqual(t, "whether confirmed records supersede it", c.isSuperseded(1, otherIncarnation), true)
}

func TestRecordFromARegistryAssignsNoSpare(t *testing.T) {
	c := startWithRegistryRecords(t)
	c.rebuildWithoutGroup(2)
	announceNode := func(groupID uint64) (*clusterpb.AnnounceSpareResponse, error) {
		node := c.groups[groupID].nodes[0]
		return SpareServer{Service: c.waitForSession()}.AnnounceSpare(t.Context(), &bulkmoverpb.SpareStatus{Id: node.Id, Address: node.Address})
	}
	requireErrorText(t, getError(announceNode(2)), "has not confirmed its members")
	// A confirmed member whose disk was emptied still learns its group during an outage.
	c.groups[1].setLeader(0)
	response, err := announceNode(1)
	requireNoError(t, err)
	requireEqual(t, "the group", response.Group.GetId(), 1)
}

// renumberNodes returns the nodes of the group with groupID under IDs that are higher by offset.
func (c *testCluster) renumberNodes(groupID, offset uint64) (nodes []*bulkmoverpb.NodeAddress) {
	for _, node := range c.groups[groupID].nodes {
		nodes = append(nodes, &bulkmoverpb.NodeAddress{Id: node.Id + offset, Address: node.Address})
	}
	return nodes
}

func TestRecordFromARegistryFollowsAWaitingLog(t *testing.T) {
	c := startWithRegistryRecords(t)
	reportWait := func(groupID, lastIndex uint64, members []*bulkmoverpb.NodeAddress) string {
		return nodelist.FormatNodes(c.getGroupProgress(&clusterpb.GetGroupProgressRequest{
			Group: groupID, NodeId: members[0].Id, Incarnation: groupID, FenceReason: "the disk is unproven",
			LogEnd: &clusterpb.LogPosition{Term: 1, Index: lastIndex}, Members: members,
		}).Voters)
	}
	later := c.renumberNodes(2, 100)
	requireEqual(t, "the voters", reportWait(2, 20, later), nodelist.FormatNodes(later))
	current := c.waitForLeaderSession().session.Load()
	target, err := current.findGroupOfNode(later[0].Id)
	requireNoError(t, err)
	requireEqual(t, "the group of a later member", target.id, 2)

	c.waitForAnsweredPoll(1)
	c.groups[1].setLeader(0)
	c.pollGroup(1)
	requireEqual(t, "the voters of a confirmed record", reportWait(1, 20, c.renumberNodes(1, 100)), nodelist.FormatNodes(c.groups[1].nodes))
}

func TestPresentNodesCanRebuildAGroupThatOnlyARegistryNames(t *testing.T) {
	const incarnation = 100
	c := startWithRegistryRecords(t)
	c.rebuildWithoutGroup(2)
	nodes := c.renumberNodes(2, 100)
	progress := c.getGroupProgress(&clusterpb.GetGroupProgressRequest{
		Group: 2, NodeId: nodes[0].Id, FormingIncarnation: incarnation, FormingNodeIds: listNodeIDs(nodes), Members: nodes,
	})
	requireErrorText(t, CheckFormation(progress, listNodeIDs(nodes), incarnation), "bulkmover group rebuild 2 --yes")
}

func TestRebuildFollowsTheLatestOneInAWaitingLog(t *testing.T) {
	c := startWithRegistryRecords(t)
	earlierID := ownership.NewRebuildID(ownership.NewRebuildID(0, 1), 2)
	c.getGroupProgress(&clusterpb.GetGroupProgressRequest{
		Group: 2, NodeId: c.groups[2].nodes[0].Id, Incarnation: 2, FenceReason: "the disk is unproven", ControlRebuildId: earlierID,
	})
	c.rebuildWithoutGroup(2)
	requireEqual(t, "the number of rebuilds", ownership.CountRebuilds(c.waitForSession().session.Load().rebuild.Id), 3)
}

func TestUnfinishedRebuildThatIsReplacedAdvisesARepetition(t *testing.T) {
	t.Parallel()
	current := &session{rebuild: &clusterpb.ControlRebuild{Id: 1}}
	current.replacingRebuildID.Store(2)
	requireErrorText(t, current.checkNoOtherControlGroup(), "repeat 'bulkmover group rebuild 0 --yes'")
}
