package pacing

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"runtime"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// A peer's report is ignored after reportLifetime.
	reportLifetime = time.Second
	// compactionBytesPerSecond spreads out the compactions of stores that are not behind. One can rewrite
	// hundreds of megabytes, which at the full rate raises latency as much as a move does.
	compactionBytesPerSecond = 12 << 20
	// The removal of files moves no data. It gets deletionFactor times the disk's limit, and at least minDeletionBytesPerSecond.
	deletionFactor, minDeletionBytesPerSecond = 2, 512 << 20
	// receiveHeadroom lets blocks arrive faster than the disk's limit, so that the disk never waits for one. The
	// windows of the downloads then hold the grants to its rate.
	receiveHeadroom = 1.1
	// A limit counts as what sets the rate from limitingShare of it.
	limitingShare = 0.85
	// logTicks is the interval of the debug log's line with all limits.
	logTicks = 5
	// During bulk work, Run wakes every heartbeatInterval. A delay of minProcessStall shows that the process has stalled.
	heartbeatInterval, minProcessStall = 5 * time.Millisecond, 4 * time.Millisecond
)

// Signal is a kind of foreground request.
type Signal int

// The signals that the guard protects.
const (
	ReadLatency Signal = iota
	WriteLatency
	signalCount
)

func (s Signal) String() string { return [...]string{"read latency", "write latency"}[s] }

// Config configures a Budget.
type Config struct {
	// FixedBytesPerSecond replaces all measured limits if it is not 0. A fixed rate is steadier, but is
	// wrong whenever the hardware or the traffic differs from what it was chosen for. Use it to
	// measure the pacing, or where latency does not matter. See journal/pacing.md.
	FixedBytesPerSecond uint64
	// Hints are the result of GetHints in an earlier process, or nil.
	Hints  Hints
	Logger *slog.Logger
}

// Budget paces all of a node's bulk work. It is safe for concurrent use.
type Budget struct {
	config                         Config
	writes, reads, sends, receives *device
	disk                           *diskQueue
	readStalls                     stallMeter
	sendDelays, receiveDelays      delayMeter
	cpuSlots                       *cpuSlots
	deletion, compaction           *bucket
	// computation has no rate. It only holds its waiters during a pause.
	computation *bucket
	timeScale   timeScale
	lag         lagTracker

	// latencyMutex guards the fields up to mutex. It is ordered after mutex.
	latencyMutex  sync.Mutex
	clock         groupClock
	input         guardInput
	measuredPause pause
	// nearestRoundTrip is the argument of SetClientRoundTrip.
	nearestRoundTrip time.Duration

	mutex sync.Mutex
	// guard is in use while no other member leads.
	guard *guard
	// report is replaced, never modified.
	report *clusterpb.PacingReport
	peers  map[uint64]peerReport
	// tick began at tickStartedAt. The current sample of the devices began at sampleStartedAt.
	tick                           int64
	tickStartedAt, sampleStartedAt time.Time
	// The queues of the devices are not measured before disturbedUntil.
	disturbedUntil time.Time
}

type peerReport struct {
	*clusterpb.PacingReport
	isLeader   bool
	receivedAt time.Time
}

