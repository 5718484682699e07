package control

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func (n *fakeNode) ExchangeStatus(context.Context, *clusterpb.ReplicaStatus) (status *clusterpb.ReplicaStatus, _ error) {
	if n.id != controlGroupID {
		return nil, errInjected
	}
	n.runLocked(func() {
		permit := cmp.Or(n.permits[n.nodeID], clusterpb.ClusterPermit_CLUSTER_PERMIT_ONE_TIME)
		status = &clusterpb.ReplicaStatus{LeaderNodeId: n.leaderNodeID, ClusterPermit: permit}
	})
	return status, nil
}

// pollGroup returns the result of a new poll.
func (c *testCluster) pollGroup(groupID uint64) groupPoll {
	current := c.waitForSession().session.Load()
	target, err := current.getGroup(groupID)
	requireNoError(c.t, err)
	return target.waitForPoll(c.t.Context(), time.Now())
}

func (c *testCluster) waitForAnsweredPoll(groupID uint64) {
	waitUntil(c.t, "the group has answered a poll", func() bool { return c.pollGroup(groupID).isAnswered })
}

func (g *fakeGroup) getRegistry() (registry *bulkmoverpb.GroupRegistry) {
	g.runLocked(func() { registry = g.catalog.GetRegistry() })
	return registry
}

func TestRecordsOlderThanAGroupWaitForIt(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]bool{"the group returns": false, "the group is lost": true} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			restoreRecords := c.backUpRecords()
			added := startFakeGroup(t, 3, c.log)
			added.runLocked(func() { added.incarnation = added.id })
			c.groups = append(c.groups, added)
			mustCall(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: added.id, Nodes: added.nodes})
			c.createPartition("later", added.id)
			waitUntil(t, "group 1 knows group 3", func() bool { return c.groups[1].getRegistry().GetDataGroups()[added.id] != nil })
			added.setLeader(0)
			restoreRecords()
			creation := &bulkmoverpb.CreatePartitionRequest{Name: "later", Group: 1}
			_, err := c.waitForSession().CreatePartition(t.Context(), creation)
			requireEqual(t, "the refusal of the creation", getReason(err), bulkmoverpb.Refusal_REASON_UNAVAILABLE)
			c.waitForConflict(0, "--lost-groups 3'")
			if isLost {
				c.declareLost(added.id)
				c.createPartition("later", 1)
			} else {
				c.resumeGroup(added.id)
				requireRefusal(c, (*Service).CreatePartition, creation, reasonInvalid, "disks are old")
			}
		})
	}
}

func TestGroupOfAnEarlierClusterIsNoProofOfOldRecords(t *testing.T) {
	c := startRestorableCluster(t)
	foreign := startFakeGroup(t, 3, c.log)
	registry := &bulkmoverpb.GroupRegistry{
		ControlIncarnation: memoryStore{}.GetIncarnation() + 1,
		DataGroups:         map[uint64]*bulkmoverpb.GroupRegistry_NodeList{foreign.id: {Nodes: foreign.nodes}},
	}
	_, err := RecorderServer{Service: c.waitForSession()}.AnnounceGroup(t.Context(),
		&bulkmoverpb.GroupStatus{Id: foreign.id, Inventory: &bulkmoverpb.GroupInventory{Registry: registry}})
	requireErrorText(t, err, "group 3 does not exist")
}

