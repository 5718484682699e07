package pacing

import (
	"math"
	"time"
)

const (
	// sampleDuration is the interval at which each device is measured.
	sampleDuration = 25 * time.Millisecond
	// A device is saturated if it has had a backlog for backlogSampleCount samples. A token bucket, such as a cloud
	// disk's cap, shows no backlog. It is saturated if it has stalled in each of stalledSliceCount slices.
	backlogSampleCount, stalledSliceCount, samplesPerSlice = 3, 3, 4
	// A backlog must also have lasted for minBacklogBytes. A slow device has few blocks in a sample, and a wrong low limit costs most.
	minBacklogBytes = 10 << 20
	// Stalls must cover minExplainedShare of the time in which the permitted rate was not used.
	minExplainedShare = 0.7
	// A saturated device must also deliver minPeakShare of its most in the latest peakSampleCount. A stall with another
	// cause fails that test, and a real fall of the capacity passes it within 2 s.
	minPeakShare, peakSampleCount = 0.9, 56
	// A limit rises only while bulk work uses bindingShare of it, so it stays near the usage and spreads out bursts.
	bindingShare = 0.55
	// Without a measured capacity, the limit starts at initialBytesPerSecond and rises by searchGrowth per sample.
	initialBytesPerSecond, searchGrowth = 64 << 20, 1.2
	// A stall takes a search back to stalledSearchHeadroom times what the latest slice has delivered.
	stalledSearchHeadroom = 1.08
	// The limit stays below a measured capacity for minHoldTime. Each later measurement within sameCapacityFactor
	// multiplies that time by holdFactor.
	minHoldTime                    = time.Second
	sameCapacityFactor, holdFactor = 1.15, 4
	// After the hold time the limit rises, slowly at first, and has doubled after doublingTime.
	doublingTime = 1500 * time.Millisecond
	// Small reductions that follow each other within their hold times have not removed the queue. After
	// maxFutileReductionCount they are reverted, and for distrustTime only a large shortfall counts as saturation.
	maxFutileReductionCount, largeShortfallShare = 3, 0.75
	distrustTime                                 = 5 * time.Second
)

// deviceSample describes one sampleDuration of a device.
type deviceSample struct {
	elapsed   time.Duration
	byteCount float64
	// permitted is the bucket's rate in bytes per second, which the guard may hold below the device's limit.
	permitted float64
	// waitTime is the time in which work waited for the bucket.
	waitTime time.Duration
	// queueDelay is the time that the device needs for the bytes that it has not yet delivered.
	queueDelay time.Duration
	// hasBacklog is true if bytes waited for the device throughout. If isBacklogAmbiguous, they all had one receiver, which can be the
	// cause. Such a backlog keeps the limit from rising, and does not lower it.
	hasBacklog, isBacklogAmbiguous bool
	// stallTime is the duration of the longest operation that has stalled, or 0.
	stallTime time.Duration
}

// getUsedBytes counts waitTime in full, although late timers and late blocks lower what the bucket admits in it.
func (s deviceSample) getUsedBytes() float64 {
	return max(s.byteCount, s.permitted*s.waitTime.Seconds())
}

// capacity keeps the rate of one device just below what it can deliver, so that its queue stays short. A saturated
// device delivers exactly its capacity. It reads no clock.
type capacity struct {
	deviceClass

	// limit is in bytes per second.
	limit float64
	// samples holds the latest peakSampleCount, oldest first. freshSampleCount of them follow the latest reduction.
	samples          []deviceSample
	freshSampleCount int
	// measured is in bytes per second, and 0 during a search. The limit has been in use for age since the measurement.
	measured      float64
	age, holdTime time.Duration
	// limitBeforeReductions preceded the latest futileReductionCount+1 reductions.
	limitBeforeReductions float64
	futileReductionCount  int
	remainingDistrust     time.Duration
}

