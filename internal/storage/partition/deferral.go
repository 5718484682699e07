package partition

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The measurements behind these values are in journal/large-values.md.
const (
	// deferredStepsPerUrgency is the number of backlog steps per level of urgency during a transfer.
	deferredStepsPerUrgency = 8
	// defaultDeferralDecayTime is how long that number takes to fall to 1 afterwards. An immediate fall
	// would start unpaced compactions at each cutover.
	defaultDeferralDecayTime = 2 * time.Minute
	// deferralCheckInterval is how often a deferred compaction is reconsidered.
	deferralCheckInterval = time.Second
	// A backlog occupies disk space, so no compaction is deferred with less than this available.
	minDeferralAvailableBytes = 4 << 30
	// A scan holds a block of each sublevel, and its memory budget allows for six values of the maximum size. A deferral
	// builds up to 16 sublevels, so it is suspended while clients write larger values than this.
	maxDeferredValueBytes = 6 * bulkmoverpb.MaxValueBytes / (deferredStepsPerUrgency * backlogStepSublevels)
)

// deferralPolicy is shared by the stores of an engine.
type deferralPolicy struct {
	decayTime             time.Duration
	minSweepObsoleteBytes uint64
	isDiskLow             atomic.Bool
	// isDiskExhausted is true once the margin and the reservations take all the free space.
	isDiskExhausted atomic.Bool
}

// SetAvailableDiskBytes reports the free disk space that is not reserved.
func (e *Engine) SetAvailableDiskBytes(byteCount uint64) {
	e.deferralPolicy.isDiskLow.Store(byteCount < minDeferralAvailableBytes)
	e.deferralPolicy.isDiskExhausted.Store(byteCount == 0)
}

// compactionDeferral postpones a store's compactions while it exports or applies transfers, which leaves the disk
// bandwidth to the transfer. Compacting a move's source is wasted work, since it is deleted afterwards. At the
// destination, a compaction into the bottom level would force later chunks into higher levels.
type compactionDeferral struct {
	*deferralPolicy
	// renewedAt is when the store last exported or applied a transfer, or nil.
	renewedAt atomic.Pointer[time.Time]
	// largeValueAt is when the store last applied a write with a value above maxDeferredValueBytes, or nil.
	largeValueAt atomic.Pointer[time.Time]
}

// observeWrite suspends the deferral for decayTime if mutations has a value above maxDeferredValueBytes.
func (d *compactionDeferral) observeWrite(mutations []*bulkmoverpb.Mutation) {
	for _, mutation := range mutations {
		if len(mutation.GetValue()) > maxDeferredValueBytes {
			d.largeValueAt.Store(new(time.Now()))
		}
	}
}

func (d *compactionDeferral) renewAt(now time.Time) { d.renewedAt.Store(&now) }

// isRenewedWithin reports whether a transfer in the duration before now defers the store's compactions.
func (d *compactionDeferral) isRenewedWithin(duration time.Duration, now time.Time) bool {
	renewedAt := d.renewedAt.Load()
	return renewedAt != nil && !d.isDiskLow.Load() && now.Sub(*renewedAt) < duration
}

// getStepsPerUrgency returns a value from 1 to deferredStepsPerUrgency.
func (d *compactionDeferral) getStepsPerUrgency(now time.Time) float64 {
	renewedAt, largeValueAt := d.renewedAt.Load(), d.largeValueAt.Load()
	if renewedAt == nil || d.isDiskLow.Load() || largeValueAt != nil && now.Sub(*largeValueAt) < d.decayTime {
		return 1
	}
	elapsed := max(now.Sub(*renewedAt), 0)
	if elapsed >= d.decayTime {
		return 1
	}
	return math.Pow(deferredStepsPerUrgency, 1-elapsed.Seconds()/d.decayTime.Seconds())
}
