package benchmark

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

func TestNeighborsAreComparedFromTheStartOfTheInterval(t *testing.T) {
	run := &RunResult{Streams: map[string]*workload.StreamResult{}}
	setLatency(run, "neighbors/read", 0, 10, 1000)
	setLatency(run, "neighbors/read", 10, 12, 9000) // The overload is still in the other group.
	setLatency(run, "neighbors/read", 12, 212, 2000)
	run.Streams["neighbors/read"].Latencies[12].FailureCount = 5
	report := OverloadReport{
		Config: OverloadConfig{Baseline: 5 * time.Second}, StartSecond: 12, EndSecond: 212, Streams: run.Streams,
	}
	report.compareNeighbors(10)
	if n := report.Neighbors[0]; n.Ratio != 2 || n.FailureCount != 5 || !math.IsInf(float64(n.WorstSecondRatio), 1) {
		t.Errorf("the result is %+v; expected ratio 2, 5 failures and an infinite worst second", n)
	}
	if text := report.FormatText(); !strings.HasSuffix(text, "neighbors' ratio 2.00, 5 failed\n") {
		t.Errorf("the report does not end with its summary:\n%s", text)
	}
}

func TestOverloadCommandChecksEveryAnswer(t *testing.T) {
	for _, arguments := range []string{"--kind graph --capacity 100 --cutover", "--kind import --factor 2 --tls"} {
		t.Run(arguments, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			stdout, _ := executeCommand(t, directory,
				"bench overload --json --size 1MB --reads 100 --writes 20 --baseline 1s --duration 3s "+arguments)
			report := decodeReport[OverloadReport](t, stdout)
			if report.CheckFailure != "" || report.Overloaded.Goodput <= 0 || len(report.Neighbors) != 2 ||
				report.Neighbors[0].RequestCount == 0 {
				t.Errorf("the overload is %+v, the neighbors are %+v and the check failure is %q",
					report.Overloaded, report.Neighbors, report.CheckFailure)
			}
			expectEntries(t, directory)
		})
	}
}
