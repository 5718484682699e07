package benchmark

import (
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

func TestPhasesOmitTheirStartAndTheTransitions(t *testing.T) {
	var log phaseLog
	getTime := func(milliseconds int64) time.Time { return time.UnixMilli(1e6 + milliseconds) }
	log.beginPhase(phaseActive, getTime(0))
	log.endPhase(getTime(3000))
	log.beginPhase(phaseSuspended, getTime(3200))
	for milliseconds, expected := range map[int64]string{
		-1: "", 699: "", 700: phaseActive, 2999: phaseActive, 3000: "", 3899: "", 3900: phaseSuspended,
	} {
		if kind := log.getPhase(getTime(milliseconds)); kind != expected {
			t.Errorf("the phase at %d ms is %q; expected %q", milliseconds, kind, expected)
		}
	}
}

func TestPairedRatioDecidesOnlyUnderNoiseOrStealTime(t *testing.T) {
	addNoise := func(run *RunResult) { setLatency(run, "group-2/write", 0, 10, 1600) }
	for _, test := range []struct {
		expectedReason                       string
		moveMicroseconds, activeMicroseconds uint32
		change                               func(*RunResult)
	}{
		{"p99 ratio of destination writes", 3000, 1000, func(*RunResult) {}},
		{"", 1000, 3000, func(*RunResult) {}},
		{"", 3000, 1000, addNoise},
		{"", 3000, 1000, func(run *RunResult) { setLatency(run, "group-2/write", 0, 10, 600) }},
		{"", 3000, 1000, func(run *RunResult) { run.MoveStealPercent = 11 }},
		{"", 3000, 1000, func(run *RunResult) {
			run.Stalls = []*NodeStalls{{SecondsByUnixSecond: map[int64]float64{15: 1.1}}}
		}},
		{"paired ratio of destination writes in group 2 is 3.00", 1000, 3000, addNoise},
		// Without a request in an active phase there is no paired ratio.
		{"p99 ratio of destination writes", 3000, 0, addNoise},
	} {
		report, run, paired := &Report{Config: newTestConfig()}, newTestRun(), newTestRun()
		setLatency(run, "group-2/write", 20, 220, test.moveMicroseconds)
		test.change(run)
		paired.Phases, paired.Moves[0].Rate = []Phase{{}}, 10
		phases := map[string]*workload.Histogram{phaseSuspended: {Counts: map[uint32]uint64{1000: 100}}}
		if test.activeMicroseconds > 0 {
			phases[phaseActive] = &workload.Histogram{Counts: map[uint32]uint64{test.activeMicroseconds: 100}}
		}
		paired.Streams["group-2/write"].Phases = phases
		for _, result := range []*RunResult{run, paired} {
			result.computeScore(&report.Config, nil)
			report.addRun(result)
		}
		reasons := strings.Join(run.ZeroScoreReasons, "; ")
		if !strings.Contains(reasons, test.expectedReason) || (report.MedianScore == 90) != (test.expectedReason == "") {
			t.Errorf("score is %v because of %q; expected the reason %q", report.MedianScore, reasons, test.expectedReason)
		}
	}
}
