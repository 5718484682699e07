package benchmark

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

func newTestConfig() Config {
	return Config{
		ClusterConfig: ClusterConfig{Profile: profileNative, GroupIDs: ListGroupIDs(2), Seed: 1},
		Shape:         workload.ShapeBlobs, Size: 4e6, OtherSize: 1e5, MoveCount: 1, RunCount: 1,
		Baseline: 10 * time.Second, After: 10 * time.Second,
		OtherRates: Rates{Reads: 200, Writes: 50}, MovingRates: Rates{Reads: 200, Writes: 50},
	}
}

// setLatency gives a stream 100 requests of the given microseconds in each second of [start, end).
func setLatency(run *RunResult, name string, start, end int64, microseconds uint32) {
	if run.Streams[name] == nil {
		run.Streams[name] = &workload.StreamResult{Latencies: workload.Timeline{}}
	}
	for second := start; second < end; second++ {
		run.Streams[name].Latencies[second] = &workload.Histogram{Counts: map[uint32]uint64{microseconds: 100}}
	}
}

// newTestRun returns a move in the seconds [20, 220), where every request takes 1 ms.
func newTestRun() *RunResult {
	run := &RunResult{
		MoveStartSecond: 20, MoveEndSecond: 220, EndSecond: 230, Streams: map[string]*workload.StreamResult{},
		Moves: []*MoveResult{{
			SourceGroup: 1, DestinationGroup: 2, Rate: 90, LogicalBytes: 200, StoredBytes: 100,
			Samples: []MoveSample{{Seconds: 0.1}, {Seconds: 199, CopiedBytes: 2e9, LimitedBy: "node 7: log sync"}},
		}},
	}
	for _, name := range []string{
		"group-1/read", "group-1/write", "group-2/read", "group-2/write", "moving-1/read", "moving-1/write",
	} {
		setLatency(run, name, 0, 230, 1000)
	}
	return run
}

func TestScoreIsZeroOnlyWhenARuleIsBroken(t *testing.T) {
	for _, test := range []struct {
		expectedReason string
		change         func(*RunResult)
	}{
		{"", func(*RunResult) {}},
		{"", func(run *RunResult) { setLatency(run, "group-2/write", 20, 220, 2000) }},
		{"", func(run *RunResult) { setLatency(run, "group-2/write", 220, 230, 9000) }},
		{"destination writes in group 2 is 2.10", func(run *RunResult) {
			setLatency(run, "group-2/write", 20, 220, 2100)
		}},
		{"source reads in group 1 is 3.00", func(run *RunResult) { setLatency(run, "moving-1/read", 20, 30, 3000) }},
		{"over 1% of destination reads", func(run *RunResult) {
			run.Streams["group-2/read"].Latencies[50].FailureCount = 300
		}},
		{"over 1% of destination reads", func(run *RunResult) {
			run.Streams["group-2/read"].Latencies[15].FailureCount = 300
		}},
		{"write gap", func(run *RunResult) { run.Moves[0].WriteGapMs = 2001 }},
		{"a check failed", func(run *RunResult) { run.CheckFailure = "stale read" }},
	} {
		run, config := newTestRun(), newTestConfig()
		test.change(run)
		run.computeScore(&config, nil)
		expectedScore := 0.0
		if test.expectedReason == "" {
			expectedScore = 90
		}
		if reasons := strings.Join(run.ZeroScoreReasons, "; "); run.Score != expectedScore ||
			!strings.Contains(reasons, test.expectedReason) {
			t.Errorf("score is %v because of %q; expected %v because of %q",
				run.Score, reasons, expectedScore, test.expectedReason)
		}
	}
}

func TestOverloadedSourceIsScoredBySuccessfulRequests(t *testing.T) {
	for _, test := range []struct {
		stream, expectedReason                 string
		sourceLoad                             float64
		baselineSuccessCount, moveSuccessCount uint64
		moveMicroseconds                       uint32
	}{
		{"group-1/read", "", 1.2, 80, 60, 2000},
		{"group-1/read", "successful source reads in group 1 is 2.10", 1.2, 80, 60, 2100},
		{"group-1/read", "goodput ratio of source reads in group 1 is 0.25", 1.2, 80, 20, 1000},
		{"group-1/read", "all source reads", 1.2, 0, 0, 1000},
		{"group-1/read", "over 1% of source reads", 0.9, 100, 80, 1000},
		{"group-1/read", "over 1% of source reads", 0, 80, 80, 1000},
		{"group-2/read", "over 1% of destination reads", 1.2, 80, 80, 1000},
	} {
		run, config := newTestRun(), newTestConfig()
		config.SourceLoad = test.sourceLoad
		delete(run.Streams, "moving-1/read")
		for second, requests := range run.Streams[test.stream].Latencies {
			microseconds, successCount := test.moveMicroseconds, test.moveSuccessCount
			if second < run.MoveStartSecond {
				microseconds, successCount = 1000, test.baselineSuccessCount
			}
			requests.Counts, requests.FailureCount = map[uint32]uint64{microseconds: successCount}, 100-successCount
		}
		run.computeScore(&config, nil)
		reasons := strings.Join(run.ZeroScoreReasons, "; ")
		if (run.Score > 0) != (test.expectedReason == "") || !strings.Contains(reasons, test.expectedReason) {
			t.Errorf("%+v: score is %v because of %q", test, run.Score, reasons)
		}
	}
}

