package statustext

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestOutagesPrecedeRisks(t *testing.T) {
	newVoters := func(addresses ...string) (nodes []*bulkmoverpb.NodeStatus) {
		for _, address := range addresses {
			nodes = append(nodes, &bulkmoverpb.NodeStatus{Address: address, Voter: true, Live: true})
		}
		return nodes
	}
	// A learner beside the voter that it replaces is no risk.
	learner := &bulkmoverpb.NodeStatus{Address: "a:2", Live: true}
	actual := ListProblems([]*bulkmoverpb.GroupStatus{
		{Id: 1, LeaderNodeId: 1, Nodes: newVoters("a:1", "a:2", "b:1")},
		{Id: 2, LeaderNodeId: 1, Nodes: append(newVoters("a:1", "b:1", "c:1"), learner)},
		{Id: 3, Nodes: newVoters("a:1", "b:1", "c:1")},
	})
	expected := []string{
		"Group 3 has no leader, although 3 of its 3 nodes are up. " +
			"If that lasts, check their logs and the network between them.",
		"Group 1 loses its majority if host a fails.",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the problems are %q; expected %q", actual, expected)
	}
}

func TestOnlyOwnedPartitionsMakeANodeLag(t *testing.T) {
	group := &bulkmoverpb.GroupStatus{LeaderNodeId: 1}
	for expected, isReady := range map[string]bool{"current": true, "lagging (2 partitions)": false} {
		node := &bulkmoverpb.NodeStatus{Live: true, Ready: isReady, LaggingPartitionCount: 2}
		if actual := DescribeHealth(group, node).String(); actual != expected {
			t.Errorf("with ready=%t, the health is %q; expected %q", isReady, actual, expected)
		}
	}
}
