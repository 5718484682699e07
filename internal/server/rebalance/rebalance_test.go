package rebalance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const partitionBytes = 1000

// layout describes a cluster. The partition at index P of group G is named "G.P".
type layout struct {
	status           *bulkmoverpb.ClusterStatus
	partitions       []*bulkmoverpb.Partition
	loads, usedCores map[string]float64
}

func newLayout(groupLoads ...[]float64) *layout {
	l := &layout{
		status: &bulkmoverpb.ClusterStatus{Groups: []*bulkmoverpb.GroupStatus{{}}}, loads: map[string]float64{},
	}
	for groupIndex, loads := range groupLoads {
		id := uint64(groupIndex + 1)
		l.status.Groups = append(l.status.Groups, &bulkmoverpb.GroupStatus{
			Id: id, LeaderNodeId: 1, Nodes: []*bulkmoverpb.NodeStatus{{Live: true, AvailableDiskBytes: 1e15}},
		})
		for index, load := range loads {
			name := fmt.Sprintf("%d.%d", id, index)
			l.partitions = append(l.partitions, &bulkmoverpb.Partition{
				Name: name, CreationId: 1, Group: id, LogicalBytes: partitionBytes, StoredBytes: partitionBytes,
			})
			l.loads[name] = load
		}
	}
	return l
}

func (l *layout) buildCluster() *Cluster {
	return NewCluster(Requests, l.status, l.listRanges(), nil)
}

func (l *layout) listRanges() (ranges []Range) {
	for _, each := range l.partitions {
		ranges = append(ranges, Range{Partition: each, Load: l.loads[each.Name], UsedCores: l.usedCores[each.Name]})
	}
	return ranges
}

func formatMoves(plan *Plan) string {
	var moves []string
	for _, move := range plan.Moves {
		moves = append(moves, fmt.Sprintf("%s>%d", move.Partition, move.DestinationGroup))
	}
	return strings.Join(moves, " ")
}

func TestPlanBalance(t *testing.T) {
	for _, test := range []struct {
		name                        string
		loads                       [][]float64
		edit                        func(*layout)
		expectedMoves, expectedNote string
	}{
		{name: "idle", loads: [][]float64{{0, 0}, {}}},
		{name: "within the tolerance", loads: [][]float64{{50, 50, 5}, {95}}},
		{name: "two hot partitions", loads: [][]float64{
			{500, 500}, {100}, {},
		}, expectedMoves: "1.0>3", expectedNote: "relocate"},
		{name: "one hot partition", loads: [][]float64{
			{1000, 5, 0}, {},
		}, expectedNote: `"1.0" is 100% of its projected load`},
		{name: "the others leave a hot partition", loads: [][]float64{
			{900, 60, 60}, {},
		}, expectedMoves: "1.1>2", expectedNote: "relocate"},
		{name: "the destination would be as loaded", loads: [][]float64{
			{500, 500}, {450},
		}, expectedNote: "would overload"},
		{name: "fewer bytes", loads: [][]float64{{500, 480}, {}}, edit: func(l *layout) {
			l.partitions[1].LogicalBytes = 10
		}, expectedMoves: "1.1>2"},
		{name: "full disk", loads: [][]float64{{500, 500}, {}, {100}}, expectedMoves: "1.0>3",
			edit: func(l *layout) { l.status.Groups[2].Nodes[0].AvailableDiskBytes = partitionBytes }},
		{name: "one disk for two groups", loads: [][]float64{{300, 300, 300}, {}, {}}, expectedMoves: "1.0>2",
			edit: func(l *layout) {
				for _, each := range l.status.Groups[2:] {
					each.Nodes[0].FileSystemId, each.Nodes[0].AvailableDiskBytes = "shared", 1.5*partitionBytes
				}
			}},
		{name: "node down", loads: [][]float64{{500, 500}, {}, {100}}, expectedMoves: "1.0>3",
			edit: func(l *layout) { l.status.Groups[2].Nodes[0].Live = false }},
		{name: "an open move suffices", loads: [][]float64{{500, 500}, {}},
			edit: func(l *layout) { l.status.Moves = []*bulkmoverpb.Move{{Partition: "1.0", DestinationGroup: 2}} }},
		{name: "move limit", loads: [][]float64{
			{9, 9, 9, 9, 9, 9, 9, 9}, {},
		}, expectedMoves: "1.0>2 1.1>2", expectedNote: "limited to 2"},
	} {
		t.Run(test.name, func(t *testing.T) {
			l := newLayout(test.loads...)
			if test.edit != nil {
				test.edit(l)
			}
			plan := l.buildCluster().PlanBalance(2)
			if formatMoves(plan) != test.expectedMoves ||
				!strings.Contains(strings.Join(plan.Notes, " "), test.expectedNote) {
				t.Fatalf("the plan is %q with notes %q; expected %q and %q",
					formatMoves(plan), plan.Notes, test.expectedMoves, test.expectedNote)
			}
		})
	}
}

