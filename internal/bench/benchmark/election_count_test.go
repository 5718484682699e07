package benchmark

import "testing"

func TestTermFromTheClockCountsAsOneElection(t *testing.T) {
	var sample nodeSample
	for _, term := range []uint64{0, 5, 7, 0, 1_800_000_000_000, 1_800_000_000_001} {
		sample.recordTerm(term)
	}
	if sample.electionCount != 4 {
		t.Errorf("electionCount is %d; expected 4", sample.electionCount)
	}
}
