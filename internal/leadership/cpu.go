package leadership

import (
	"context"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	probeInterval = 10 * time.Millisecond
	// busyUtilization is the share of its cores at which a process alone explains why its goroutines wait.
	busyUtilization = 0.7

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
	// lateness is how late the probe's timer fired, and imposed the part that the process's own work does not explain.
	lateness, imposed weightedMean
	stealDelay        time.Duration
}

// Run measures until ctx ends.
func (p *CPUProbe) Run(ctx context.Context) error {
	stealAt := time.Now()
	stolen, demanded := readStealTime()
	for ctx.Err() == nil {
		startedAt, startCPUTime := time.Now(), getProcessCPUTime()
		time.Sleep(probeInterval)
		elapsed, coreCount := time.Since(startedAt), min(runtime.NumCPU(), runtime.GOMAXPROCS(0))
		p.recordProbe(elapsed, (getProcessCPUTime()-startCPUTime)/time.Duration(coreCount))
		if interval := time.Since(stealAt); interval >= stealInterval {
			previousStolen, previousDemanded := stolen, demanded
			stolen, demanded = readStealTime()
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
	p.lateness.add(lateness)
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
	// An operation waits for a CPU at least twice: to start and to end.
	waiting := 2 * p.lateness.take()
	for cause := LogSync; cause < LateFlush; cause++ {
		sample[cause] = max(0, sample[cause]-waiting)
	}
	// Steal time also makes the timer late.
	sample[StealTime], sample[Scheduling] = p.stealDelay, max(0, p.imposed.take()-p.stealDelay)
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	// Getrusage fails only for an invalid argument.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