// restoreLimit continues from a limit of an earlier process. That is tested as a new measurement is.
func (c *capacity) restoreLimit(bytesPerSecond float64) {
	c.limit, c.limitBeforeReductions, c.measured, c.holdTime = bytesPerSecond, bytesPerSecond, bytesPerSecond/c.usedShare, minHoldTime
}

// addSample updates the limit, and reports whether it has measured the capacity.
func (c *capacity) addSample(sample deviceSample) (isMeasured bool) {
	c.samples = append(c.samples[max(len(c.samples)+1-peakSampleCount, 0):], sample)
	c.freshSampleCount++
	c.remainingDistrust = max(c.remainingDistrust-sample.elapsed, 0)
	highestShare := 1.0
	if c.remainingDistrust > 0 {
		highestShare = largeShortfallShare
	}
	if delivered := c.measureSaturation(); delivered > 0 && delivered < highestShare*c.limit {
		c.reduceLimit(max(delivered, minBytesPerSecond))
		return true
	}
	if c.measured == 0 && c.remainingDistrust == 0 && sample.stallTime > 0 && c.isShortfallFromStalls(samplesPerSlice) {
		// A search exceeds a token bucket by far, and its measurement takes several slices.
		if delivered := c.measureDelivery(len(c.samples)-1, samplesPerSlice); delivered > c.limit/3 && sample.byteCount > 0 {
			c.limit = min(c.limit, max(stalledSearchHeadroom*delivered, c.minStalledBytesPerSecond))
		}
	}
	isQueued := c.remainingDistrust == 0 && (sample.hasBacklog || c.hasStallIn(0) && c.limit >= c.minStalledBytesPerSecond)
	if !isQueued && sample.getUsedBytes() >= bindingShare*c.limit*sample.elapsed.Seconds() {
		c.raiseLimit(sample.elapsed)
	}
	return false
}

func (c *capacity) raiseLimit(elapsed time.Duration) {
	if c.measured == 0 {
		c.limit *= searchGrowth
		return
	}
	c.age += elapsed
	progress := max(c.age-c.holdTime, 0).Seconds() / doublingTime.Seconds()
	if c.limit = c.usedShare * c.measured * math.Exp2(progress*progress); progress >= 1 {
		c.measured = 0
	}
}

func (c *capacity) reduceLimit(delivered float64) {
	isHeld := c.measured > 0 && c.age < c.holdTime
	if c.futileReductionCount++; !isHeld || delivered < largeShortfallShare*c.limit {
		c.futileReductionCount, c.limitBeforeReductions = 0, c.limit
	}
	switch {
	case c.futileReductionCount >= maxFutileReductionCount:
		c.limit, c.measured, c.remainingDistrust = c.limitBeforeReductions, 0, distrustTime
		return
	case delivered == c.minStalledBytesPerSecond:
		// The floor is no measurement, so it confirms none.
		c.holdTime = minHoldTime
	case !isHeld && delivered < sameCapacityFactor*c.measured && c.measured < sameCapacityFactor*delivered:
		c.holdTime = min(holdFactor*c.holdTime, c.maxHoldTime)
	default:
		c.holdTime = minHoldTime
	}
	c.limit, c.measured, c.age, c.freshSampleCount = c.usedShare*delivered, delivered, 0, 0
}

// measureSaturation returns the bytes per second of a saturated device, or else 0.
func (c *capacity) measureSaturation() float64 {
	requiredCount := backlogSampleCount
	if c.measured > 0 && c.age < c.holdTime {
		// Below a measured capacity, a short backlog is more probably jitter.
		requiredCount *= 2
	}
	if delivered := c.measureNearPeak(backlogSampleCount, c.hasLastingBacklog(requiredCount)); delivered > 0 {
		return delivered
	}
	isThrottled := c.freshSampleCount > stalledSliceCount*samplesPerSlice
	for slice := 0; isThrottled && slice < stalledSliceCount; slice++ {
		isThrottled = c.hasStallIn(slice)
	}
	isThrottled = isThrottled && c.isShortfallFromStalls(stalledSliceCount*samplesPerSlice)
	if delivered := c.measureNearPeak(stalledSliceCount*samplesPerSlice, isThrottled); delivered > 0 {
		return max(delivered, c.minStalledBytesPerSecond)
	}
	return 0
}

