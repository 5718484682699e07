package rebalance

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestDrainRespectsPartitionLimits(t *testing.T) {
	l := newLayout([]float64{3, 2, 1}, nil, []float64{100})
	l.status.Groups[2].Inventory = &bulkmoverpb.GroupInventory{StoreCount: 1, MaxStoreCount: 2} // It has a kept copy.
	plan, err := l.buildCluster().PlanDrain(1)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := formatMoves(plan), "1.0>2 1.1>3 1.2>3"; actual != expected {
		t.Errorf("the moves are %s; expected %s", actual, expected)
	}

	l.status.Groups[3].Inventory = &bulkmoverpb.GroupInventory{StoreCount: 1, MaxStoreCount: 1}
	const expected = "group 2 would exceed its partition limit of 2; group 3 would exceed its partition limit of 1"
	if _, err := l.buildCluster().PlanDrain(1); err == nil || !strings.HasSuffix(err.Error(), expected) {
		t.Errorf("the drain returned %v; expected %s", err, expected)
	}
}

func TestOpenMoveCountsOnceTowardsThePartitionLimit(t *testing.T) {
	l := newLayout([]float64{2, 1}, nil, []float64{100, 0, 0})
	l.status.Moves = []*bulkmoverpb.Move{
		{Id: 7, Partition: "3.1", SourceGroup: 3, DestinationGroup: 2},
		{Id: 8, Partition: "3.2", SourceGroup: 3, DestinationGroup: 2},
	}
	l.status.Groups[2].Inventory = &bulkmoverpb.GroupInventory{
		StoreCount: 1, MaxStoreCount: 3, IncomingMoveIds: map[string]uint64{"3.1": 7},
	}
	plan, err := l.buildCluster().PlanDrain(1)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := formatMoves(plan), "1.0>2 1.1>3"; actual != expected {
		t.Errorf("the moves are %s; expected %s", actual, expected)
	}
}