// newSkewedLayout places partitions with Zipf loads and log-normal sizes in random groups.
func newSkewedLayout(random *rand.Rand, groupCount, partitionCount int, exponent float64) *layout {
	loads := make([][]float64, groupCount)
	for rank := range partitionCount {
		index := random.IntN(groupCount)
		loads[index] = append(loads[index], 1e5/math.Pow(float64(rank+1), exponent))
	}
	l := newLayout(loads...)
	for _, each := range l.partitions {
		each.StoredBytes = uint64(1e9 * math.Exp(1.5*random.NormFloat64()))
		each.LogicalBytes = each.StoredBytes
	}
	return l
}

func TestEveryMoveLowersHigherLoadAndPlanIsStable(t *testing.T) {
	moveCount := 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newSkewedLayout(random, 2+random.IntN(10), 1+random.IntN(100), 2*random.Float64())
		plan := l.buildCluster().PlanBalance(math.MaxInt)
		loads, destinations := map[uint64]float64{}, map[string]uint64{}
		for _, each := range l.partitions {
			loads[each.Group] += l.loads[each.Name]
		}
		for _, move := range plan.Moves {
			load := l.loads[move.Partition]
			if loads[move.DestinationGroup]+load > loads[move.SourceGroup]-load/5 || destinations[move.Partition] != 0 {
				t.Fatalf("seed %d: %+v relocates a hot spot or repeats a partition at loads %v", seed, move, loads)
			}
			loads[move.SourceGroup] -= load
			loads[move.DestinationGroup] += load
			destinations[move.Partition] = move.DestinationGroup
		}
		for _, projected := range plan.Groups {
			if math.Abs(projected.After.Load-loads[projected.ID]) > 1e-3 {
				t.Fatalf("seed %d: the projection is %+v; expected load %v", seed, projected, loads[projected.ID])
			}
		}
		for _, move := range plan.Moves {
			l.status.Moves = append(l.status.Moves,
				&bulkmoverpb.Move{Partition: move.Partition, DestinationGroup: move.DestinationGroup})
		}
		if next := l.buildCluster().PlanBalance(math.MaxInt); len(next.Moves) > 0 {
			t.Fatalf("seed %d: while plan %q runs, the next is %q; expected none",
				seed, formatMoves(plan), formatMoves(next))
		}
		moveCount += len(plan.Moves)
	}
	if moveCount == 0 {
		t.Fatal("no plan had a move")
	}
}

func TestPlanDrain(t *testing.T) {
	l := newLayout([]float64{0, 100, 300, 0, 7}, []float64{250}, []float64{}, []float64{})
	l.status.Moves = []*bulkmoverpb.Move{{Id: 9, Partition: "1.4", DestinationGroup: 2}}
	cluster := l.buildCluster()
	if err := cluster.ExcludeGroup(4); err != nil {
		t.Fatal(err)
	}
	plan, err := cluster.PlanDrain(1)
	if expected := "1.2>3 1.1>2 1.0>3 1.3>3"; err != nil || formatMoves(plan) != expected ||
		plan.Groups[0].After != (GroupState{}) {
		t.Fatalf("the plan is %+v, %v; expected %s and an empty group", plan, err, expected)
	}
	for _, each := range l.status.Groups[1:] {
		each.Nodes[0].AvailableDiskBytes = 1.5 * partitionBytes
	}
	for id, expected := range map[uint64]string{
		0: "does not exist", 1: "1.1 kB of disk space", 2: "move 9 is bringing",
	} {
		if _, err := l.buildCluster().PlanDrain(id); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("draining group %d returned %v; expected %q", id, err, expected)
		}
	}
}