// hasLastingBacklog reports whether a backlog has lasted for at least sampleCount, and for minBacklogBytes or half of the
// kept samples. The sample before it, which supplies the initial queue, must follow the latest reduction.
func (c *capacity) hasLastingBacklog(sampleCount int) bool {
	byteCount, requiredBytes := 0.0, float64(minBacklogBytes)
	if c.isMeasurementConfirmed() {
		requiredBytes = 0
	}
	for count := 1; count < c.freshSampleCount; count++ {
		sample := c.samples[len(c.samples)-count]
		if !sample.hasBacklog || sample.isBacklogAmbiguous {
			break
		}
		byteCount += sample.byteCount
		if count >= sampleCount && byteCount >= requiredBytes || count == peakSampleCount/2 {
			return true
		}
	}
	return false
}

// isMeasurementConfirmed reports whether the queue grows in each of the latest samples, at the measured capacity.
func (c *capacity) isMeasurementConfirmed() bool {
	last := len(c.samples) - 1
	for index := max(last-backlogSampleCount, 0); index < last; index++ {
		if c.samples[index+1].queueDelay <= c.samples[index].queueDelay {
			return false
		}
	}
	return c.limit > c.measured && math.Abs(c.measureDelivery(last, backlogSampleCount)-c.measured) < (1-c.usedShare)/2*c.measured
}

// isShortfallFromStalls reports whether the stalls of the latest sampleCount explain why they have delivered less than
// was permitted. Otherwise something else sets the rate, which then says nothing about the device.
func (c *capacity) isShortfallFromStalls(sampleCount int) bool {
	var stalledSeconds, unusedSeconds float64
	for _, sample := range c.samples[max(len(c.samples)-sampleCount, 0):] {
		stalledSeconds += sample.stallTime.Seconds()
		unusedSeconds += sample.elapsed.Seconds() - sample.byteCount/sample.permitted
	}
	return stalledSeconds >= minExplainedShare*unusedSeconds
}

// hasStallIn takes the index of a slice, which is 0 for the latest.
func (c *capacity) hasStallIn(slice int) bool {
	end := len(c.samples) - slice*samplesPerSlice
	for _, sample := range c.samples[max(end-samplesPerSlice, 0):end] {
		if sample.stallTime > 0 {
			return true
		}
	}
	return false
}

// measureNearPeak returns the delivered bytes per second of the latest sampleCount. It returns 0 unless isSaturated is
// true and the result is within minPeakShare of every earlier one.
func (c *capacity) measureNearPeak(sampleCount int, isSaturated bool) float64 {
	var latest, peak float64
	for end := sampleCount; isSaturated && end < len(c.samples); end++ {
		latest = c.measureDelivery(end, sampleCount)
		peak = max(peak, latest)
	}
	if latest < minPeakShare*peak {
		return 0
	}
	return latest
}

// measureDelivery returns the bytes per second that the device has delivered in up to sampleCount, through the index end.
func (c *capacity) measureDelivery(end, sampleCount int) float64 {
	byteCount, duration := 0.0, time.Duration(0)
	for _, sample := range c.samples[max(end-sampleCount+1, 0) : end+1] {
		byteCount, duration = byteCount+sample.byteCount, duration+sample.elapsed
	}
	queueGrowth := c.samples[end].queueDelay - c.samples[max(end-sampleCount, 0)].queueDelay
	// A queue that ends abruptly was a stall, and did not drain at the device's rate.
	return byteCount / (duration + max(queueGrowth, -duration/32)).Seconds()
}