// NewBudget returns a budget whose rates are constant until Run is called.
func NewBudget(config Config) *Budget {
	now, coreCount := time.Now(), min(runtime.NumCPU(), runtime.GOMAXPROCS(0))
	b := &Budget{
		config: config, cpuSlots: newCPUSlots(coreCount), computation: newBucket(math.Inf(1)),
		deletion: newBucket(minDeletionBytesPerSecond), compaction: newBucket(compactionBytesPerSecond),
		clock: newGroupClock(now), guard: newGuard(0), report: &clusterpb.PacingReport{}, peers: map[uint64]peerReport{},
		tick: math.MinInt32, tickStartedAt: now, sampleStartedAt: now,
	}
	b.disk = newDiskQueue(&b.timeScale)
	b.sendDelays.timeScale, b.receiveDelays.timeScale = &b.timeScale, &b.timeScale
	b.writes = newDevice("disk", b.disk, diskClass)
	b.writes.capacity.minStalledBytesPerSecond = minStalledWriteBytesPerSecond
	b.reads = newDevice("disk reads", &b.readStalls, diskClass)
	b.sends = newDevice("outgoing link", &b.sendDelays, linkClass)
	b.receives = newDevice("incoming link", &b.receiveDelays, linkClass)
	for _, d := range b.listDevices() {
		if limit, isValid := config.Hints.getRate(d.name); isValid {
			d.capacity.restoreLimit(limit)
		}
	}
	if limit, isValid := config.Hints.getRate(guardHintName); isValid {
		b.guard = newGuard(limit)
	}
	b.applyLimits()
	if config.FixedBytesPerSecond > 0 {
		for _, d := range b.listDevices() {
			d.bucket = newBucket(float64(config.FixedBytesPerSecond))
			d.bucket.blockBytes.Store(int64(selectBlockBytes(d.bucket.getRate(), math.Inf(1), diskClass.blockDuration)))
		}
	}
	return b
}

func (b *Budget) listDevices() []*device { return []*device{b.reads, b.sends, b.receives, b.writes} }

// GetReport returns what this node tells the other members.
func (b *Budget) GetReport() *clusterpb.PacingReport {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.latencyMutex.Lock()
	defer b.latencyMutex.Unlock()
	report := proto.CloneOf(b.report)
	report.UnixNanoseconds = int64(b.clock.getTime(time.Now()))
	return report
}

// ObservePeer takes another member's report, which may be nil.
func (b *Budget) ObservePeer(nodeID uint64, isLeader bool, report *clusterpb.PacingReport) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.peers[nodeID] = peerReport{report, isLeader, time.Now()}
	if isLeader && report != nil {
		b.latencyMutex.Lock()
		b.clock.observeLeader(time.Duration(report.UnixNanoseconds), time.Now())
		b.latencyMutex.Unlock()
		b.report = proto.CloneOf(b.report)
		copyGroupDecision(b.report, report)
	}
}

func copyGroupDecision(destination, source *clusterpb.PacingReport) {
	destination.GroupBytesPerSecond, destination.GroupSignal = source.GetGroupBytesPerSecond(), source.GetGroupSignal()
	destination.GroupDiskBytesPerSecond = source.GetGroupDiskBytesPerSecond()
	destination.PauseStartTick, destination.PauseTickCount = source.GetPauseStartTick(), source.GetPauseTickCount()
	destination.TimeScale = source.GetTimeScale()
}

// GetLimit returns the device or the signal that limits this node's bulk work, or "".
func (b *Budget) GetLimit() string { return b.GetReport().Limit }

// GetRate returns the bytes per second that this node may stage now.
func (b *Budget) GetRate() float64 {
	return min(b.writes.bucket.getRate(), b.receives.bucket.getRate())
}

// GetDiskRate returns the limit on bulk writes in bytes per second that follows from the disk's capacity alone.
func (b *Budget) GetDiskRate() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.writes.capacity.limit
}

// Run adjusts the rates until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	for dueAt := time.Now(); b.config.FixedBytesPerSecond == 0; {
		now := time.Now()
		remaining := b.step(now, now.Sub(dueAt) >= minProcessStall)
		wait := notify.WaitForWakeup
		if remaining > heartbeatInterval {
			// Without bulk work, a node that has no requests either may skip ticks.
			wait = notify.WaitForNextPoll
		}
		if dueAt = now.Add(remaining); wait(ctx, nil, time.Until(dueAt)) != nil {
			return
		}
	}
}

