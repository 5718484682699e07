package fairshare

import (
	"math"
	"math/bits"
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
	// A partition is active for activeDuration after a call, and forgotten after shareIdleTimeout.
	activeDuration, shareIdleTimeout = time.Second, 10 * time.Minute
	maxWriteTimeAge                  = 5 * time.Second
	// These are the time constants of the averages.
	usageTimeConstant, costTimeConstant, slowTimeConstant = 100 * time.Millisecond, time.Second, 250 * time.Millisecond

	// A call is one unit, and a write one more for each unitBytes.
	unitBytes = 1 << 10
	// A write up to maxInteractiveBytes is not part of a load.
	maxInteractiveBytes = 4 << 10
	// A call is refused if it would wait for over targetDelay, which is also how late a lower limit takes effect. It may
	// wait up to maxDelay behind fewer than minQueueLength calls, so that a loader with few batches in flight is only slowed.
	targetDelay, maxDelay = 40 * time.Millisecond, 500 * time.Millisecond
	minQueueLength        = 20
	// maxReservation bounds how far ahead a flow has used its rate, because one slow call can inflate the estimated cost.
	maxReservation = 2 * maxDelay
	// burstDuration is the unused time that a flow keeps. It covers the imprecision of timers.
	burstDuration = 2 * time.Millisecond
	// maxWaitingBytes bounds a partition's delayed calls, other than the first of each flow. Each counts with its stack.
	maxWaitingBytes, stackBytes = 8 << 20, 8 << 10
	// flowCount covers the two kinds of reads, and writes by the power of 4 of their size.
	flowCount = int(KindWrite) + 16
)

// unitOverheads is the CPU time of a unit outside its store, which is not measured: decoding, Raft and the response.
var unitOverheads = [kindCount]time.Duration{5 * time.Microsecond, 10 * time.Microsecond, 10 * time.Microsecond}

// priorUnitCosts stands for the measured time of a unit until there is some.
var priorUnitCosts = [kindCount]time.Duration{5 * time.Microsecond, 200 * time.Microsecond, 20 * time.Microsecond}

// share is the state of one partition. A cost is in seconds of work, and a usage or a limit in such seconds per second.
type share struct {
	name                        string
	hasNewWrites, isInteractive atomic.Bool
	// The scheduler's updateMutex guards writeTimeTakenAt.
	writeTimeTakenAt time.Time

	// mutex guards the rest.
	mutex sync.Mutex
	kinds [kindCount]kindState
	flows [flowCount]flow
	// limit is 0 if there is none. It began at limitedAt. delayedAt is that time, or when it last delayed or refused a call.
	limit                                                   float64
	limitedAt, delayedAt, servedAt, calledAt, interactiveAt time.Time
	waitingBytes                                            int
	// unlimitedCount is the number of calls in progress that began without a limit. It was last over 0 at undrainedAt.
	unlimitedCount int
	undrainedAt    time.Time
	// backlogSum adds up the cost of the started calls that each of this interval's arrivalCount calls met.
	backlogSum   float64
	arrivalCount int
	// backlog is the mean of the latest interval with an arrival. It has been over minBacklog for backlogDuration.
	backlog         float64
	backlogDuration time.Duration
	// Of periodElapsed, the partition was delayed by a limit or had a severe backlog for periodOverload.
	periodElapsed, periodOverload time.Duration

	refusalCount    uint64
	untakenWorkTime time.Duration
}

type kindState struct {
	pendingUnits int
	// These count the current interval.
	finishedUnits, sampleCount, slowCount int
	workTime                              time.Duration
	// These are decaying sums of those counts. unitRate is in units per second.
	costUnits, costSeconds, samples, slowSamples, unitRate float64
	baseline                                               baseline
}

// flow is the calls of a partition with one kind and similar sizes. Flows share the limit equally, so a partition's
// writes do not wait behind its excess reads, nor its small writes behind its large ones.
type flow struct {
	// nextStartAt is when the flow's admitted calls will have used up its rate.
	nextStartAt time.Time
	rate, usage float64
	// admittedCost counts the current interval.
	admittedCost float64
}

// getUnitCost returns the mean cost of a unit of kind.
func (s *share) getUnitCost(kind Kind) float64 {
	return unitOverheads[kind].Seconds() + (s.kinds[kind].costSeconds+priorUnitCosts[kind].Seconds())/(s.kinds[kind].costUnits+1)
}

func (s *share) admitCall(now time.Time, kind Kind, requestBytes int, hasNeighbor bool) (_ Ticket, isAdmitted bool) {
	ticket, selected := Ticket{share: s, kind: kind, unitCount: 1}, &s.flows[kind]
	if kind == KindWrite {
		ticket.unitCount += requestBytes / unitBytes
		selected = &s.flows[min(int(KindWrite)+(bits.Len(uint(requestBytes))+1)/2, flowCount-1)]
	}
	if kind != KindWrite || requestBytes <= maxInteractiveBytes {
		s.interactiveAt = now
	}
	cost, backlog := float64(ticket.unitCount)*s.getUnitCost(kind), 0.0
	for index := range kindCount {
		backlog += float64(s.kinds[index].pendingUnits) * s.getUnitCost(index)
	}
	if s.calledAt = now; s.limit > 0 || hasNeighbor && backlog > maxBurstBacklog {
		delay := max(selected.nextStartAt.Sub(now), -burstDuration)
		if delay > 0 {
			s.delayedAt, ticket.Delay, ticket.waitingBytes = now, delay, requestBytes+stackBytes
			queueLength := delay.Seconds() * selected.rate / cost
			if delay > maxDelay || delay > targetDelay && queueLength >= minQueueLength ||
				queueLength > 1 && s.waitingBytes+ticket.waitingBytes > maxWaitingBytes {
				s.refusalCount++
				return Ticket{}, false
			}
		}
		selected.nextStartAt = now.Add(convertToDuration(min(delay.Seconds()+cost/selected.rate, maxReservation.Seconds())))
	}
	s.backlogSum += max(backlog-ticket.Delay.Seconds()*selected.rate, 0)
	if ticket.isUnlimited = s.limit == 0; ticket.isUnlimited {
		s.unlimitedCount++
	}
	s.arrivalCount++
	s.waitingBytes += ticket.waitingBytes
	s.kinds[kind].pendingUnits += ticket.unitCount
	selected.admittedCost += cost
	return ticket, true
}

