package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/move/transfer"
)

// The copy runs at 1,000 bytes per step for 5 s, and its window is full from then on.
func TestFullWindowIsBlamedOnlyForALossBesideARecentRate(t *testing.T) {
	for name, test := range map[string]struct {
		getStepBytes  func(blockedTime time.Duration) uint64
		expectedShare float64
	}{
		"a slightly slower receiver": {func(time.Duration) uint64 { return 900 }, 0},
		"a slow receiver":            {func(time.Duration) uint64 { return 700 }, 0.3},
		"a later cut by pacing": {func(blockedTime time.Duration) uint64 {
			return 1000 >> (blockedTime / unblockedRateLifetime)
		}, 0},
	} {
		var block windowBlock
		var copiedBytes uint64
		var share float64
		blockedAt := time.Unix(10, 0)
		now := blockedAt.Add(-5 * time.Second)
		for ; !block.isDraining() && share == 0; now = now.Add(transfer.StepInterval) {
			if copiedBytes += 1000; now.After(blockedAt) {
				copiedBytes += test.getStepBytes(now.Sub(blockedAt)) - 1000
			}
			share = block.recordState(now, copiedBytes, now.After(blockedAt))
		}
		if share < 0.9*test.expectedShare || share > 1.1*test.expectedShare {
			t.Errorf("%s: the lost share is %.2f; expected %.2f", name, share, test.expectedShare)
		}
		if block.recordState(now, copiedBytes, false); block.isDraining() {
			t.Errorf("%s: the drain continues although no receiver is behind", name)
		}
	}
}