func TestReadPlan(t *testing.T) {
	plan := newLayout([]float64{5, 5}, nil).buildCluster().PlanBalance(1)
	encoded, _ := json.Marshal(plan)
	if decoded, err := ReadPlan(bytes.NewReader(encoded)); err != nil || !reflect.DeepEqual(decoded, plan) {
		t.Fatalf("the decoded plan is %+v, %v; expected %+v", decoded, err, plan)
	}
	plan.Moves = slices.Repeat(plan.Moves, 2)
	repeated, _ := json.Marshal(plan)
	for expected, input := range map[string]string{
		"--output": "PARTITION  FROM  TO", "format_version 3": `{"format_version": 3, "new": 1}`,
		"no id":                `{"format_version": 1}`,
		`"move"`:               `{"format_version": 2, "id": "a", "move": []}`,
		`no "moves"`:           `{"format_version": 2, "id": "a"}`,
		`"cutover"`:            strings.Replace(string(encoded), `"partition":`, `"cutover":"manual","partition":`, 1),
		"no creation_id":       strings.Replace(string(encoded), `"creation_id":1,`, "", 1),
		"needs a source_group": strings.Replace(string(encoded), `"source_group":1,`, "", 1),
		"twice":                string(repeated), "limit": strings.Repeat(" ", maxPlanBytes+1),
	} {
		if _, err := ReadPlan(strings.NewReader(input)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ReadPlan returned %v; expected %q", err, expected)
		}
	}
}

// BenchmarkPlanQuality reports the highest load as a multiple of its lower bound, and the cost of the plan.
func BenchmarkPlanQuality(b *testing.B) {
	for _, shape := range []struct {
		groupCount, partitionCount int
		exponent                   float64
	}{{8, 200, 0.5}, {8, 200, 1}, {80, 2000, 0.5}, {80, 2000, 1}, {333, 100_000, 0.5}} {
		b.Run(fmt.Sprint(shape), func(b *testing.B) {
			var before, after, moveCount, gigabytes float64
			random := rand.New(rand.NewPCG(1, 0))
			for b.Loop() {
				l := newSkewedLayout(random, shape.groupCount, shape.partitionCount, shape.exponent)
				plan := l.buildCluster().PlanBalance(1000)
				var total, highestBefore, highestAfter float64
				for _, each := range plan.Groups {
					total, highestBefore, highestAfter = total+each.Before.Load, max(highestBefore, each.Before.Load),
						max(highestAfter, each.After.Load)
				}
				bound := max(1e5, total/float64(shape.groupCount))
				before, after, moveCount =
					before+highestBefore/bound, after+highestAfter/bound, moveCount+float64(len(plan.Moves))
				for _, move := range plan.Moves {
					gigabytes += float64(move.LogicalBytes) / 1e9
				}
			}
			for unit, sum := range map[string]float64{
				"peak-before": before, "peak-after": after, "moves": moveCount, "GB": gigabytes,
			} {
				b.ReportMetric(sum/float64(b.N), unit)
			}
		})
	}
}

func TestVersion1PlanWithByteOrderMarkIsRead(t *testing.T) {
	const plan = `{"format_version": 1, "id": "a", ` +
		`"moves": [{"partition": "p", "source_group": 1, "destination_group": 2}]}`
	if _, err := ReadPlan(strings.NewReader("\uFEFF" + plan)); err != nil {
		t.Error(err)
	}
}

func TestDrainNamesWhyEachGroupIsNoDestination(t *testing.T) {
	l := newLayout([]float64{1}, nil, nil, nil, nil)
	l.status.Groups[2].Draining = true
	l.status.Groups[3].Nodes[0] = &bulkmoverpb.NodeStatus{Id: 11}
	l.status.Groups[4].LeaderNodeId = 0
	cluster := l.buildCluster()
	if err := cluster.ExcludeGroup(5); err != nil {
		t.Fatal(err)
	}
	const expected = `group 1 cannot be drained: no other group can take partition "1.0"; group 2 is draining ` +
		`(see 'bulkmover group undrain 2'); group 3 has node 11 down; group 4 has no leader; group 5 is excluded`
	if _, err := cluster.PlanDrain(1); err == nil || err.Error() != expected {
		t.Fatalf("the drain returned %v; expected %s", err, expected)
	}
}

func TestUnavailableGroupIsLeftOutOfPlans(t *testing.T) {
	l := newLayout([]float64{100, 100}, nil, []float64{0})
	l.status.Groups[3].LeaderNodeId, l.partitions[2].UnavailableReason = 0, "group 3 has no leader"
	if moves := formatMoves(l.buildCluster().PlanBalance(10)); moves != "1.0>2" {
		t.Errorf("the plan is %q; expected 1.0>2", moves)
	}
	if _, err := l.buildCluster().PlanDrain(3); err == nil || !strings.Contains(err.Error(), "has no leader") {
		t.Errorf("the drain of the unavailable group returned %v", err)
	}
}
