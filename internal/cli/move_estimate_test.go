package cli

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestEstimateMove(t *testing.T) {
	const transferBytes = 1200e6
	measured := []*bulkmoverpb.Move{{UnlimitedCopyRate: 100e6}, {UnlimitedCopyRate: 300e6}, {}}
	for name, test := range map[string]struct {
		history                          []*bulkmoverpb.Move
		maxRate, changeCount             uint64
		writeRate                        float64
		expectedRate, expectedDurationMs uint64
	}{
		"no history":         {expectedRate: assumedMoveRate, expectedDurationMs: 15_000},
		"latest move":        {history: measured, writeRate: 4e6, expectedRate: 300e6, expectedDurationMs: 4000},
		"limit":              {history: measured, maxRate: 10e6, expectedRate: 10e6, expectedDurationMs: 120_000},
		"limit with writes":  {maxRate: 10e6, writeRate: 4e6, expectedRate: 10e6, expectedDurationMs: 200_000},
		"limit below writes": {maxRate: 10e6, writeRate: 11e6, expectedRate: 10e6},
		"few changes":        {changeCount: 100, expectedRate: assumedMoveRate, expectedDurationMs: 15_000},
		"many changes": {
			changeCount: 100 * assumedChangesPerSecond, expectedRate: 12e6, expectedDurationMs: 100_000,
		},
	} {
		estimate := estimateMove(&bulkmoverpb.Move{
			Options: &bulkmoverpb.MoveOptions{MaxRate: test.maxRate}, EstimatedTransferBytes: transferBytes,
			EstimatedChangeCount: test.changeCount, WrittenBytesPerSecond: test.writeRate,
		}, test.history)
		if estimate.rate != float64(test.expectedRate) ||
			estimate.getDurationMs(transferBytes) != test.expectedDurationMs {
			t.Errorf("%s: the estimate is %q; expected %d ms at %d bytes per second",
				name, estimate.formatDuration(transferBytes), test.expectedDurationMs, test.expectedRate)
		}
	}
}
