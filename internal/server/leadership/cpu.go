package leadership

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/cputime"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	probeInterval = 10 * time.Millisecond
	// busyUtilization is the share of its cores at which a process alone explains why its goroutines wait.
	busyUtilization = 0.7
	// A message waits for a processor up to queueingFactor times in a process: in the goroutines of its sender
	// and receiver, and in those of their connection.
	queueingFactor = 4
	// A probe can outlast several samples, so the queueing delay decays at each instead of ending. Its peak
	// decays more slowly, by half in about 7 s.
	queueingDecay     = 0.8
	peakQueueingDecay = 0.99

	// stealInterval spans enough of the kernel's 10 ms ticks to resolve a share of 1%.
	stealInterval = 500 * time.Millisecond
	// fullStealDelay converts a share of stolen CPU time to a delay: each 1% adds about 1 ms to a leader's p99.
	fullStealDelay = 100 * time.Millisecond
	// minDemandedCores keeps the few ticks of an idle machine from making a large share.
	minDemandedCores = 0.5
)

// CPUProbe measures how long the process waits for a CPU. The zero value is ready to use.
type CPUProbe struct {
	mutex sync.Mutex
	// The probe's lateness is the sum of what the process's own work explains, and what was imposed on it.
	own, imposed weightedMean
	// previousImposed is the mean of imposed in the previous sample.
	previousImposed time.Duration
	stealDelay      time.Duration
	// queueing and peakQueueing are decaying maximums of own.
	queueing, peakQueueing time.Duration
}

// Run measures until ctx ends, except while its Activity is idle.
// It records no steal time while isStealTimeHidden, which may be nil, returns true.
func (p *CPUProbe) Run(ctx context.Context, isStealTimeHidden func() bool) error {
	stealAt := time.Now()
	stolen, demanded := readStealTime()
	for activity := notify.GetActivity(ctx); ctx.Err() == nil; {
		if activity.IsIdle() {
			p.recordStealTime(stealInterval, 0, 0)
			_ = notify.WaitForNextPoll(ctx, nil, probeInterval)
			continue
		}
		startedAt, startCPUTime := time.Now(), cputime.GetProcessTime()
		time.Sleep(probeInterval)
		// A timer's goroutine runs next on its processor. One that returns from the network or from a system call
		// joins the global run queue, which is where an overloaded process keeps its backlog; so does this yield.
		runtime.Gosched()
		elapsed, coreCount := time.Since(startedAt), min(runtime.NumCPU(), runtime.GOMAXPROCS(0))
		p.recordProbe(elapsed, (cputime.GetProcessTime()-startCPUTime)/time.Duration(coreCount))
		if interval := time.Since(stealAt); interval >= stealInterval {
			previousStolen, previousDemanded := stolen, demanded
			stolen, demanded = readStealTime()
			if isStealTimeHidden != nil && isStealTimeHidden() {
				previousStolen = stolen
			}
			p.recordStealTime(interval, stolen-previousStolen, demanded-previousDemanded)
			stealAt = time.Now()
		}
	}
	return ctx.Err()
}

// recordProbe records a sleep that took elapsed, during which the process used cpuTimePerCore.
func (p *CPUProbe) recordProbe(elapsed, cpuTimePerCore time.Duration) {
	lateness := max(0, elapsed-probeInterval)
	ownShare := min(1, float64(cpuTimePerCore)/float64(elapsed)/busyUtilization)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.own.add(time.Duration(float64(lateness) * ownShare))
	p.imposed.add(time.Duration(float64(lateness) * (1 - ownShare)))
}

func (p *CPUProbe) recordStealTime(interval time.Duration, stolenSeconds, demandedSeconds float64) {
	share := max(0, stolenSeconds) / max(demandedSeconds, minDemandedCores*interval.Seconds())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stealDelay = time.Duration(min(share, 1) * float64(fullStealDelay))
}

// TakeDelays sets the sample's StealTime and Scheduling from the probes since the previous call. A leader does more
// work than a follower, so the waiting that its own work causes is no sign of a slow machine. TakeDelays therefore
// leaves it out, and also subtracts it from the other durations, which a goroutine that had to wait has measured.
func (p *CPUProbe) TakeDelays(sample *Sample) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	own, imposed := p.own.take(), p.imposed.take()
	// A CPU quota stops the process once in 100 ms, so one sample can have two such pauses and the next none.
	imposed, p.previousImposed = max(imposed, p.previousImposed), imposed
	p.queueing = max(own, time.Duration(float64(p.queueing)*queueingDecay))
	p.peakQueueing = max(own, time.Duration(float64(p.peakQueueing)*peakQueueingDecay))
	for cause := LogSync; cause < LateFlush; cause++ {
		sample[cause] = max(0, sample[cause]-queueingFactor*p.queueing-imposed)
	}
	// Steal time also makes the timer late.
	sample[StealTime], sample[Scheduling] = p.stealDelay, max(0, imposed-p.stealDelay)
}

// GetPeakQueueing returns how long the process's goroutines have recently waited behind its own work.
func (p *CPUProbe) GetPeakQueueing() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.peakQueueing
}

// ComputeTimeoutFactor returns by how much a group extends its election timeout while its leader has peakQueueing.
// Go has no priorities, so an overloaded leader's heartbeats wait behind its requests, and an election would only
// pass the overload to a replica with a colder cache. The limit keeps an election within 2 s at the default timeout.
func ComputeTimeoutFactor(peakQueueing, electionTimeout time.Duration) int {
	const maxFactor = 3
	return min(1+int(2*queueingFactor*peakQueueing/electionTimeout), maxFactor)
}
