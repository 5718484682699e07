package control

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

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
	requireEqual(t, "the recorded node count", len(current.getNodes(target)), 4)
	waitUntil(t, "the rebuild by the voters is accepted", func() bool { return formGroup(fake.nodes...) })
	requireEqual(t, "the recorded node count", len(current.getNodes(target)), 3)
}
