package fairshare

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Kind is a set of calls with a similar cost and latency.
type Kind int

// KindScan is every read of more than one key.
const (
	KindGet Kind = iota
	KindScan
	KindWrite
	kindCount
)

const (
	// An interval ends at a successful call after updateInterval, or else at any use after maxUpdateAge.
	updateInterval, maxUpdateAge = 20 * time.Millisecond, 200 * time.Millisecond
	// A partition stays light for activeDuration, and is forgotten after shareIdleTimeout without a call.
	activeDuration, shareIdleTimeout = time.Second, 10 * time.Minute
	maxWriteTimeAge                  = 5 * time.Second
	// These are the time constants of the averages.
	usageTimeConstant, costTimeConstant, slowTimeConstant = 100 * time.Millisecond, time.Second, 250 * time.Millisecond
)

// unitOverheads is the CPU time of a unit outside its store, which is not measured: decoding, Raft and the response.
var unitOverheads = [kindCount]time.Duration{8 * time.Microsecond, 20 * time.Microsecond, 20 * time.Microsecond}

// priorUnitCosts stands for the measured time of a unit until there is some.
var priorUnitCosts = [kindCount]time.Duration{5 * time.Microsecond, 200 * time.Microsecond, 20 * time.Microsecond}

// share is the state of one partition. A cost is a duration of work, and a usage is in seconds of work per second.
type share struct {
	scheduler *Scheduler
	name      string
	// isLight is written under mutex. It is true for activeDuration after lightAt.
	isLight atomic.Bool
	// followerPercent is exactFollowerPercent, rounded down.
	followerPercent atomic.Uint32

	// mutex guards the rest.
	mutex  sync.Mutex
	kinds  [kindCount]kindState
	flows  [flowCount]flow
	stores map[string]*storeUsage
	// startedCost and queuedBytes are sums over flows.
	startedCost time.Duration
	queuedBytes int
	// weight multiplies the window of a heavy partition.
	weight float64
	// credit is what the partition may start beyond its window, as of creditedAt. It grows by creditRate a second.
	credit                  time.Duration
	creditRate, normalUsage float64
	// equalUsage is what the partition would use for as many gets and writes as its neighbors make.
	equalUsage float64
	// Of this interval's arrivalCount calls, excessCount exceeded both the window and the credit.
	arrivalCount, excessCount int
	// excessFraction is their moving average. The partition isHeavy while that is over a half.
	excessFraction                               float64
	isHeavy                                      bool
	creditedAt, calledAt, interactiveAt, lightAt time.Time
	period                                       periodState

	// The partition has been busy for busyTime, less the time since in which it was not.
	busyTime             time.Duration
	exactFollowerPercent float64
	refusalCount         uint64
	lowPriorityUntil     time.Time
}

// storeUsage belongs to one range of a partition.
type storeUsage struct {
	hasNewWrites     bool
	writeTimeTakenAt time.Time
	untakenWorkTime  time.Duration
}

type kindState struct {
	// These count the current interval.
	finishedUnits, sampleCount, slowCount int
	workTime                              time.Duration
	// These are decaying sums of those counts. unitRate is in units per second.
	costUnits, costSeconds, samples, unitRate float64
	// normalRates is in units per second. periodUnits counts the current period.
	normalRates movingMedian
	periodUnits float64
	baseline    baseline
}

// getUnitCost returns the mean cost of a unit of kind.
func (s *share) getUnitCost(kind Kind) time.Duration {
	state := &s.kinds[kind]
	return unitOverheads[kind] + convertToDuration((state.costSeconds+priorUnitCosts[kind].Seconds())/(state.costUnits+1))
}

func convertToDuration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// recordInteractiveCall makes a partition light at its first call, which limits a neighbor that had the node to itself.
func (s *share) recordInteractiveCall(now time.Time) {
	if now.Sub(s.interactiveAt) > activeDuration {
		s.lightAt = now
		s.updateLightness(now, false)
	}
	s.interactiveAt = now
}

// updateLightness sets isLight. isLightNow tells whether the partition's usage is that of a light one.
func (s *share) updateLightness(now time.Time, isLightNow bool) {
	if isLightNow {
		s.lightAt = s.interactiveAt
	}
	switch isLight := now.Sub(s.lightAt) <= activeDuration; {
	case s.isLight.Swap(isLight) == isLight:
	case isLight:
		s.scheduler.lightCount.Add(1)
	default:
		s.scheduler.lightCount.Add(-1)
	}
}