func TestRecordsOlderThanEveryNodeOfAGroupFindIt(t *testing.T) {
	c := startRestorableCluster(t)
	replaced := c.groups[2]
	waitUntil(t, "group 2 has a registry", func() bool { return replaced.getRegistry() != nil })
	restoreRecords, oldServers := c.backUpRecords(), slices.Clone(replaced.servers)
	var oldMembers, newMembers []*clusterpb.Member
	replaced.runLocked(func() { oldMembers = replaced.catalog.GetMembers() })
	for _, member := range oldMembers {
		node := replaced.startNode(t, 100+member.NodeId)
		newMembers = append(newMembers, &clusterpb.Member{NodeId: node.Id, Address: node.Address, Voter: true})
	}
	update := &clusterpb.Command{Kind: &clusterpb.Command_UpdateRegistry{UpdateRegistry: replaced.getRegistry()}}
	var status *bulkmoverpb.GroupStatus
	for _, members := range [][]*clusterpb.Member{slices.Concat(oldMembers, newMembers), newMembers} {
		replaced.runLocked(func() { replaced.catalog, replaced.leaderNodeID = catalog.New(members), members[0].NodeId })
		c.applyCommand(replaced.id, update)
		waitUntil(t, "a poll has recorded the membership", func() bool {
			status = c.pollGroup(replaced.id).status
			return len(status.GetNodes()) == len(members) && status.Inventory.GetRegistry() != nil
		})
	}
	for _, server := range oldServers {
		server.Stop()
	}
	restoreRecords()
	_, err := RecorderServer{Service: c.waitForSession()}.AnnounceGroup(t.Context(), status)
	requireNoError(t, err)
	c.createPartition("later", replaced.id)
}

func TestCopiesOfReplacedControlNodesStartNothingBesideTheirSuccessors(t *testing.T) {
	c := startRestorableCluster(t)
	restoreRecords, successors := c.backUpRecords(), &fakeGroup{log: c.log, leaderNodeID: 100, catalog: catalog.New(nil)}
	oldMembers, newNodes := &clusterpb.GroupAddress{Nodes: c.groups[0].nodes}, []*bulkmoverpb.NodeAddress{successors.startNode(t, 100)}
	c.log.runLocked(func() { c.log.members = &clusterpb.GroupAddress{Nodes: newNodes} })
	waitUntil(t, "group 1 knows the new control node", func() bool { return nodelist.HasSameNodes(c.groups[1].getRegistry().GetControlNodes(), newNodes) })
	restoreRecords()
	c.log.runLocked(func() { c.log.members, c.log.unprovenStartID = oldMembers, c.log.unprovenStartID+1 })
	c.waitForConflict(0, "belong to a later one")
	_, err := c.getLeader().CreatePartition(t.Context(), &bulkmoverpb.CreatePartitionRequest{Name: "later", Group: 1})
	requireEqual(t, "the refusal of the creation", getReason(err), bulkmoverpb.Refusal_REASON_UNAVAILABLE)
	successors.servers[0].Stop()
	c.createPartition("later", 1)
}

func TestWaitingLogCountsOnlyOnceItsRegistryIsKnown(t *testing.T) {
	c := startRestorableCluster(t)
	server, digest := RecorderServer{Service: c.waitForSession()}, catalog.HashGroupIDs(slices.Values([]uint64{1, 2}))
	for index, step := range []struct{ listsGroups, isKnown bool }{{false, false}, {true, true}, {false, true}} {
		request := &clusterpb.GetGroupProgressRequest{
			Group: 2, NodeId: 7, FenceReason: "reboot", HighestOperationId: new(uint64),
			Registry: &bulkmoverpb.GroupRegistry{ControlIncarnation: memoryStore{}.GetIncarnation()}, RegistryDigest: digest,
		}
		if step.listsGroups {
			request.Registry.DataGroups = map[uint64]*bulkmoverpb.GroupRegistry_NodeList{1: {}, 2: {}}
		}
		progress, err := server.GetGroupProgress(t.Context(), request)
		requireNoError(t, err)
		report := server.Service.session.Load().recorder.ListAdmissionWaitReports(2)[7]
		if (progress.KnownRegistryDigest == digest) != step.isKnown || (report.HighestOperationId != nil) != step.isKnown ||
			len(report.Registry.DataGroups) > 0 {
			t.Fatalf("step %d has the answer {%v} and the report {%v}; expected %+v", index, progress, report, step)
		}
	}
}
