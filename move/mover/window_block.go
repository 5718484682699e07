package mover

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// A receiver that is slow, or that stalls, falls a window behind and then sets the rate. What that costs is known only
// from the rate at which the majority ran while the window had room. See journal/transfer-routing.md.
const (
	// A receiver may cost maxLostShare of that rate, and the bytes of lostTimeBurst more.
	maxLostShare  = 0.12
	lostTimeBurst = 600 * time.Millisecond
	// That rate describes about the latest unblockedPeriod with room. Pacing and other moves change it, so it expires
	// after unblockedRateLifetime without room. After drainInterval the window is drained, to measure it again.
	unblockedPeriod       = 2 * time.Second
	unblockedRateLifetime = 16 * time.Second
	drainInterval         = 30 * time.Second
)

// windowBlock measures how much of a copy's rate a full window costs.
type windowBlock struct {
	observedAt  time.Time
	copiedBytes uint64
	// unblockedBytes were copied in unblockedTime. blockedTime is the age of that measurement.
	unblockedBytes             float64
	unblockedTime, blockedTime time.Duration
	// excessTime is the time lost beyond maxLostShare, and lostTime all that was lost since that was last 0.
	excessTime, lostTime time.Duration
}

// isDraining reports whether no chunk may start until every receiver has the committed ones.
func (b *windowBlock) isDraining() bool { return b.blockedTime >= drainInterval }

// recordState takes the state since the previous call. It returns the lost share of the rate if that is over its limit, or 0.
func (b *windowBlock) recordState(now time.Time, copiedBytes uint64, isBlocked bool) (lostShare float64) {
	elapsed, addedBytes := now.Sub(b.observedAt), float64(getIncrease(b.copiedBytes, copiedBytes))
	b.observedAt, b.copiedBytes = now, max(b.copiedBytes, copiedBytes)
	var lostTime time.Duration
	switch {
	case elapsed > unblockedPeriod || b.isDraining() && !isBlocked: // The first follows a pause or a wait.
		*b = windowBlock{observedAt: now, copiedBytes: copiedBytes}
		return 0
	case !isBlocked:
		b.blockedTime = max(b.blockedTime-elapsed*(unblockedRateLifetime/unblockedPeriod), 0)
		if b.unblockedBytes, b.unblockedTime = b.unblockedBytes+addedBytes, b.unblockedTime+elapsed; b.unblockedTime > unblockedPeriod {
			b.unblockedBytes, b.unblockedTime = b.unblockedBytes/2, b.unblockedTime/2
		}
	default:
		if b.blockedTime += elapsed; b.blockedTime < unblockedRateLifetime && b.unblockedBytes > 0 {
			lostTime = elapsed - time.Duration(addedBytes/b.unblockedBytes*float64(b.unblockedTime))
		}
	}
	// The bytes are reported in steps, so a surplus must count against the next step's deficit.
	b.excessTime = max(b.excessTime+lostTime-time.Duration(maxLostShare*float64(elapsed)), -lostTimeBurst/2)
	if b.lostTime += lostTime; b.excessTime <= 0 {
		b.lostTime = 0
	}
	if !isBlocked || b.excessTime <= lostTimeBurst || b.blockedTime >= unblockedRateLifetime {
		return 0
	}
	// lostTime - excessTime is maxLostShare of the time in which both have grown.
	return min(maxLostShare*float64(b.lostTime)/float64(max(b.lostTime-b.excessTime, 1)), 1)
}

// excludeWindowBlockers leaves the receivers behind that cost too much of the rate. The cutover then waits up to
// minorityTimeout for them, so that is done only if the rest of the copy gains more.
func (w *window) excludeWindowBlockers(copiedBytes, totalBytes uint64) {
	blockers := w.session.ListBlockers()
	block := &w.copy.windowBlock
	lostShare := block.recordState(w.calls.Now, copiedBytes, len(blockers) > 0 && (block.isDraining() || w.session.IsWindowFull()))
	if lostShare == 0 {
		return
	}
	unblockedSeconds := float64(totalBytes-copiedBytes) / block.unblockedBytes * block.unblockedTime.Seconds()
	if unblockedSeconds*lostShare > minorityTimeout.Seconds()*(1-lostShare) {
		for _, address := range blockers {
			w.excludeReceiver(address)
		}
	}
}

func (w *window) excludeReceiver(address clusterpb.PeerAddress) {
	w.copy.exclusions[address] = exclusion{w.calls.Now.Add(exclusionTime), w.destination.state.AppliedIndex}
}
