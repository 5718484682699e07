package pacing

import (
	"context"
	"log/slog"
	"math"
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
	// A node is busy above this usage, and for settleDuration afterwards.
	busyBytesPerSecond = 3 * minBytesPerSecond
	settleDuration     = 200 * time.Millisecond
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
// The node that serves a group's requests counts the slow ones, and every member lowers its rate in
// proportion, because a request waits for the followers too.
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
	// peerPressureSeconds has been reported by peers since the last step.
	peerPressureSeconds float64
	// signal was the latest source of pressure, here or at a peer. limit is GetLimit's result.
	signal, limit string
	// busyAt and groupBusyAt are when this node, and any member, was last busy.
	busyAt, groupBusyAt time.Time
}

type peerReport struct {
	*clusterpb.PacingReport
	receivedAt time.Time
}

// NewBudget returns a budget whose rate is constant until Run is called.
func NewBudget(config Config) *Budget {
	b := &Budget{
		config: config, transfers: newBucket(initialBytesPerSecond), deletion: newBucket(deletionBytesPerSecond),
		latencies: [signalCount]*histogram.Histogram{{}, {}}, controller: newController(),
		report: &clusterpb.PacingReport{}, peers: map[uint64]peerReport{},
	}
	if config.FixedBytesPerSecond > 0 {
		b.transfers.setRate(float64(config.FixedBytesPerSecond))
	}
	return b
}

// NewPacer returns the pacer for one file, export or scan of the job with jobID.
func (b *Budget) NewPacer(jobID uint64, priority clusterpb.Priority) Pacer {
	if priority == clusterpb.Priority_PRIORITY_CUTOVER {
		return Unlimited{}
	}
	return b.transfers.newStream(jobID, priority)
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

// ObservePeer takes another member's report, which may be nil or older than the previous one.
func (b *Budget) ObservePeer(nodeID uint64, report *clusterpb.PacingReport) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous, now := b.peers[nodeID], time.Now()
	if now.Sub(previous.receivedAt) < reportLifetime {
		increase := report.GetPressureSeconds() - previous.GetPressureSeconds()
		if increase < 0 {
			return
		}
		if increase > 0 {
			b.peerPressureSeconds, b.signal = b.peerPressureSeconds+increase, report.Signal
		}
	}
	b.peers[nodeID] = peerReport{report, now}
}

// GetLimit returns the signal that limits this node's bulk work, or "".
func (b *Budget) GetLimit() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.limit
}

// GetRate returns the controller's rate in bytes per second.
func (b *Budget) GetRate() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.controller.bytesPerSecond
}

// Run adjusts the rate until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	if b.config.FixedBytesPerSecond > 0 {
		return
	}
	_ = notify.RunPeriodically(ctx, controlInterval, func() error {
		b.step(time.Now())
		return nil
	})
}

func (b *Budget) step(now time.Time) {
	b.latencyMutex.Lock()
	intervals := b.latencies
	b.latencies = [signalCount]*histogram.Histogram{{}, {}}
	b.latencyMutex.Unlock()
	usedBytesPerSecond := float64(b.transfers.takeUsage()) / controlInterval.Seconds()

	b.mutex.Lock()
	defer b.mutex.Unlock()
	if usedBytesPerSecond > busyBytesPerSecond {
		b.busyAt, b.groupBusyAt = now, now
	}
	isGroupProbing := false
	for nodeID, peer := range b.peers {
		if now.Sub(peer.receivedAt) > reportLifetime {
			delete(b.peers, nodeID)
		} else if isGroupProbing = isGroupProbing || peer.GetProbing(); peer.GetBusy() {
			b.groupBusyAt = now
		}
	}
	pressureSeconds, signal := b.sensor.step(intervals, now.Sub(b.groupBusyAt) >= controlInterval)
	if pressureSeconds > 0 {
		b.signal = signal.String()
	}
	b.report = &clusterpb.PacingReport{
		PressureSeconds: b.report.PressureSeconds + pressureSeconds, Signal: b.signal,
		Probing: b.sensor.isProbing(), Busy: now.Sub(b.busyAt) < settleDuration,
	}
	pressureSeconds, b.peerPressureSeconds = pressureSeconds+b.peerPressureSeconds, 0
	if isGroupProbing || b.report.Probing {
		b.transfers.setRate(minBytesPerSecond)
		b.limit = "measuring baseline latency"
		b.config.Logger.Debug("pacing probe")
		return
	}
	b.controller.step(usedBytesPerSecond, pressureSeconds)
	b.transfers.setRate(b.controller.bytesPerSecond)
	if b.limit = ""; b.controller.usage > 0.85*b.controller.bytesPerSecond && b.controller.growth < maxGrowth {
		b.limit = b.signal
	}
	if b.report.Busy {
		b.config.Logger.Debug("pacing", "rate_mb", int(b.controller.bytesPerSecond/1e6), "used_mb", int(usedBytesPerSecond/1e6),
			"pressure", math.Round(b.controller.pressure*10)/10, "signal", b.signal,
			"slow_read_ms", math.Round(b.sensor.monitors[ReadLatency].slowMs*10)/10, "slow_write_ms", math.Round(b.sensor.monitors[WriteLatency].slowMs*10)/10)
	}
}
