package rebalance

import (
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// measureLayout takes six samples of l, each of which passes through edit.
func measureLayout(l *layout, edit func(sampleIndex int, sample *layout)) *Cluster {
	window := NewWindow(Requests)
	for sampleIndex := range 6 {
		sample := &layout{status: proto.CloneOf(l.status)}
		for _, each := range l.partitions {
			each.Load = &bulkmoverpb.Load{ReadsPerSecond: l.loads[each.Name]}
			sample.partitions = append(sample.partitions, proto.CloneOf(each))
		}
		edit(sampleIndex, sample)
		window.AddSample(sample.status, sample.partitions)
	}
	return window.BuildCluster()
}

func TestIncompleteSamplesDoNotLowerTheLoad(t *testing.T) {
	for name, edit := range map[string]func(int, *layout){
		"a move has just completed": func(index int, sample *layout) {
			if index < 2 {
				sample.partitions[0].Load = nil
			}
		},
		"the leader changes": func(index int, sample *layout) {
			if index >= 3 {
				sample.status.Groups[1].LeaderNodeId = 2
			}
			if index == 3 || index == 4 {
				sample.partitions[0].Load = nil
			}
		},
		"an outage ends late": func(index int, sample *layout) {
			if index < 4 {
				sample.status.Groups[1].LeaderNodeId = 0
			}
			if index < 5 {
				sample.partitions[0].Load = nil
			}
		},
	} {
		if load := measureLayout(newLayout([]float64{300}), edit).groups[0].initial.Load; load != 300 {
			t.Errorf("if %s, the load is %v; expected 300", name, load)
		}
	}
}

func TestDegradedGroupIsOnlyTheLastResortOfADrain(t *testing.T) {
	for expectedText, degradeGroup := range map[string]func(int, *bulkmoverpb.GroupStatus){
		"is slow": func(_ int, group *bulkmoverpb.GroupStatus) { group.Load = &bulkmoverpb.Load{WriteP99Ms: 400} },
		"is saturated": func(_ int, group *bulkmoverpb.GroupStatus) {
			group.Load, group.LeaderCoreCount = &bulkmoverpb.Load{UsedCores: 3.9}, 4
		},
		"had no leader": func(index int, group *bulkmoverpb.GroupStatus) {
			group.LeaderNodeId = min(uint64(index), 1)
		},
	} {
		measureCluster := func(groupLoads ...[]float64) *Cluster {
			return measureLayout(newLayout(groupLoads...), func(index int, sample *layout) { degradeGroup(index, sample.status.Groups[2]) })
		}
		hot := []float64{500, 500}
		if plan := measureCluster(hot, nil).PlanBalance(1); len(plan.Moves) > 0 || !strings.Contains(strings.Join(plan.Notes, " "), expectedText) {
			t.Errorf("the plan is %q with notes %q; expected no move and %q", formatMoves(plan), plan.Notes, expectedText)
		}
		if plan, err := measureCluster(hot, nil, []float64{100}).PlanDrain(1); err != nil || formatMoves(plan) != "1.0>3 1.1>3" {
			t.Errorf("while group 2 %s, the drain is %+v (error: %v); expected group 3 alone", expectedText, plan, err)
		}
		if plan, err := measureCluster(hot, nil).PlanDrain(1); err != nil || !strings.Contains(strings.Join(plan.Notes, " "), expectedText) {
			t.Errorf("the drain into group 2 is %+v (error: %v); expected the note %q", plan, err, expectedText)
		}
	}
}

func TestPlanLeavesNoDestinationShorterOfCoresThanItsSource(t *testing.T) {
	l := newLayout([]float64{500, 500}, nil, []float64{100})
	l.status.Groups[1].LeaderCoreCount, l.status.Groups[2].LeaderCoreCount, l.status.Groups[3].LeaderCoreCount = 8, 2, 8
	l.usedCores = map[string]float64{"1.0": 3, "1.1": 3}
	cluster := l.buildCluster()
	if moves := formatMoves(cluster.PlanBalance(1)); moves != "1.0>3" {
		t.Errorf("the plan is %q; expected 1.0>3", moves)
	}
}

func TestNegligibleLoadMovesNothing(t *testing.T) {
	if plan := newLayout([]float64{0.1, 0.1, 0.1, 0.1}, nil).buildCluster().PlanBalance(16); len(plan.Moves) > 0 {
		t.Errorf("the plan is %q; expected no move", formatMoves(plan))
	}
}

func TestDrainSpreadsEmptyPartitions(t *testing.T) {
	l := newLayout(make([]float64, 40), []float64{0}, []float64{0})
	for _, each := range l.partitions[:40] {
		each.LogicalBytes, each.StoredBytes = 0, 0
	}
	l.partitions[40].LogicalBytes, l.partitions[41].LogicalBytes = 1e6, 1.01e6
	if plan, err := l.buildCluster().PlanDrain(1); err != nil || plan.Groups[1].After.PartitionCount != 21 {
		t.Errorf("the plan is %+v (error: %v); expected 21 partitions in each group", plan, err)
	}
}

// Each layout has exactly the space for one hidden placement.
func TestDrainFindsAPlacementThatFits(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newLayout(make([]float64, 2+random.IntN(6)), nil, nil, nil)
		for _, each := range l.status.Groups[2:] {
			each.Nodes[0].AvailableDiskBytes = 0
		}
		for _, each := range l.partitions {
			each.StoredBytes, l.loads[each.Name] = 1e6+random.Uint64N(1e8), float64(random.IntN(3))
			l.status.Groups[2+random.IntN(3)].Nodes[0].AvailableDiskBytes += (&partition{Range: Range{Partition: each}}).getRequiredBytes()
		}
		if plan, err := l.buildCluster().PlanDrain(1); err != nil || len(plan.Moves) != len(l.partitions) {
			t.Fatalf("seed %d: the plan is %+v (error: %v); expected %d moves", seed, plan, err, len(l.partitions))
		}
	}
}
