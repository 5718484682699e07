package pacing

import (
	"testing"
	"testing/synctest"
	"time"
)

// runScanModel returns the share of the time in which a scan works, and the share of its steps that yield. A step
// works for 50 µs. getYieldDuration takes the time since the start.
func runScanModel(t *testing.T, getYieldDuration func(elapsed time.Duration) time.Duration) (workShare, yieldingShare float64) {
	const stepDuration, scanDuration = 50 * time.Microsecond, time.Second
	synctest.Test(t, func(*testing.T) {
		var yielder Yielder
		var stepCount, yieldCount float64
		for startedAt := time.Now(); time.Since(startedAt) < scanDuration; stepCount++ {
			time.Sleep(stepDuration)
			yielder.runWithinShare(func() {
				yieldCount++
				time.Sleep(getYieldDuration(time.Since(startedAt)))
			})
		}
		workShare, yieldingShare = stepCount*stepDuration.Seconds()/scanDuration.Seconds(), yieldCount/stepCount
	})
	return workShare, yieldingShare
}

func TestScanKeepsHalfOfItsTimeOnASaturatedCore(t *testing.T) {
	t.Parallel()
	for _, yieldDuration := range []time.Duration{100 * time.Microsecond, 3 * time.Millisecond, 30 * time.Millisecond} {
		workShare, _ := runScanModel(t, func(time.Duration) time.Duration { return yieldDuration })
		if workShare < 0.45 || workShare > 0.53 {
			t.Errorf("with yields of %v, the scan works for %.3f of the time; expected about 0.5", yieldDuration, workShare)
		}
	}
}

// A request occupies the core for 1 ms of every 10 ms.
func TestScanYieldsAtEveryStepOnACoreThatIsNotSaturated(t *testing.T) {
	t.Parallel()
	_, yieldingShare := runScanModel(t, func(elapsed time.Duration) time.Duration {
		return max(time.Millisecond-elapsed%(10*time.Millisecond), 0)
	})
	if yieldingShare != 1 {
		t.Errorf("%.3f of the steps yield; expected all", yieldingShare)
	}
}
