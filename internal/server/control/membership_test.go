package control

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/peer"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
)

func TestAddGroupChecksNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	registered, fresh := c.groups[1].nodes, startFakeGroup(t, 2, c.log).nodes
	writeCount := c.log.getWriteCount()
	type nodes = []*bulkmoverpb.NodeAddress
	for _, test := range []struct {
		id           uint64
		nodes        nodes
		expectedText string
	}{
		{0, fresh, "control group"},
		{2, nil, "at least 1 node"},
		{2, nodes{{Address: fresh[0].Address}}, "ID 0"},
		{2, nodes{{Id: 7, Address: "127.0.0.1"}}, "HOST:PORT"},
		{2, nodes{fresh[0], {Id: 7, Address: fresh[1].Address}}, "node ID 7 is listed twice"},
		{2, nodes{fresh[0], {Id: 8, Address: fresh[0].Address}}, "is listed twice"},
		{2, nodes{{Id: 1, Address: fresh[0].Address}}, "node ID 1 is in use"},
		{2, nodes{{Id: 7, Address: registered[0].Address}}, "in use by node 4 in group 1"},
		{1, fresh, "already registered"},
		{3, fresh, "do not answer as group 3: the call is for node"},
		{2, fresh[:2], "group 2 reports the nodes"},
	} {
		requireRefusal(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: test.id, Nodes: test.nodes},
			reasonInvalid, test.expectedText)
	}
	status := mustCall(c, (*Service).AddGroup,
		&bulkmoverpb.AddGroupRequest{Id: 1, Nodes: nodes{registered[2], registered[0], registered[1]}})
	requireEqual(t, "the leader", status.LeaderNodeId, 5)
	requireEqual(t, "the write count", c.log.getWriteCount(), writeCount)
	c.groups[1].runLocked(func() {
		requireEqual(t, "the control node count at group 1", len(c.groups[1].control.GetNodes()), 3)
	})
}

func TestStatusFollowsLeaders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	c.createPartition("p", 1)
	c.groups[1].servers[1].Stop()
	c.groups[1].setLeader(6)
	c.groups[2].setLeader(0)
	var groups []*bulkmoverpb.GroupStatus
	waitUntil(t, "the status has the new leaders", func() bool {
		groups = mustCall(c, (*Service).GetStatus, nil).Groups
		return groups[0].LeaderNodeId == 2 && groups[1].LeaderNodeId == 6 && groups[2].LeaderNodeId == 0
	})
	if len(groups[2].Nodes) != 3 || groups[2].Nodes[0].Live {
		t.Fatalf("the status of the leaderless group is %v; expected 3 nodes that are not live", groups[2])
	}
	route := mustCall(c, (*Service).Lookup, &bulkmoverpb.LookupRequest{Partition: "p"})
	requireEqual(t, "the route's leader", route.LeaderAddress, c.groups[1].nodes[2].Address)
}

func TestMembershipChangesApplyToEveryGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	for _, group := range c.groups {
		oldNodeID, newNode := group.nodes[0].Id, group.startNode(t, 100+group.id)
		type replacement = bulkmoverpb.ReplaceNodeRequest
		requireRefusal(c, (*Service).ReplaceNode, &replacement{OldNodeId: 99, NewNode: newNode},
			reasonNotFound, "node 99")
		requireRefusal(c, (*Service).ReplaceNode, &replacement{OldNodeId: oldNodeID}, reasonInvalid, "ID 0")
		requireRefusal(c, (*Service).ReplaceNode,
			&replacement{OldNodeId: oldNodeID, NewNode: c.groups[1-group.id].nodes[1]}, reasonInvalid, "in use")
		requireRefusal(c, (*Service).ReplaceNode, &replacement{OldNodeId: oldNodeID, NewNode: group.nodes[1]},
			reasonInvalid, "already a voter")
		for range 2 {
			status := mustCall(c, (*Service).ReplaceNode, &replacement{OldNodeId: oldNodeID, NewNode: newNode})
			requireEqual(t, "the member count after ReplaceNode", len(status.Nodes), 4)
		}

		status := mustCall(c, (*Service).RemoveNode, &bulkmoverpb.RemoveNodeRequest{NodeId: oldNodeID})
		requireEqual(t, "whether the removed node is a member", nodelist.ContainsNode(nodelist.ListMembers(status), oldNodeID), false)
		requireRefusal(c, (*Service).RemoveNode, &bulkmoverpb.RemoveNodeRequest{NodeId: oldNodeID},
			reasonNotFound, "not a member")

		requireRefusal(c, (*Service).TransferLeader,
			&bulkmoverpb.TransferLeaderRequest{Group: group.id, NodeId: oldNodeID}, reasonNotFound, "no node")
		status = mustCall(c, (*Service).TransferLeader,
			&bulkmoverpb.TransferLeaderRequest{Group: group.id, NodeId: group.nodes[2].Id})
		requireEqual(t, "the leader", status.LeaderNodeId, group.nodes[2].Id)
	}

	// The next leader has the membership from its records, and still accepts the original registration.
	c.groups[1].setLeader(0)
	c.log.changeLeader()
	nodes := nodelist.ListMembers(mustCall(c, (*Service).GetStatus, nil).Groups[1])
	requireEqual(t, "the stored node IDs", [3]uint64{nodes[0].Id, nodes[1].Id, nodes[2].Id}, [3]uint64{5, 6, 101})
	c.groups[1].setLeader(5)
	mustCall(c, (*Service).AddGroup, &bulkmoverpb.AddGroupRequest{Id: 1, Nodes: c.groups[1].nodes})
}

