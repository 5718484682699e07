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
	bucket *bucket
	// delivered is the bytes per second of the latest tick.
	delivered float64
	// usage is a moving average of the bytes per second outside pauses.
	usage float64
	// peakUsage follows a rise of usage at once, and a fall slowly, so that a short stall does not lower the rate.
	peakUsage float64
}

// addTick measures the tick that has ended, which lasted elapsed.
func (r *resource) addTick(elapsed time.Duration, wasPaused bool) {
	r.delivered = float64(r.bucket.takeUsage()) / elapsed.Seconds()
	if !wasPaused {
		r.usage += (r.delivered - r.usage) * tickDuration.Seconds() / usageTimeConstant.Seconds()
		r.peakUsage = advancePeakUsage(r.peakUsage, r.usage)
	}
}

// advancePeakUsage returns the peak usage one tick later.
func advancePeakUsage(peakUsage, usage float64) float64 {
	return max(usage, peakUsage*(1-tickDuration.Seconds()/peakTimeConstant.Seconds()))
}

// selectRate returns the rate for the next tick, which is within limit.
func (r *resource) selectRate(limit float64) float64 {
	return max(min(max(headroom*r.peakUsage, startBytesPerSecond), limit), minBytesPerSecond)
}

func (r *resource) isBoundBy(limit float64) bool { return r.usage > bindingShare*limit }
