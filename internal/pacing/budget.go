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
	deletionBytesPerSecond = 1 << 30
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
// A group's leader counts its slow requests and sets the rate of every member: a request waits for the
// followers too, and a move waits for its slowest receiver.
type Budget struct {
	config              Config
	transfers, deletion *bucket

	latencyMutex sync.Mutex
	// latencies holds the current interval.
	latencies [signalCount]*histogram.Histogram

	mutex      sync.Mutex
	sensor     sensor
	controller controller
	// report is replaced, never modified.
	report *clusterpb.PacingReport
	peers  map[uint64]peerReport
	// signal was the latest source of pressure.
	signal Signal
	// groupBusyAt is when any member was last busy, and limitedAt when pressure last limited the rate.
	groupBusyAt, limitedAt time.Time
}

type peerReport struct {
	*clusterpb.PacingReport
	isLeader   bool
	receivedAt time.Time
}

// NewBudget returns a budget whose rate is constant until Run is called.
func NewBudget(config Config) *Budget {
	rate := cmp.Or(float64(config.FixedBytesPerSecond), initialBytesPerSecond)
	return &Budget{
		config: config, transfers: newBucket(rate), deletion: newBucket(deletionBytesPerSecond),
		latencies: [signalCount]*histogram.Histogram{{}, {}}, controller: newController(),
		report: &clusterpb.PacingReport{BytesPerSecond: rate}, peers: map[uint64]peerReport{},
	}
}

// NewPacer returns the pacer for one file, export or scan of the job with jobID.
func (b *Budget) NewPacer(jobID uint64, priority clusterpb.Priority) Pacer {
	if priority == clusterpb.Priority_PRIORITY_CUTOVER {
		return Unlimited{}
	}
	if priority == clusterpb.Priority_PRIORITY_MOVE_CHANGES {
		// As a job of their own, change batches alternate with the move's chunks.
		jobID, priority = ^jobID, clusterpb.Priority_PRIORITY_MOVE
	}
	return b.transfers.newStream(jobID, priority)
}

// NewCompactionPacer returns the pacer for the compactions of every store.
func (b *Budget) NewCompactionPacer() Pacer {
	return b.transfers.newStream(compactionJobID, clusterpb.Priority_PRIORITY_MOVE)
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

// WasLimitedWithin reports whether foreground latency has limited the rate in the last duration.
func (b *Budget) WasLimitedWithin(duration time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Since(b.limitedAt) < duration
}

// GetRate returns the rate in bytes per second.
func (b *Budget) GetRate() float64 { return b.GetReport().BytesPerSecond }

// Run adjusts the rate until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	if b.config.FixedBytesPerSecond > 0 {
		return
	}
	_ = notify.RunPeriodically(ctx, controlInterval, func() error {
		b.step(time.Now(), b.transfers.takeUsage())
		return nil
	})
}

func (b *Budget) step(now time.Time, used usage) {
	b.latencyMutex.Lock()
	intervals := b.latencies
	b.latencies = [signalCount]*histogram.Histogram{{}, {}}
	b.latencyMutex.Unlock()

	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Compactions belong to the baseline: the foreground causes them with or without a move.
	report := &clusterpb.PacingReport{
		UsedBytesPerSecond: float64(used.totalBytes) / controlInterval.Seconds(),
		Busy:               float64(used.totalBytes-used.compactionBytes)/controlInterval.Seconds() > busyBytesPerSecond,
	}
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
	measured := b.sensor.step(intervals, now.Sub(b.groupBusyAt) > settleDuration)
	if leader.GetBytesPerSecond() > 0 {
		b.controller.bytesPerSecond, report.Limit, report.Probing = leader.BytesPerSecond, leader.Limit, leader.Probing
	} else {
		report.Limit, report.Probing = b.control(measured, highestUsage), b.sensor.isProbing()
	}
	if report.Limit != "" && !report.Probing {
		b.limitedAt = now
	}
	report.BytesPerSecond, b.report = b.controller.bytesPerSecond, report
	if report.Probing {
		b.transfers.setRate(minBytesPerSecond)
	} else {
		b.transfers.setRate(report.BytesPerSecond)
	}
}

// control advances the controller by one interval, and returns the limit.
func (b *Budget) control(measured reading, usedBytesPerSecond float64) (limit string) {
	if b.sensor.isProbing() {
		b.config.Logger.Debug("pacing probe")
		return "measuring baseline latency"
	}
	if measured.hasNewBaseline {
		b.controller.forgetPressure()
	}
	if measured.pressureSeconds > 0 {
		b.signal = measured.signal
	}
	b.controller.step(usedBytesPerSecond, measured.pressureSeconds)
	if usedBytesPerSecond > busyBytesPerSecond {
		b.config.Logger.Debug("pacing", "rate_mb", int(b.controller.bytesPerSecond/1e6), "used_mb", int(usedBytesPerSecond/1e6),
			"debt_seconds", int(b.controller.debtSeconds), "signal", b.signal.String(),
			"slow_read_ms", float32(b.sensor.monitors[ReadLatency].slowMs), "slow_write_ms", float32(b.sensor.monitors[WriteLatency].slowMs))
	}
	if b.controller.isLimiting() {
		return b.signal.String()
	}
	return ""
}