func (s *share) recordSuccess(now time.Time, rangeName string, kind Kind, latency, workTime time.Duration) {
	state, usage := &s.kinds[kind], s.stores[rangeName]
	if usage == nil {
		usage = &storeUsage{}
		s.stores[rangeName] = usage
	}
	s.calledAt = now
	usage.untakenWorkTime += workTime + unitOverheads[kind]
	usage.hasNewWrites = usage.hasNewWrites || kind == KindWrite
	state.workTime += workTime
	state.sampleCount++
	if state.baseline.recordLatency(latency) {
		state.slowCount++
	}
}

// collectWriteTimes adds the time that the partition's stores have spent on writes. The caller must not hold mutex.
func (s *share) collectWriteTimes(now time.Time) {
	written := map[string]*storeUsage{}
	s.mutex.Lock()
	for rangeName, usage := range s.stores {
		if usage.hasNewWrites {
			written[rangeName], usage.hasNewWrites = usage, false
		}
	}
	s.mutex.Unlock()
	for rangeName, usage := range written {
		writeTime := s.scheduler.host.TakeWriteTime(rangeName)
		s.mutex.Lock()
		// After a long gap, the store's count can be from the time when this node was a follower.
		if now.Sub(usage.writeTimeTakenAt) <= maxWriteTimeAge {
			usage.untakenWorkTime += writeTime
			s.kinds[KindWrite].workTime += writeTime
		}
		usage.writeTimeTakenAt = now
		s.mutex.Unlock()
	}
}

// needsMeasurement reports whether the share has state that only further intervals end.
func (s *share) needsMeasurement() bool {
	return s.startedCost > 0 || s.isHeavy || s.isLight.Load() || s.exactFollowerPercent > 0
}

// computeDecay returns the weight that an average with timeConstant keeps after elapsed.
func computeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}

// endInterval adds an interval of length elapsed to the averages.
func (s *share) endInterval(now time.Time, elapsed time.Duration) observation {
	usageDecay, costDecay := computeDecay(elapsed, usageTimeConstant), computeDecay(elapsed, costTimeConstant)
	slowDecay := computeDecay(elapsed, slowTimeConstant)
	excessFraction := float64(s.excessCount) / float64(max(s.arrivalCount, 1))
	if s.arrivalCount == 0 && (s.queuedBytes > 0 || s.startedCost >= s.getWindow()) {
		excessFraction = 1
	}
	s.excessFraction = s.excessFraction*usageDecay + (1-usageDecay)*excessFraction
	s.arrivalCount, s.excessCount, s.isHeavy = 0, 0, s.excessFraction > 0.5
	result := observation{
		isInteractive: now.Sub(s.interactiveAt) <= activeDuration, isHeavy: s.isHeavy, isLimited: s.isLimited(),
		isDraining: s.isHeavy && s.startedCost > drainingFactor*s.getWindow(),
	}
	s.normalUsage = 0
	for kind := range kindCount {
		state := &s.kinds[kind]
		units := float64(state.finishedUnits)
		state.costUnits = state.costUnits*costDecay + units
		state.costSeconds = state.costSeconds*costDecay + state.workTime.Seconds()
		state.unitRate = state.unitRate*usageDecay + (1-usageDecay)*units/elapsed.Seconds()
		state.samples = state.samples*slowDecay + float64(state.sampleCount)
		result.newSlowSamples[kind] = float64(state.slowCount)
		result.newSampleCounts[kind], result.slowdowns[kind] = state.sampleCount, state.baseline.getSlowdown()
		state.periodUnits += units
		state.finishedUnits, state.sampleCount, state.slowCount, state.workTime = 0, 0, 0, 0

		result.usage += state.unitRate * s.getUnitCost(kind).Seconds()
		if kind != KindWrite {
			result.readUsage = result.usage
		}
		s.normalUsage += state.normalRates.median * s.getUnitCost(kind).Seconds()
		result.unitRates[kind], result.samples[kind] = state.unitRate, state.samples
		if p99 := state.baseline.unloaded.p99.median; p99 > 0 && (result.baselineSeconds == 0 || p99 < result.baselineSeconds) {
			result.baselineSeconds = p99
		}
	}
	return result
}
