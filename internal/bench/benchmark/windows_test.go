package benchmark

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestWindowsShowWhatTheMoveRatioHides(t *testing.T) {
	run, config := newTestRun(), newTestConfig()
	run.EndSecond, run.Moves[0].AcknowledgedSeconds = 400, 199.5
	setLatency(run, "group-2/read", 220, 400, 1500)
	setLatency(run, "group-2/read", 100, 101, 40_000)
	setLatency(run, "group-2/read", 228, 229, 6000)
	setLatency(run, "group-2/read", 300, 301, 7000)
	run.computeScore(&config, nil)
	l := run.Latencies[2]
	if l.MoveRatio != 1 || l.WorstSecond != 80 || l.WorstSecondRatio != 40 || l.WorstMinuteRatio != 7 {
		t.Errorf("the result is %+v; expected ratios of 1 for the move, 40 in second 80 and 7 in the worst minute", l)
	}
	expected := CutoverLatency{
		Partitions: "other", Operation: operationRead, P99Ms: 6, WorstSecondP99Ms: 6, SteadyP99Ms: 1.5, Ratio: 4,
	}
	if actual := run.Moves[0].CutoverLatencies[0]; actual != expected {
		t.Errorf("the cutover's latency is %+v; expected %+v", actual, expected)
	}
}

func TestGoodputIgnoresFailedRequests(t *testing.T) {
	run, report := newTestRun(), &Report{Config: newTestConfig()}
	setLatency(run, "group-2/read", 20, 220, 3000)
	for second, histogram := range run.Streams["group-2/read"].Latencies {
		if histogram.FailureCount = 20; second >= 20 {
			histogram.Counts[3000] = 50
		}
	}
	run.computeScore(&report.Config, nil)
	expected := GoodputResult{
		BaselineRate:  100,
		MoveRate:      50,
		RateRatio:     0.5,
		BaselineP99Ms: 1,
		MoveP99Ms:     3,
		P99Ratio:      3,
	}
	if actual := run.Latencies[2].Goodput; actual != expected {
		t.Errorf("the goodput is %+v; expected %+v", actual, expected)
	}
	report.addRun(run)
	if text := report.FormatText(); !strings.Contains(text, "successful requests") {
		t.Errorf("the text lacks the goodput:\n%s", text)
	}
}

func TestAReplicaCountsUnlessItWasTakenDown(t *testing.T) {
	for _, test := range []struct {
		isLive, expected bool
		downNodeIDs      []uint64
	}{
		{isLive: false, expected: false},
		{isLive: false, expected: true, downNodeIDs: []uint64{2}},
		{isLive: true, expected: false, downNodeIDs: []uint64{2}},
	} {
		progress := &bulkmoverpb.MoveProgress{SourceRetained: true, Replicas: []*bulkmoverpb.MoveProgress_Replica{
			{NodeId: 1, Live: true, Current: true}, {NodeId: 2, Live: test.isLive},
		}}
		if isReplicated(
			progress,
			func(id uint64) bool { return slices.Contains(test.downNodeIDs, id) },
		) != test.expected {
			t.Errorf("isReplicated differs from %+v", test)
		}
	}
}

func TestActivityIsQuietAtTheRateOfTheBaseline(t *testing.T) {
	activity := &activityTracker{changedBytes: []int64{5e6, 900e6, 4e6}}
	activity.endBaseline()
	activity.discardSamples()
	for index, changedBytes := range []int64{6e6, 6e6, 40e6, 6e6, 6e6, 6e6} {
		if activity.changedBytes = append(activity.changedBytes, changedBytes); activity.isQuiet() != (index == 5) {
			t.Errorf("isQuiet is %v after %v", activity.isQuiet(), activity.changedBytes)
		}
	}
}

func TestStealTimeIsAShareOfAllCPUTime(t *testing.T) {
	start := snapshot{machineCPU: procfs.CPUStat{User: 10, Idle: 10, Steal: 10}}
	end := snapshot{machineCPU: procfs.CPUStat{User: 14, Idle: 15, Steal: 11}}
	remoteStart, remoteEnd := start, end
	var node nodeSample
	node.recordUsage(&bulkmoverpb.ProcessUsage{MachineStealSeconds: 5, MachineSeconds: 100})
	remoteStart.nodes = map[uint64]nodeSample{4: node, 5: {}}
	node.recordUsage(&bulkmoverpb.ProcessUsage{MachineStealSeconds: 8, MachineSeconds: 110})
	remoteEnd.nodes = map[uint64]nodeSample{4: node, 5: {}}
	if percent := computeStealPercent(remoteStart, remoteEnd); percent != 30 {
		t.Errorf("the steal time with another machine is %v%%; expected 30%%", percent)
	}
	if percent := computeStealPercent(start, end); percent != 10 {
		t.Errorf("the steal time is %v%%; expected 10%%", percent)
	}
}
