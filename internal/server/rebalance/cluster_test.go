package rebalance

import (
	"strings"
	"testing"
)

func TestPlanNotesADestinationWithoutCPUCapacity(t *testing.T) {
	for coreCount, expectsNote := range map[uint32]bool{2: true, 3: false} {
		l := newLayout([]float64{500, 500}, []float64{100})
		l.status.Groups[1].LeaderCoreCount, l.status.Groups[2].LeaderCoreCount = 1, coreCount
		l.usedCores = map[string]float64{"1.0": 1.5, "1.1": 1.5, "2.0": 0.4}
		cluster := l.buildCluster()
		notes := strings.Join(cluster.PlanBalance(1).Notes, " ")
		hasNote := strings.Contains(notes,
			"Group 2 may lack the CPU capacity") && strings.Contains(notes, "1.9 of its 2 cores")
		if hasNote != expectsNote || strings.Contains(notes, "Group 1 may lack") {
			t.Errorf("with %d cores in the destination, the notes are %q", coreCount, notes)
		}
	}
}