func convertToDuration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func (s *share) finishCall(ticket Ticket) {
	if ticket.isUnlimited {
		s.unlimitedCount--
	}
	s.waitingBytes -= ticket.waitingBytes
	s.kinds[ticket.kind].pendingUnits -= ticket.unitCount
	s.kinds[ticket.kind].finishedUnits += ticket.unitCount
}

func (s *share) recordSuccess(now time.Time, kind Kind, latency, workTime time.Duration) {
	state := &s.kinds[kind]
	s.servedAt, s.calledAt = now, now
	state.workTime += workTime
	state.sampleCount++
	if state.baseline.recordLatency(latency) {
		state.slowCount++
	}
	if kind == KindWrite {
		s.hasNewWrites.Store(true)
	}
}

// computeDecay returns the weight that an average with timeConstant keeps after elapsed.
func computeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}

// endInterval adds an interval of length elapsed to the averages. The store has spent writeTime on its writes.
func (s *share) endInterval(now time.Time, elapsed, writeTime time.Duration) observation {
	usageDecay, costDecay := computeDecay(elapsed, usageTimeConstant), computeDecay(elapsed, costTimeConstant)
	slowDecay := computeDecay(elapsed, slowTimeConstant)
	s.kinds[KindWrite].workTime += writeTime
	result := observation{limit: s.limit, sinceDelay: now.Sub(s.delayedAt), isActive: now.Sub(s.servedAt) <= activeDuration}
	if s.unlimitedCount > 0 {
		s.undrainedAt = now
	}
	// The calls that arrived meanwhile have waited behind them, and take at most as long again.
	result.isDraining = s.limit > 0 && now.Sub(s.undrainedAt) <= 2*updateInterval+min(s.undrainedAt.Sub(s.limitedAt), maxDelay)
	for kind := range kindCount {
		state := &s.kinds[kind]
		units := float64(state.finishedUnits)
		state.costUnits = state.costUnits*costDecay + units
		state.costSeconds = state.costSeconds*costDecay + state.workTime.Seconds()
		state.unitRate = state.unitRate*usageDecay + (1-usageDecay)*units/elapsed.Seconds()
		state.samples = state.samples*slowDecay + float64(state.sampleCount)
		state.slowSamples = state.slowSamples*slowDecay + float64(state.slowCount)
		result.newSlowSamples[kind] = float64(state.slowCount)
		state.baseline.periodUnits += units
		s.untakenWorkTime += state.workTime + time.Duration(state.finishedUnits)*unitOverheads[kind]
		state.finishedUnits, state.sampleCount, state.slowCount, state.workTime = 0, 0, 0, 0

		result.usage += state.unitRate * s.getUnitCost(kind)
		result.normalUsage += state.baseline.unitRates.median * s.getUnitCost(kind)
		result.hasBaseline = result.hasBaseline || state.baseline.p99s.count > 0
		result.samples[kind], result.slowSamples[kind] = state.samples, state.slowSamples
	}
	for index := range s.flows {
		selected := &s.flows[index]
		selected.usage = selected.usage*usageDecay + (1-usageDecay)*selected.admittedCost/elapsed.Seconds()
		selected.admittedCost = 0
	}
	if s.arrivalCount > 0 {
		s.backlog = s.backlogSum / float64(s.arrivalCount)
	} else if s.kinds[KindGet].pendingUnits+s.kinds[KindScan].pendingUnits+s.kinds[KindWrite].pendingUnits == 0 {
		s.backlog = 0
	}
	// An interval is long if the process was stalled, and the burst after a stall is no overload.
	if s.backlogDuration += min(elapsed, 2*updateInterval); s.backlog < minBacklog && result.sinceDelay > elapsed {
		s.backlogDuration = 0
	}
	s.backlogSum, s.arrivalCount = 0, 0
	result.backlog, result.backlogDuration = s.backlog, s.backlogDuration
	return result
}

// setLimit gives each flow what the others leave of limit, and at least an equal part. If limit is 0, it divides
// burstLimit, which applies only to the calls over maxBurstBacklog.
func (s *share) setLimit(now time.Time, limit, burstLimit float64) {
	if s.limit == 0 && limit > 0 {
		s.limitedAt, s.delayedAt = now, now
	}
	if s.limit = limit; limit == 0 {
		limit = burstLimit
	}
	totalUsage, usedCount := 0.0, 0
	isUsed := func(candidate *flow) bool { return candidate.usage > limit/100 }
	for index := range s.flows {
		if totalUsage += s.flows[index].usage; isUsed(&s.flows[index]) {
			usedCount++
		}
	}
	for index := range s.flows {
		selected, sharingCount := &s.flows[index], usedCount
		if !isUsed(selected) {
			sharingCount++
		}
		selected.rate = max(limit-(totalUsage-selected.usage), limit/float64(sharingCount))
	}
}