// step ends the sample and the tick, if they are due. It returns the time until the next step.
func (b *Budget) step(now time.Time, hasStalled bool) (remaining time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.latencyMutex.Lock()
	tick, elapsed := b.clock.getTick(now)
	b.latencyMutex.Unlock()
	remaining = tickDuration - elapsed
	if settledAt := now.Add(heartbeatInterval); hasStalled && settledAt.After(b.disturbedUntil) {
		b.disturbedUntil = settledAt
	}
	// A correction of the clock can repeat the end of a tick.
	isNewTick := tick != b.tick && tick != b.tick-1
	if sampled := now.Sub(b.sampleStartedAt); sampled > sampleDuration-heartbeatInterval/2 {
		for _, d := range b.listDevices() {
			d.measureSample(now, sampled, b.sampleStartedAt.Before(b.disturbedUntil))
		}
		b.sampleStartedAt = now
	} else if !isNewTick {
		return min(remaining, heartbeatInterval)
	}
	if isNewTick {
		b.endTick(now, tick)
	}
	b.applyLimits()
	isBusy := b.report.UsedBytesPerSecond > 0
	for _, d := range b.listDevices() {
		isBusy = isBusy || d.tickBytes > 0
	}
	if getPause(b.report).containsTick(tick) {
		b.pauseUntil(now.Add(remaining + time.Millisecond))
	}
	b.computation.takeUsage() // This forgets the turns of finished jobs.
	if isBusy {
		return min(remaining, heartbeatInterval)
	}
	return remaining
}

func getPause(report *clusterpb.PacingReport) pause {
	return pause{report.PauseStartTick, report.PauseTickCount}
}

func (b *Budget) isLink(d *device) bool { return d == b.sends || d == b.receives }

// getGroupLimit returns the guard's limit on d in bytes per second, or +Inf.
func (b *Budget) getGroupLimit(d *device) float64 {
	limit := b.report.GroupBytesPerSecond
	if !(limit > 0) {
		return math.Inf(1)
	}
	if !b.isLink(d) && b.report.GroupDiskBytesPerSecond > limit {
		limit = b.report.GroupDiskBytesPerSecond
	}
	return max(limit, minBytesPerSecond)
}

// applyLimits sets the rate and the block size of each bucket.
func (b *Budget) applyLimits() {
	b.timeScale.setFactor(b.report.TimeScale)
	for _, d := range b.listDevices() {
		limit, groupLimit, duration := d.capacity.limit, b.getGroupLimit(d), b.ScaleDuration(d.capacity.blockDuration)
		if b.isExemptFromGuard(d) {
			groupLimit = math.Inf(1)
		}
		switch d {
		case b.writes:
			duration = max(duration, time.Duration(soleWriteShare*float64(b.disk.getSoleWriteTime())))
		case b.receives:
			limit = min(limit, receiveHeadroom*b.writes.capacity.limit)
		}
		d.bucket.setBurst(b.ScaleDuration(d.capacity.burst))
		d.bucket.setRate(max(min(limit, groupLimit), minBytesPerSecond))
		d.bucket.blockBytes.Store(int64(selectBlockBytes(limit, groupLimit, duration)))
	}
	b.deletion.setRate(max(deletionFactor*b.writes.capacity.limit, minDeletionBytesPerSecond))
}

