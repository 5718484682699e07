package pacing

import (
	"context"
	"log/slog"
	"maps"
	"math"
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
	// deletionBytesPerSecond paces the removal of files, which moves no data.
	deletionBytesPerSecond = 512 << 20
)

// Signal is a kind of foreground request.
type Signal int

// The signals that the controller protects.
const (
	ReadLatency Signal = iota
	WriteLatency
	signalCount
)

func (s Signal) String() string { return [...]string{"read latency", "write latency"}[s] }

// Config configures a Budget.
type Config struct {
	// FixedBytesPerSecond replaces the controller if it is not 0. A fixed rate is steadier, but is
	// wrong whenever the hardware or the traffic differs from what it was chosen for. Use it to
	// measure the controller, or where latency does not matter. See journal/pacing.md.
	FixedBytesPerSecond uint64
	// WithoutCapacity leaves only the comparison with pauses, and WithoutPauses only the limit of each node's
	// disk. The first needs no measurement of queues but misses a disk's cap, and the second saves the time of
	// the pauses but misses any harm to the CPU. Use them only to measure either half. See journal/pacing.md.
	WithoutCapacity, WithoutPauses bool
	Logger                         *slog.Logger
}

// Budget paces all of a node's bulk work. It is safe for concurrent use.
type Budget struct {
	config                         Config
	writes, reads, sends, receives *resource
	disk                           *diskQueue
	syncBackoff                    syncBackoff
	// These have constant rates.
	deletion, compaction *bucket

	// latencyMutex guards clock and latencies. It is ordered after mutex.
	latencyMutex sync.Mutex
	clock        groupClock
	latencies    latencyHistory

	mutex sync.Mutex
	// controller is in use while no other member leads.
	controller groupController
	// diskCapacity limits writes. It stays unmeasured if config.WithoutCapacity is set.
	diskCapacity capacity
	// report is replaced, never modified.
	report *clusterpb.PacingReport
	peers  map[uint64]peerReport
	// tickStartedAt is the time of the latest step, and isPaused describes the tick that began then.
	tickStartedAt time.Time
	isPaused      bool
}

type peerReport struct {
	*clusterpb.PacingReport
	isLeader   bool
	receivedAt time.Time
}

// NewBudget returns a budget whose rates are constant until Run is called.
func NewBudget(config Config) *Budget {
	rate := float64(startBytesPerSecond)
	if config.FixedBytesPerSecond > 0 {
		rate = float64(config.FixedBytesPerSecond)
	}
	b := &Budget{
		config: config, disk: newDiskQueue(), controller: groupController{logger: config.Logger},
		deletion: newBucket(deletionBytesPerSecond), compaction: newBucket(compactionBytesPerSecond),
		report: &clusterpb.PacingReport{}, peers: map[uint64]peerReport{}, tickStartedAt: time.Now(),
	}
	b.controller.restart(0)
	b.writes = &resource{bucket: newBucket(rate)}
	b.reads = &resource{bucket: newBucket(rate)}
	b.sends = &resource{bucket: newBucket(rate)}
	b.receives = &resource{bucket: newBucket(rate)}
	for _, r := range []*resource{b.writes, b.sends, b.receives} {
		r.bucket.sharesAmongStreams = true
	}
	return b
}

func (b *Budget) listResources() []*resource {
	return []*resource{b.writes, b.sends, b.receives, b.reads}
}

// RecordRequest counts a foreground request of any size that began at startedAt and has just ended. isFailed is
// true if it timed out or was refused because of the load.
func (b *Budget) RecordRequest(signal Signal, startedAt time.Time, isFailed bool) {
	b.latencyMutex.Lock()
	defer b.latencyMutex.Unlock()
	if tick, elapsed := b.clock.getTick(startedAt); settleTime <= elapsed && elapsed < tickDuration-resumeTime {
		b.latencies.recordRequest(tick, signal, time.Since(startedAt), isFailed)
	}
}

// RunWrite runs one bulk write once few others are in progress.
func (b *Budget) RunWrite(ctx context.Context, write func() error) error {
	return b.disk.runWrite(ctx, write)
}

// GetReport returns what this node tells the other members.
func (b *Budget) GetReport() *clusterpb.PacingReport {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	report := proto.CloneOf(b.report)
	report.UnixNanoseconds = time.Now().UnixNano()
	return report
}

