package benchmark

import (
	"math"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

func TestReliefNeedsFiveServedSecondsInARow(t *testing.T) {
	timeline := workload.Timeline{}
	// Second 6 has no request.
	for second, failureCount := range map[int64]uint64{0: 50, 1: 0, 2: 0, 3: 0, 4: 0, 5: 2, 7: 1, 8: 0, 9: 0, 10: 0, 11: 0} {
		timeline[second] = &workload.Histogram{}
		for range 100 {
			timeline[second].Record(time.Millisecond)
		}
		timeline[second].FailureCount = failureCount
	}
	if seconds := findRelief(timeline, 0, 12); seconds != 7 {
		t.Errorf("the relief is after %v s, expected 7", seconds)
	}
	if seconds := findRelief(timeline, 0, 11); !math.IsNaN(float64(seconds)) {
		t.Errorf("the relief is after %v s, expected none", seconds)
	}
}

// The final scan of the other partitions passes only with the models that the second process has returned.
func TestReliefCommandChecksTheAnswersOfBothProcesses(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	stdout, _ := executeCommand(t, directory, "bench relief --json --tls --capacity 400 --size 1MB --other-size 1MB "+
		"--reads 100 --writes 50 --baseline 1s --after 1s --settle-timeout 1s")
	report := decodeReport[ReliefReport](t, stdout)
	if report.CheckFailure != "" || report.OfferedRate != 600 || report.MovedBytes == 0 || len(report.Neighbors) != 4 {
		t.Fatalf("the report is %+v; expected 600 requests/s, a move, four rows of neighbors and no check failure", report)
	}
	for _, row := range report.Neighbors {
		if !(row.BaselineP99Ms > 0) || len(row.P99MsBySecond) != len(report.ServedSharesBySecond) {
			t.Errorf("the neighbors' row is %+v; expected a baseline, and %d seconds", row, len(report.ServedSharesBySecond))
		}
	}
	expectEntries(t, directory)
}
