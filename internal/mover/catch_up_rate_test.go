package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestCatchUpHasMinimumRateOnlyWhenPacingIsTooSlow(t *testing.T) {
	const step, backlog, writesPerStep = 100 * time.Millisecond, 10_000, 100
	for pacedPerStep, isMinimumExpected := range map[uint64]bool{0: true, 90: true, 120: true, 160: false} {
		var origin catchUpOrigin
		sourceIndex, changesThrough, stepCount, hasUsedMinimum := uint64(backlog), uint64(0), 0, false
		for now := time.Unix(1e9, 0); changesThrough < sourceIndex && stepCount < 1000; now = now.Add(step) {
			advance := pacedPerStep
			if origin.selectPriority(now, sourceIndex, changesThrough) == clusterpb.Priority_PRIORITY_CATCH_UP {
				advance, hasUsedMinimum = 3*writesPerStep, true
			}
			sourceIndex, changesThrough, stepCount = sourceIndex+writesPerStep, changesThrough+advance, stepCount+1
		}
		// A gain of half the write rate takes 200 steps, and the grace period adds up to 60.
		if hasUsedMinimum != isMinimumExpected || stepCount > 265 || isMinimumExpected && stepCount < 195 {
			t.Errorf("at %d entries per paced step, the catch-up took %d steps; minimum rate used: %t", pacedPerStep, stepCount, hasUsedMinimum)
		}
	}
}

func TestLagIncludesTheWritesThatABatchLeftOut(t *testing.T) {
	source := &clusterpb.StoreState{AppliedIndex: 2100, Summary: &clusterpb.Summary{Version: 1050}}
	for changesThrough, expected := range map[uint64]uint64{2000: 50, 1000: 550} {
		destination := &clusterpb.StoreState{
			Summary: &clusterpb.Summary{Version: 1000}, Move: &clusterpb.Checkpoint{ChangesThrough: changesThrough, MaxExportIndex: 2000},
		}
		if actual := estimateLagWrites(source, destination, 0.5); actual != expected {
			t.Errorf("the lag at changes_through %d is %d writes; expected %d", changesThrough, actual, expected)
		}
	}
}
