package pacing

import (
	"time"
)

const (
	minBytesPerSecond = 2 << 20
	// A rate stays within headroom of its recent peak usage, so that bursts are spread out whatever else limits
	// the work. That never takes it below startBytesPerSecond.
	headroom            = 1.3
	startBytesPerSecond = 128 << 20
	usageTimeConstant   = 500 * time.Millisecond
	peakTimeConstant    = 10 * time.Second
	// A limit counts as what sets the rate from bindingShare of it.
	bindingShare = 0.85
)

// resource paces one kind of bulk work on this node: disk writes, disk reads, sends or receives. Budget.mutex
// guards its fields.
type resource struct {
	name   string
	bucket *bucket
	// queue is nil except for disk writes. Only they have a name and a capacity.
	queue    *diskQueue
	capacity capacity
	// usage is a moving average of the bytes per second outside pauses.
	usage float64
	// peakUsage follows a rise of usage at once, and a fall slowly, so that a short stall does not lower the rate.
	peakUsage float64
}

// addTick measures the tick that has ended, which lasted elapsed.
func (r *resource) addTick(elapsed time.Duration, wasPaused bool) {
	delivered := float64(r.bucket.takeUsage()) / elapsed.Seconds()
	hasQueue := r.queue != nil && r.queue.takeHasQueue()
	if !wasPaused {
		r.usage += (delivered - r.usage) * tickDuration.Seconds() / usageTimeConstant.Seconds()
		r.peakUsage = max(r.usage, r.peakUsage*(1-tickDuration.Seconds()/peakTimeConstant.Seconds()))
		r.capacity.addTick(r.bucket.getRate(), delivered, hasQueue)
	}
}

// selectRate returns the rate for the next tick, given the group's limit.
func (r *resource) selectRate(groupLimit float64) float64 {
	return max(min(max(headroom*r.peakUsage, startBytesPerSecond), r.capacity.getLimit(), groupLimit), minBytesPerSecond)
}

func (r *resource) isBoundBy(limit float64) bool { return r.usage > bindingShare*limit }
