package mover

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestOnlyVotersCountTowardsAReachableMajority(t *testing.T) {
	report := &clusterpb.StoreReport{Members: []*clusterpb.Member{
		{NodeId: 1, Voter: true}, {NodeId: 2, Voter: true}, {NodeId: 3, Voter: true}, {NodeId: 4, ReplacesNodeId: 3},
	}}
	for otherNodeID, expected := range map[uint64]bool{2: true, 4: false} {
		if actual := HasMajorityReported(map[uint64]*clusterpb.StoreReport{1: report, otherNodeID: report}); actual != expected {
			t.Errorf("nodes 1 and %d are a majority: %t; expected %t", otherNodeID, actual, expected)
		}
	}
}
