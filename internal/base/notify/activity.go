package notify

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// IdlePollInterval is the period with which the periodic tasks of an idle Activity run, all at the same time.
const IdlePollInterval = time.Second

// Activity says whether a set of periodic tasks is idle. Waking a process costs more than most of their steps, so idle
// tasks share one wakeup per IdlePollInterval. The zero value is active. See journal/idle-nodes.md.
type Activity struct {
	// isMarked is whether MarkActive was called since the latest Observe. It is false while period is set.
	isMarked atomic.Bool
	// period is nil unless the tasks are idle.
	period atomic.Pointer[idlePeriod]

	mutex sync.Mutex
	// activeAt is the time of the latest Observe that found work.
	activeAt time.Time
}

type idlePeriod struct {
	startTime time.Time
	// ended is closed by MarkActive.
	ended chan struct{}
}

// IsIdle is false for a nil Activity.
func (a *Activity) IsIdle() bool { return a != nil && a.period.Load() != nil }

// MarkActive ends the idle period, and with it each WaitForNextPoll. It is cheap enough to call for every request.
func (a *Activity) MarkActive() {
	if a.isMarked.Load() {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isMarked.Store(true)
	if period := a.period.Swap(nil); period != nil {
		close(period.ended)
	}
}

// Observe starts an idle period if MarkActive has not been called for quietDuration before now. Call it periodically.
func (a *Activity) Observe(now time.Time, quietDuration time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isMarked.Swap(false) || a.activeAt.IsZero() {
		a.activeAt = now
	} else if now.Sub(a.activeAt) >= quietDuration && !a.IsIdle() {
		a.period.Store(&idlePeriod{startTime: now, ended: make(chan struct{})})
	}
}

type activityKey struct{}

// WithActivity returns a context under which WaitForNextPoll and RunPeriodically follow activity.
func WithActivity(ctx context.Context, activity *Activity) context.Context {
	return context.WithValue(ctx, activityKey{}, activity)
}

// GetActivity returns nil if ctx has none.
func GetActivity(ctx context.Context) *Activity {
	activity, _ := ctx.Value(activityKey{}).(*Activity)
	return activity
}

// WaitForNextPoll is WaitForWakeup, unless the Activity of ctx is idle. The timeout is then the shared wakeup nearest to
// interval, but no earlier than the next, and the end of the idle period also ends the wait.
func WaitForNextPoll(ctx context.Context, wakeup <-chan struct{}, interval time.Duration) error {
	var period *idlePeriod
	if activity := GetActivity(ctx); activity != nil {
		period = activity.period.Load()
	}
	if period == nil {
		return WaitForWakeup(ctx, wakeup, interval)
	}
	elapsed := time.Since(period.startTime)
	timer := time.NewTimer(max((elapsed+interval).Round(IdlePollInterval), elapsed.Truncate(IdlePollInterval)+IdlePollInterval) - elapsed)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wakeup:
	case <-ctx.Done():
	case <-period.ended:
		// A task that measures a rate needs its whole interval.
		return WaitForWakeup(ctx, wakeup, elapsed+interval-time.Since(period.startTime))
	}
	return ctx.Err()
}