func TestGroupChangesAreRepeatableAtTheNextLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	for _, group := range c.groups {
		oldNodeID, newNode := group.nodes[0].Id, group.startNode(t, 100+group.id)
		replacement := &bulkmoverpb.ReplaceNodeRequest{
			OldNodeId: oldNodeID, NewNode: newNode, RequestId: fmt.Sprint("replace ", group.id),
		}
		removal := &bulkmoverpb.RemoveNodeRequest{NodeId: oldNodeID, RequestId: fmt.Sprint("remove ", group.id)}
		transfer := &bulkmoverpb.TransferLeaderRequest{Group: group.id, RequestId: fmt.Sprint("transfer ", group.id)}
		for range 2 {
			requireEqual(t, "the group of ReplaceNode", mustCall(c, (*Service).ReplaceNode, replacement).Id, group.id)
			status := mustCall(c, (*Service).RemoveNode, removal)
			requireEqual(t, "the group of RemoveNode", status.Id, group.id)
			requireEqual(t, "the member count", len(status.Nodes), 3)
			requireEqual(t, "the leader", mustCall(c, (*Service).TransferLeader, transfer).LeaderNodeId,
				group.nodes[2].Id)
			c.log.changeLeader()
		}
		requireRefusal(c, (*Service).RemoveNode, &bulkmoverpb.RemoveNodeRequest{NodeId: oldNodeID, RequestId: "other"},
			reasonNotFound, "not a member")
		requireRefusal(c, (*Service).RemoveNode, &bulkmoverpb.RemoveNodeRequest{
			NodeId: newNode.Id, RequestId: removal.RequestId,
		}, reasonInvalid, "was used for node")
	}
}

func TestAdminActionIsLoggedWithCaller(t *testing.T) {
	t.Parallel()
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	c := startCluster(t, 1, Config{Logger: slog.New(slog.NewTextHandler(file, nil))})
	ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 4321}})
	_, err = c.waitForSession().CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: "audited", Group: 1})
	requireNoError(t, err)
	output, err := os.ReadFile(file.Name())
	requireNoError(t, err)
	for _, expected := range []string{"action=CreatePartition", "audited", "caller=127.0.0.1:4321"} {
		if !strings.Contains(string(output), expected) {
			t.Errorf("the log lacks %q:\n%s", expected, output)
		}
	}
}

func TestControlNodeThatJoinsDuringAPollIsAMemberOnceStatusListsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	group := c.groups[controlGroupID]
	newNode := group.startNode(t, 100)
	addNode := func() {
		c.log.runLocked(func() {
			c.log.members = &clusterpb.GroupAddress{Nodes: append(slices.Clone(c.log.members.Nodes), newNode)}
		})
		_, err := group.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_ExpectMember{
			ExpectMember: &clusterpb.ExpectMember{Node: newNode},
		}})
		if err != nil {
			t.Errorf("ExpectMember for node %d failed: %v", newNode.Id, err)
		}
	}
	group.beforeNextStatus.Store(&addNode)
	waitUntil(t, "the status lists the new node", func() bool {
		return nodelist.ContainsNode(nodelist.ListMembers(mustCall(c, (*Service).GetStatus, nil).Groups[controlGroupID]), newNode.Id)
	})
	mustCall(c, (*Service).RemoveNode, &bulkmoverpb.RemoveNodeRequest{NodeId: newNode.Id})
}
