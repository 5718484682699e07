package notify

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPeriodicTaskSlowsWhileIdleAndResumesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, quietDuration = 100 * time.Millisecond, 2 * time.Second
		var activity Activity
		var stepCount atomic.Int64
		go func() {
			_ = RunPeriodically(WithActivity(t.Context(), &activity), interval, func() error {
				stepCount.Add(1)
				return nil
			})
		}()
		requireSteps := func(duration time.Duration, expectedCount int64) {
			t.Helper()
			time.Sleep(duration)
			synctest.Wait()
			if count := stepCount.Swap(0); count != expectedCount {
				t.Fatalf("the task ran %d times in %v; expected %d", count, duration, expectedCount)
			}
		}
		activity.Observe(time.Now(), quietDuration)
		requireSteps(quietDuration, 21)
		activity.Observe(time.Now(), quietDuration)
		requireSteps(5*time.Second+5*interval, 6)
		activity.MarkActive()
		requireSteps(0, 1)
		activity.Observe(time.Now(), quietDuration)
		requireSteps(time.Second, 10)
	})
}
