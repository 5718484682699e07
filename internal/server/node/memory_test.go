package node

import "testing"

func TestPauseIsDueAboveTheThresholdOnceMemoryHasGrown(t *testing.T) {
	// The latest collection left the node above its threshold.
	rule := pauseRule{thresholdBytes: 869 << 20, lowestBytes: 900 << 20}
	for _, sample := range []struct {
		mebibytes  int64
		isPauseDue bool
	}{{900, false}, {910, false}, {920, true}, {500, false}, {869, false}, {870, true}} {
		if isPauseDue := rule.addSample(sample.mebibytes << 20); isPauseDue != sample.isPauseDue {
			t.Errorf("at %d MiB, isPauseDue is %t; expected %t", sample.mebibytes, isPauseDue, sample.isPauseDue)
		}
	}
}
