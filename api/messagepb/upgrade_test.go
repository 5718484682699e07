package messagepb

import "testing"

func TestOnlyPresentMembersBlockAnUpgrade(t *testing.T) {
	nodes := []*NodeStatus{
		{Id: 1, ReplicaId: 1, Voter: true, Live: true, MaxClusterVersion: 5},
		{Id: 2, ReplicaId: 2, Voter: true},
		{Id: 3, ReplicaId: 3, Live: true}, // A learner with the previous release.
		{Id: 4},                           // An abandoned replacement.
	}
	for _, test := range []struct {
		controlVersion uint32
		leaderNodeID   uint64
		expected       string
	}{
		{0, 1, "node 2 does not answer; node 3 supports version 4 at most"},
		{0, 0, "nodes 2, 4 do not answer; node 3 supports version 4 at most"},
		{5, 1, "node 3 supports version 4 at most"},
	} {
		status := &ClusterStatus{Groups: []*GroupStatus{
			{ClusterVersion: test.controlVersion}, {Id: 1, LeaderNodeId: test.leaderNodeID, Nodes: nodes},
		}}
		status.FillVersions()
		if actual := DescribeUpgradeBlockers(status.UpgradeBlockers); actual != test.expected ||
			status.ClusterVersion != 4 || status.MaxClusterVersion != 5 {
			t.Errorf("%+v gave %q in {%v}", test, actual, status)
		}
	}
}