// endTick replaces the report.
func (b *Budget) endTick(now time.Time, tick int64) {
	report := &clusterpb.PacingReport{}
	seconds := max(b.sampleStartedAt.Sub(b.tickStartedAt), sampleDuration).Seconds()
	linkUsage, isGuarded := 0.0, false
	for _, d := range b.listDevices() {
		usage := d.tickBytes / seconds
		if b.isExemptFromGuard(d) {
			// The guard would take the excess as a rate that is harmless for every member.
			usage = min(usage, b.getGroupLimit(d))
		}
		if isGuarded = isGuarded || usage > limitingShare*b.getGroupLimit(d); b.isLink(d) {
			linkUsage = max(linkUsage, usage)
		}
		if report.UsedBytesPerSecond = max(report.UsedBytesPerSecond, usage); d.capacity.measured > 0 && usage > limitingShare*d.capacity.limit {
			report.Limit = d.name
		}
		d.tickBytes = 0
	}
	if report.LocalBytesPerSecond = report.UsedBytesPerSecond - linkUsage; isGuarded {
		report.Limit = b.report.GroupSignal
	}
	if getPause(b.report).containsTick(b.tick) {
		report.UsedBytesPerSecond, report.LocalBytesPerSecond = b.report.UsedBytesPerSecond, b.report.LocalBytesPerSecond
		report.Limit = b.report.Limit
	}
	b.decideForGroup(now, tick, report)
	b.tick, b.tickStartedAt, b.report = tick, b.sampleStartedAt, report
	if tick%logTicks == 0 && report.UsedBytesPerSecond > 0 {
		b.logLimits()
	}
}

func (b *Budget) logLimits() {
	b.config.Logger.Debug("pacing limits", "used_mb", int(b.report.UsedBytesPerSecond/1e6), "limit", b.report.Limit,
		"guard_mb", int(b.report.GroupBytesPerSecond/1e6), "write_mb", int(b.writes.capacity.limit/1e6),
		"read_mb", int(b.reads.capacity.limit/1e6), "send_mb", int(b.sends.capacity.limit/1e6),
		"receive_mb", int(b.receives.capacity.limit/1e6), "time_scale", math.Round(10*b.report.TimeScale)/10)
}

// addMember takes a report, which may be nil.
func (u *groupUsage) addMember(report *clusterpb.PacingReport) {
	u.usage = max(u.usage, report.GetUsedBytesPerSecond())
	u.linkUsage = max(u.linkUsage, report.GetUsedBytesPerSecond()-report.GetLocalBytesPerSecond())
}

// decideForGroup sets the group's limit and pause in report: the leader's, or else those of this node's guard.
func (b *Budget) decideForGroup(now time.Time, tick int64, report *clusterpb.PacingReport) {
	b.latencyMutex.Lock()
	input := b.input
	b.input = guardInput{}
	b.latencyMutex.Unlock()
	input.tick = tick
	input.addMember(report)
	maps.DeleteFunc(b.peers, func(_ uint64, peer peerReport) bool { return now.Sub(peer.receivedAt) > reportLifetime })
	var leader *peerReport
	for _, peer := range b.peers {
		if input.addMember(peer.PacingReport); peer.isLeader && (leader == nil || peer.receivedAt.After(leader.receivedAt)) {
			leader = &peer
		}
	}
	if leader != nil {
		copyGroupDecision(report, leader.PacingReport)
		b.guard.followLeader(report.GroupBytesPerSecond, input.groupUsage)
		return
	}
	measuredPause := b.guard.scheduled
	if b.guard.step(&input); measuredPause != (pause{}) && b.guard.scheduled != measuredPause {
		b.config.Logger.Debug("pacing comparison", "window_ticks", measuredPause.tickCount, "used_mb", int(b.guard.meanUsage/1e6),
			"read_limit_mb", int(b.guard.signals[ReadLatency].getLimit()/1e6), "write_limit_mb", int(b.guard.signals[WriteLatency].getLimit()/1e6))
	}
	if limit, signal := b.guard.getLimit(); !math.IsInf(limit, 1) {
		report.GroupBytesPerSecond, report.GroupDiskBytesPerSecond, report.GroupSignal = b.guard.linkLimit, limit, signal.String()
	}
	report.TimeScale = b.guard.selectTimeScale(b.report.TimeScale)
	report.PauseStartTick, report.PauseTickCount = b.guard.scheduled.startTick, b.guard.scheduled.tickCount
	b.latencyMutex.Lock()
	defer b.latencyMutex.Unlock()
	b.measuredPause = b.guard.scheduled
}