func TestRatiosUseTheirOwnPeriods(t *testing.T) {
	run, config := newTestRun(), newTestConfig()
	config.JumpFactor, config.JumpStart, config.JumpDuration = 3, 2*time.Second, time.Second
	setLatency(run, "group-2/read", 0, 10, 500)
	setLatency(run, "group-2/read", 220, 230, 1250)
	setLatency(run, "group-2/read", 22, 23, 1500)
	// With the jump's, 3 of 40 windows are slow, so the third slowest is the 95th percentile.
	setLatency(run, "group-2/read", 100, 101, 8000)
	setLatency(run, "group-2/read", 200, 201, 9000)
	run.Kill = &KillResult{RestartedAtSeconds: 79.5, CurrentAtSeconds: 80.5}
	run.computeScore(&config, &Roofline{StoredRate: 250})
	latency := run.Latencies[2]
	actual := [...]Number{
		latency.NoiseRatio, latency.MoveRatio, latency.WindowRatio, latency.AfterRatio, latency.JumpRatio,
		latency.RepairRatio,
	}
	if expected := [...]Number{2, 1.5, 1.5, 1.25, 1.5, 8}; actual != expected {
		t.Errorf("noise, move, window, after, jump and repair ratios are %v; expected %v", actual, expected)
	}
	if rate := run.Moves[0].RooflineRate; rate != 500 {
		t.Errorf("roofline is %v logical MB/s; expected 500", rate)
	}
}

func TestReportRendersWithFailedRequests(t *testing.T) {
	report := &Report{Config: newTestConfig()}
	for _, rate := range []float64{70, 90, 80} {
		run := newTestRun()
		run.Moves[0].Rate = rate
		if rate == 90 {
			run.Streams["group-2/read"].Latencies[50].FailureCount = 300
		}
		run.computeScore(&report.Config, nil)
		report.addRun(run)
	}
	if text := report.FormatText(); !strings.Contains(text,
		"median rate 80.0 MB/s; scores of the runs: 70.0, 0.0, 80.0\nscore 70.0 MB/s\n") {
		t.Errorf("the text lacks the medians:\n%s", text)
	}
	var decoded Report
	data, err := json.Marshal(report)
	if err := errors.Join(err, json.Unmarshal(data, &decoded)); err != nil {
		t.Fatal(err)
	}
	if latency := decoded.Runs[1].Latencies[2]; !math.IsInf(float64(latency.MoveRatio), 1) ||
		!math.IsNaN(float64(latency.JumpRatio)) {
		t.Errorf("decoded move and jump ratios are %v and %v; expected +Inf and no value",
			latency.MoveRatio, latency.JumpRatio)
	}
	image := report.RenderPlot(report.Runs[1])
	if bytes.Contains(image, []byte("NaN")) || bytes.Contains(image, []byte("Inf")) ||
		bytes.Count(image, []byte("<polyline")) != 5 {
		t.Errorf("expected 5 lines with finite coordinates:\n%s", image)
	}
	for decoder := xml.NewDecoder(bytes.NewReader(image)); err == nil; {
		_, err = decoder.Token()
	}
	if !errors.Is(err, io.EOF) {
		t.Errorf("the plot is not well-formed XML: %v", err)
	}
}

func TestRingHasTwoMovesOutOfAndIntoEachGroup(t *testing.T) {
	for groupCount := 2; groupCount <= 5; groupCount++ {
		config := Config{ClusterConfig: ClusterConfig{GroupIDs: ListGroupIDs(groupCount)}, MoveCount: 2 * groupCount}
		run := &RunResult{}
		for moveIndex := range 2 * groupCount {
			source, destination := config.getMoveGroups(moveIndex)
			if source == destination {
				t.Errorf("move %d goes from group %d to itself", moveIndex, source)
			}
			run.Moves = append(run.Moves, &MoveResult{SourceGroup: source, DestinationGroup: destination})
		}
		for _, group := range config.GroupIDs {
			if outgoing, incoming := run.listMovesOfGroup(group); len(outgoing) != 2 || len(incoming) != 2 {
				t.Errorf("group %d of %d has outgoing moves %v and incoming moves %v",
					group, groupCount, outgoing, incoming)
			}
		}
	}
}

func TestMovesShareNoGroupIfThereAreEnough(t *testing.T) {
	config := Config{ClusterConfig: ClusterConfig{GroupIDs: ListGroupIDs(16)}, MoveCount: 8}
	groups := map[uint64]bool{}
	for moveIndex := range config.MoveCount {
		source, destination := config.getMoveGroups(moveIndex)
		groups[source], groups[destination] = true, true
	}
	if len(groups) != 16 {
		t.Errorf("8 moves use groups %v; expected 16 distinct groups", groups)
	}
}

