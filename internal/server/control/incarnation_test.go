package control

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// rebuildAsNewIncarnation empties a group, and returns once it has a leader and the records name its new incarnation.
func (c *testCluster) rebuildAsNewIncarnation(groupID uint64) {
	fake, incarnation := c.groups[groupID], groupID+100
	fake.runLocked(func() {
		fake.catalog, fake.incarnation, fake.leaderNodeID = catalog.New(fake.catalog.GetMembers()), incarnation, fake.nodes[0].Id
	})
	waitUntil(c.t, "the rebuild is recorded", func() bool {
		// A registry that was in flight makes the request unnecessary, and it is then refused.
		_, _ = callLeader(c, (*Service).RebuildGroup, &bulkmoverpb.RebuildGroupRequest{Group: groupID})
		return c.waitForSession().session.Load().recorder.GetProgress(groupID).Incarnation == incarnation
	})
}

func TestOnlyRecordedVotersCanRebuildGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	current, fake := c.waitForSession().session.Load(), c.groups[1]
	target, err := current.getGroup(1)
	requireNoError(t, err)
	current.recorder.RecordStatus(newProgressStatus(1, 1))
	newNode := fake.startNode(t, 100)
	mustCall(c, (*Service).ReplaceNode, &bulkmoverpb.ReplaceNodeRequest{OldNodeId: 4, NewNode: newNode})
	formGroup := func(nodes ...*bulkmoverpb.NodeAddress) (isAccepted bool) {
		var members []*clusterpb.Member
		for _, node := range nodes {
			members = append(members, &clusterpb.Member{NodeId: node.Id, Address: node.Address, Voter: true})
		}
		fake.runLocked(func() {
			fake.catalog, fake.leaderNodeID, fake.incarnation = catalog.New(members), nodes[0].Id, nodes[0].Id
		})
		return target.waitForPoll(t.Context(), time.Now()).isAnswered
	}
	requireEqual(t, "whether the new node's group is accepted", formGroup(newNode), false)
	requireEqual(t, "whether a rebuild could accept the new node's group", target.formation.Load().isRecent(), false)
	requireEqual(t, "the recorded node count", len(current.getNodes(target)), 4)
	waitUntil(t, "the voters wait for a rebuild", func() bool {
		requireEqual(t, "whether the voters' group is accepted without a rebuild", formGroup(fake.nodes...), false)
		return target.formation.Load().isRecent()
	})
	mustCall(c, (*Service).RebuildGroup, &bulkmoverpb.RebuildGroupRequest{Group: 1})
	waitUntil(t, "the rebuild by the voters is accepted", func() bool { return target.waitForPoll(t.Context(), time.Now()).isAnswered })
	requireEqual(t, "the recorded node count", len(current.getNodes(target)), 3)
}

func TestOldRecordsAcceptARebuildThatTheRegistryProves(t *testing.T) {
	c := startRestorableCluster(t)
	waitUntil(t, "group 2 has a registry", func() bool { return c.groups[2].getRegistry() != nil })
	current := c.waitForSession().session.Load()
	waitUntil(t, "group 2 is recorded", func() bool { return current.recorder.GetProgress(2).Incarnation == 2 })
	c.groups[2].runLocked(func() { c.groups[2].incarnation = 100 })
	waitUntil(t, "the rebuild is recorded", func() bool { return current.recorder.GetProgress(2).Incarnation == 100 })
}
