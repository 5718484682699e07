package benchmark

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// activityTracker tells when the cluster's files change no faster than they did under the traffic alone.
type activityTracker struct {
	stop func()

	mutex sync.Mutex
	// changedBytes holds the change of measureStorageActivity in each second.
	changedBytes []int64
	// quietLimitBytes is the highest change of a quiet second.
	quietLimitBytes int64
}

// startActivityTracker starts to measure the baseline.
func startActivityTracker(ctx context.Context, e *environment) *activityTracker {
	t := &activityTracker{}
	var previous int64
	var hasPrevious bool
	t.stop = runPeriodically(ctx, time.Second, func(ctx context.Context) {
		current, err := e.measureStorageActivity(ctx)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if err == nil && hasPrevious {
			t.changedBytes = append(t.changedBytes, max(current-previous, previous-current))
		}
		previous, hasPrevious = current, err == nil
	})
	return t
}

// endBaseline sets the limit of a quiet second from the median second so far.
func (t *activityTracker) endBaseline() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.quietLimitBytes = settleBytesPerSecond
	if count := len(t.changedBytes); count > 0 {
		t.quietLimitBytes += 2 * slices.Sorted(slices.Values(t.changedBytes))[count/2]
	}
}

// discardSamples makes isQuiet consider only later seconds.
func (t *activityTracker) discardSamples() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.changedBytes = nil
}

// isQuiet reports whether the last settleSeconds were all quiet.
func (t *activityTracker) isQuiet() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count := len(t.changedBytes)
	return count >= settleSeconds && slices.Max(t.changedBytes[count-settleSeconds:]) <= t.quietLimitBytes
}

// startCleanupWatch returns a channel that receives RunResult.CleanupSeconds. Call it when the moves have ended.
func (r *run) startCleanupWatch(ctx context.Context, activity *activityTracker) <-chan Number {
	seconds := make(chan Number, 1)
	if r.CleanupTimeout == 0 {
		seconds <- Number(math.NaN())
		return seconds
	}
	go func() {
		start := time.Now()
		ctx, cancel := context.WithTimeout(ctx, r.CleanupTimeout)
		defer cancel()
		if r.waitUntilCleanedUp(ctx, activity) != nil {
			seconds <- Number(math.Inf(1))
			return
		}
		seconds <- Number(time.Since(start).Seconds())
	}()
	return seconds
}

// waitUntilCleanedUp waits until each source has released its copy, which follows the read-back, and then until
// deletions and compactions have stopped. It fails only if ctx ends.
func (r *run) waitUntilCleanedUp(ctx context.Context, activity *activityTracker) error {
	waitUntil := func(isSatisfied func() bool) error {
		for !isSatisfied() {
			if err := sleepUntil(ctx, time.Now().Add(moveSampleInterval)); err != nil {
				return err
			}
		}
		return nil
	}
	for _, result := range r.result.Moves {
		if err := waitUntil(func() bool {
			move, err := r.getMove(ctx, result.ID)
			return err == nil && !move.GetProgress().GetSourceRetained()
		}); err != nil {
			return err
		}
	}
	activity.discardSamples()
	return waitUntil(activity.isQuiet)
}