func TestIntervalsAreComparedWithTheFirst(t *testing.T) {
	const start = 1_800_000_000
	run := &RunResult{Streams: map[string]*workload.StreamResult{}}
	setLatency(run, "group-1/read", start, start+20, 1000)
	setLatency(run, "group-2/read", start, start+20, 1000)
	setLatency(run, "group-2/read", start+15, start+20, 3000)
	report := &TrafficReport{Streams: run.Streams, Config: TrafficConfig{
		ClusterConfig: ClusterConfig{GroupIDs: ListGroupIDs(2)}, StartSecond: start, Duration: 20 * time.Second,
	}}
	if err := report.compareIntervals([]Interval{{0, 10}, {10, 15}, {start + 15, start + 20}}); err != nil {
		t.Fatal(err)
	}
	unchanged, changed := report.Comparisons[0], report.Comparisons[1]
	if unchanged.Highest.Ratio != 1 || changed.Highest.Ratio != 3 || changed.Streams[2].Ratio != 1 ||
		changed.Streams[3].Ratio != 3 {
		t.Errorf("comparisons are %+v; expected ratio 3 only for group 2 in the last interval", report.Comparisons)
	}
	if err := report.compareIntervals([]Interval{{0, 10}, {10, 21}}); err == nil ||
		!strings.Contains(err.Error(), "10-21 is not within") {
		t.Errorf("an interval past the end gave %v", err)
	}
}

func TestValidateNamesTheInvalidSetting(t *testing.T) {
	for expectedText, change := range map[string]func(*Config){
		`profile "rapid"`: func(c *Config) { c.Profile = "rapid" },
		`shape "round"`:   func(c *Config) { c.Shape = "round" },
		"distinct":        func(c *Config) { c.GroupIDs = []uint64{1, 1} },
		"groups are []":   func(c *Config) { c.GroupIDs = nil },
		"baseline is 1.5": func(c *Config) { c.Baseline = 1500 * time.Millisecond },
		"NaN reads/s":     func(c *Config) { c.OtherRates.Reads = math.NaN() },
		"run count is 0":  func(c *Config) { c.RunCount = 0 },
		"jump must end":   func(c *Config) { c.JumpFactor, c.JumpDuration = 3, time.Minute },
		"local cluster":   func(c *Config) { c.Kill, c.Endpoints = KillSourceLeader, []string{"unused:1"} },
		"variant name":    func(c *Config) { c.Variants = []Variant{ParseVariant("../up=")} },
		"stall share":     func(c *Config) { c.StalledNodeCount, c.MaxStallShare = 1, 1 },
		"kill fraction":   func(c *Config) { c.Kill, c.KillFraction = KillSourceLeader, 2 },
	} {
		config := newTestConfig()
		change(&config)
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("Validate returned %v; expected an error with %q", err, expectedText)
		}
	}
}

func TestCounterSurvivesARestart(t *testing.T) {
	var c counter
	for _, value := range []float64{5, 9, 2, 4} {
		c.update(value)
	}
	if c.total != 13 {
		t.Errorf("total is %v; expected 13", c.total)
	}
}

func TestMergeTrafficChecksTheJointHistory(t *testing.T) {
	newShard := func(index int, operation history.Operation) *TrafficReport {
		run := &RunResult{Streams: map[string]*workload.StreamResult{}}
		setLatency(run, "group-1/read", 0, 10, uint32(1000*(index+1)))
		operation.Outcome, operation.CallTime, operation.ReturnTime =
			history.OutcomeOK, int64(10*index), int64(10*index+1)
		return &TrafficReport{
			Version: reportVersion, Config: TrafficConfig{
				ClusterConfig: ClusterConfig{GroupIDs: ListGroupIDs(1)}, ShardCount: 2, Duration: 10 * time.Second,
			}, ShardIndexes: []int{index},
			Streams: run.Streams,
			History: &history.History{Version: history.FormatVersion, Operations: []history.Operation{operation}},
		}
	}
	writer := newShard(0, history.Operation{Kind: history.KindPut, Value: "a"})
	merged, err := MergeTraffic([]*TrafficReport{
		writer, newShard(1, history.Operation{Kind: history.KindGet, Value: "a"}),
	}, MergeOptions{})
	if err != nil {
		t.Fatal(err)
	}
	if expected := (TrafficSummary{
		Name: "all/read", SuccessRate: 200, P50Ms: 1, P99Ms: 2, P999Ms: 2,
	}); merged.Summaries[0] != expected {
		t.Errorf("summary is %+v; expected %+v", merged.Summaries[0], expected)
	}
	for expectedText, reports := range map[string][]*TrafficReport{
		"--clock-skew":         {writer, newShard(1, history.Operation{Kind: history.KindGet})},
		"not linearizable":     {writer, newShard(1, history.Operation{Kind: history.KindGet})},
		"hold shards [0]":      {writer},
		"hold shards [0 0]":    {writer, writer},
		"not a traffic report": {writer, {Version: reportVersion}},
	} {
		if _, err := MergeTraffic(reports, MergeOptions{}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("MergeTraffic returned %v; expected an error with %q", err, expectedText)
		}
	}
}
