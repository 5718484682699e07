package pacing

import (
	"math"
	"slices"
	"time"
)

const (
	// A device is saturated after this many consecutive ticks in which it had a queue. A stall with another
	// cause is shorter, or does not repeat.
	saturatedTickCount = 4
	// It must also deliver minPeakShare of the most that it has delivered in the latest peakTickCount.
	// That delays the reaction to a fall of the capacity, which must come within 2 s.
	minPeakShare, peakTickCount = 0.9, 15
	// The rate stays below a measured capacity for minHoldTime. Each measurement within sameCapacityFactor of
	// the previous one multiplies that time by holdFactor, up to maxHoldTime.
	minHoldTime, maxHoldTime       = time.Second, 32 * time.Second
	sameCapacityFactor, holdFactor = 1.15, 8
	// After the hold time the limit rises, slowly at first, and has doubled after doublingTime.
	doublingTime = 4 * time.Second
	// capacityShare is the part of a device's measured capacity that bulk work uses.
	capacityShare = 0.93
)

// capacity keeps bulk work just below what a disk can write, so that its queue stays short. A device
// that is saturated delivers exactly its capacity. This also finds a token bucket, such as a cloud disk's cap,
// which adds no latency until it is exceeded. It reads no clock.
type capacity struct {
	// delivered holds the bytes per second of the latest peakTickCount ticks, oldest first.
	delivered []float64
	// queuedTickCount counts the latest consecutive ticks in which the device had a queue.
	queuedTickCount int
	// bytesPerSecond was measured age ago. It is 0 if the device has not been saturated recently.
	bytesPerSecond float64
	age, holdTime  time.Duration
}

// getLimit returns bytes per second, or +Inf.
func (c *capacity) getLimit() float64 {
	if c.bytesPerSecond == 0 {
		return math.Inf(1)
	}
	elapsed := max(c.age-c.holdTime, 0).Seconds() / doublingTime.Seconds()
	return capacityShare * c.bytesPerSecond * math.Exp2(elapsed*elapsed)
}

// addTick takes the rates of one tick in bytes per second.
func (c *capacity) addTick(permitted, delivered float64, hasQueue bool) {
	if c.age += tickDuration; c.age > c.holdTime+2*doublingTime {
		c.bytesPerSecond = 0
	}
	c.delivered = append(c.delivered[max(len(c.delivered)+1-peakTickCount, 0):], delivered)
	if c.queuedTickCount++; !hasQueue {
		c.queuedTickCount = 0
	}
	if c.queuedTickCount < saturatedTickCount {
		return
	}
	var latest, peak float64
	for end := saturatedTickCount; end <= len(c.delivered); end++ {
		// The lower median ignores the burst with which a token bucket starts.
		latest = slices.Sorted(slices.Values(c.delivered[end-saturatedTickCount : end]))[(saturatedTickCount-1)/2]
		peak = max(peak, latest)
	}
	// A device that delivers all that is permitted, or much less than a moment ago, has a queue for another reason.
	if latest < 0.99*permitted && latest > minPeakShare*peak {
		c.queuedTickCount = 0
		c.recordCapacity(max(latest, minBytesPerSecond))
	}
}

func (c *capacity) recordCapacity(bytesPerSecond float64) {
	if bytesPerSecond < sameCapacityFactor*c.bytesPerSecond && c.bytesPerSecond < sameCapacityFactor*bytesPerSecond {
		c.holdTime = min(holdFactor*c.holdTime, maxHoldTime)
	} else {
		c.holdTime = minHoldTime
	}
	c.bytesPerSecond, c.age = bytesPerSecond, 0
}