// ObservePeer takes another member's report, which may be nil.
func (b *Budget) ObservePeer(nodeID uint64, isLeader bool, report *clusterpb.PacingReport) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.peers[nodeID] = peerReport{report, isLeader, time.Now()}
	if isLeader && report != nil {
		b.latencyMutex.Lock()
		defer b.latencyMutex.Unlock()
		b.clock.observeLeader(time.Unix(0, report.UnixNanoseconds), time.Now())
	}
}

// GetLimit returns the device or the signal that limits this node's bulk work, or "".
func (b *Budget) GetLimit() string { return b.GetReport().Limit }

// GetRate returns the bytes per second that this node may stage now.
func (b *Budget) GetRate() float64 {
	return min(b.writes.bucket.getRate(), b.receives.bucket.getRate())
}

// Run adjusts the rates until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	for b.config.FixedBytesPerSecond == 0 && notify.Sleep(ctx, b.step(time.Now())) == nil {
	}
}

// step ends one tick and begins the next. It returns the time until that ends.
func (b *Budget) step(now time.Time) (remaining time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.latencyMutex.Lock()
	defer b.latencyMutex.Unlock()
	// After a small correction of the clock, a step can come just before its tick.
	tick, elapsed := b.clock.getTick(now.Add(tickDuration / 4))
	remaining = tickDuration + tickDuration/4 - elapsed

	report := &clusterpb.PacingReport{}
	for _, r := range b.listResources() {
		r.addTick(max(now.Sub(b.tickStartedAt), tickDuration/4), b.isPaused)
		report.UsedBytesPerSecond = max(report.UsedBytesPerSecond, r.usage)
	}
	if hasQueue := b.disk.takeHasQueue(); !b.isPaused && !b.config.WithoutCapacity {
		b.diskCapacity.addTick(b.writes.bucket.getRate(), b.writes.delivered, hasQueue)
	}
	b.decideForGroup(now, tick, report)
	b.tickStartedAt, b.report = now, report
	b.isPaused = pause{report.PauseStartTick, report.PauseTickCount}.containsTick(tick)

	b.writes.bucket.setGroupLimit(report.GroupBytesPerSecond)
	groupLimit := report.GroupBytesPerSecond
	if groupLimit == 0 {
		groupLimit = math.Inf(1)
	}
	diskLimit := b.diskCapacity.getLimit()
	if b.writes.isBoundBy(diskLimit) {
		report.Limit = "disk"
	}
	for _, r := range b.listResources() {
		limit := groupLimit
		if r == b.writes {
			limit = min(limit, diskLimit)
		}
		r.bucket.setRate(r.selectRate(limit))
		if b.isPaused {
			r.bucket.pauseUntil(now.Add(remaining + time.Millisecond))
		}
		if r.isBoundBy(groupLimit) {
			report.Limit = report.GroupSignal
		}
	}
	return remaining
}

// decideForGroup sets the group's limit and pause in report: the leader's, or else those of this node's controller.
func (b *Budget) decideForGroup(now time.Time, tick int64, report *clusterpb.PacingReport) {
	maps.DeleteFunc(b.peers, func(_ uint64, peer peerReport) bool { return now.Sub(peer.receivedAt) > reportLifetime })
	highestUsage := report.UsedBytesPerSecond
	for _, peer := range b.peers {
		highestUsage = max(highestUsage, peer.GetUsedBytesPerSecond())
		if peer.isLeader {
			report.GroupBytesPerSecond, report.GroupSignal = peer.GetGroupBytesPerSecond(), peer.GetGroupSignal()
			report.PauseStartTick, report.PauseTickCount = peer.GetPauseStartTick(), peer.GetPauseTickCount()
			// If this node leads next, it continues from the same limit.
			b.controller.restart(report.GroupBytesPerSecond)
			return
		}
	}
	b.clock = groupClock{}
	if b.config.WithoutPauses {
		return
	}
	b.controller.step(tick, highestUsage, &b.latencies)
	if limit, signal := b.controller.getLimit(); !math.IsInf(limit, 1) {
		report.GroupBytesPerSecond, report.GroupSignal = limit, signal.String()
	}
	report.PauseStartTick, report.PauseTickCount = b.controller.scheduled.startTick, b.controller.scheduled.tickCount
}
