package pacing

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/histogram"
	"github.com/porchester-graph/bulkmover/internal/notify"
)

const (
	controlInterval = 100 * time.Millisecond
	// A peer's report is ignored after reportLifetime.
	reportLifetime = time.Second
	// A group is busy while a member's usage is above this, and for settleDuration afterwards.
	busyBytesPerSecond = 3 * minBytesPerSecond
	settleDuration     = 250 * time.Millisecond
	// deletionBytesPerSecond paces the removal of files, which moves no data.
	deletionBytesPerSecond = 512 << 20
	// compactionBytesPerSecond spreads out the compactions of stores that are not behind. One can rewrite
	// hundreds of megabytes, which at the full rate raises latency as much as a move does.
	compactionBytesPerSecond = 12 << 20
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
	Logger              *slog.Logger
}

// Budget is the one limit on a node's bulk work. It is safe for concurrent use.
//
// A group's leader measures its requests' latency and sets the rate of every member: a request waits for the
// followers too, and a move waits for its slowest receiver.
type Budget struct {
	config    Config
	resources resources
	// These have constant rates.
	deletion, compaction *bucket

	latencyMutex sync.Mutex
	// latencies holds the current interval.
	latencies [signalCount]*histogram.Histogram

	mutex      sync.Mutex
	sensor     sensor
	controller controller
	// report is replaced, never modified.
	report *clusterpb.PacingReport
	peers  map[uint64]peerReport
	// idleDuration is the time since the group last used the rate, probes excepted.
	idleDuration time.Duration
	// groupBusyAt is when any member was last busy.
	groupBusyAt time.Time
}

type peerReport struct {
	*clusterpb.PacingReport
	isLeader   bool
	receivedAt time.Time
}

// NewBudget returns a budget whose rate is constant until Run is called.
func NewBudget(config Config) *Budget {
	rate := cmp.Or(float64(config.FixedBytesPerSecond), initialBytesPerSecond)
	b := &Budget{
		config: config, resources: newResources(),
		deletion: newBucket(deletionBytesPerSecond), compaction: newBucket(compactionBytesPerSecond),
		latencies: [signalCount]*histogram.Histogram{{}, {}}, controller: newController(initialBytesPerSecond),
		report: &clusterpb.PacingReport{BytesPerSecond: rate}, peers: map[uint64]peerReport{},
	}
	b.resources.setRate(rate)
	return b
}

// NewCompactionPacer returns the pacer for compactions. They belong to the baseline: the foreground causes
// them with or without a move, and its reads slow down if they are held back.
func (b *Budget) NewCompactionPacer() Pacer {
	return b.compaction.newStream(0, clusterpb.Priority_PRIORITY_MOVE)
}

// NewDeletionPacer returns the pacer for the removal of files.
func (b *Budget) NewDeletionPacer() Pacer {
	return b.deletion.newStream(0, clusterpb.Priority_PRIORITY_MOVE)
}

// RecordLatency counts a foreground request that this node served.
func (b *Budget) RecordLatency(signal Signal, latency time.Duration) {
	b.latencyMutex.Lock()
	defer b.latencyMutex.Unlock()
	b.latencies[signal].Record(latency)
}

// GetReport returns what this node tells the other members. The caller must not modify it.
func (b *Budget) GetReport() *clusterpb.PacingReport {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.report
}

// ObservePeer takes another member's report, which may be nil.
func (b *Budget) ObservePeer(nodeID uint64, isLeader bool, report *clusterpb.PacingReport) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.peers[nodeID] = peerReport{report, isLeader, time.Now()}
}

// GetLimit returns the signal that limits this node's bulk work, or "".
func (b *Budget) GetLimit() string { return b.GetReport().Limit }

// GetRate returns the rate in bytes per second.
func (b *Budget) GetRate() float64 { return b.GetReport().BytesPerSecond }

// Run adjusts the rate until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	if b.config.FixedBytesPerSecond > 0 {
		return
	}
	_ = notify.RunPeriodically(ctx, controlInterval, func() error {
		b.step(time.Now(), b.resources.takeUsage())
		return nil
	})
}

func (b *Budget) step(now time.Time, usedBytes int) {
	b.latencyMutex.Lock()
	intervals := b.latencies
	b.latencies = [signalCount]*histogram.Histogram{{}, {}}
	b.latencyMutex.Unlock()

	b.mutex.Lock()
	defer b.mutex.Unlock()
	usedBytesPerSecond := float64(usedBytes) / controlInterval.Seconds()
	report := &clusterpb.PacingReport{UsedBytesPerSecond: usedBytesPerSecond, Busy: usedBytesPerSecond > busyBytesPerSecond}
	highestUsage, isGroupBusy := report.UsedBytesPerSecond, report.Busy
	var leader *clusterpb.PacingReport
	maps.DeleteFunc(b.peers, func(_ uint64, peer peerReport) bool { return now.Sub(peer.receivedAt) > reportLifetime })
	for _, peer := range b.peers {
		highestUsage, isGroupBusy = max(highestUsage, peer.GetUsedBytesPerSecond()), isGroupBusy || peer.GetBusy()
		if peer.isLeader {
			leader = peer.PacingReport
		}
	}
	if isGroupBusy {
		b.groupBusyAt = now
	}
	measured := b.sensor.step(intervals, now.Sub(b.groupBusyAt) > settleDuration, b.controller.isRateCut())
	if leader.GetBytesPerSecond() > 0 {
		b.controller = newController(leader.BytesPerSecond)
		report.Limit, report.Probing = leader.Limit, leader.Probing
	} else {
		report.Limit, report.Probing = b.control(measured, highestUsage), b.sensor.isProbing()
	}
	report.BytesPerSecond, b.report = b.controller.getRate(), report
	rate := report.BytesPerSecond
	if report.Probing {
		rate = minBytesPerSecond
	}
	b.resources.setRate(rate)
}

// control advances the controller by one interval, and returns the limit.
func (b *Budget) control(measured reading, usedBytesPerSecond float64) (limit string) {
	switch {
	case b.sensor.isProbing():
		b.config.Logger.Debug("pacing probe")
		return "measuring baseline latency"
	case measured.hasProbeEnded:
		b.controller.resumeAfterProbe(measured)
		b.idleDuration = 0
	}
	// A short pause, such as a probe of the move's other group, leaves the rate as it is.
	if b.idleDuration += controlInterval; usedBytesPerSecond > min(busyBytesPerSecond, b.controller.getRate()/2) {
		b.idleDuration = 0
	}
	if b.idleDuration == 0 || b.idleDuration > probeTimeout {
		b.controller.step(usedBytesPerSecond, measured.excess)
	}
	if usedBytesPerSecond > busyBytesPerSecond {
		b.config.Logger.Debug("pacing", "rate_mb", int(b.controller.getRate()/1e6), "used_mb", int(usedBytesPerSecond/1e6),
			"excess_percent", int(100*measured.excess), "signal", measured.signal.String(), "ceiling_period", b.controller.ceiling.period,
			"baseline_read_ms", float32(b.sensor.monitors[ReadLatency].baselineMs), "baseline_write_ms", float32(b.sensor.monitors[WriteLatency].baselineMs))
	}
	if b.controller.isLimiting() {
		return measured.signal.String()
	}
	return ""
}
