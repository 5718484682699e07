package node

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/move/pacing"
)

func TestLoadDividesCPUTimeByMeasuredTime(t *testing.T) {
	tracker := newLoadTracker()
	for range 3 {
		tracker.record("hot", pacing.ReadLatency, time.Millisecond, 1)
	}
	tracker.record("cold", pacing.WriteLatency, time.Millisecond, 1)
	tracker.endInterval(2*time.Second, 4*time.Second, map[string]time.Duration{"hot": time.Second, "cold": 3 * time.Second})
	total, partitions := tracker.getLoads()
	actual := [3]float64{total.UsedCores, partitions["hot"].UsedCores, partitions["cold"].UsedCores}
	if expected := [3]float64{2, 0.5, 1.5}; actual != expected {
		t.Errorf("the node and its two partitions use %v cores; expected %v", actual, expected)
	}
}
