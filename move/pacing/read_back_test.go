package pacing

import (
	"log/slog"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The next move starts during the read-back, directly after it, or once the guard has seen the group as idle.
func TestReadBackDoesNotRaiseTheLimitOfTheNextMove(t *testing.T) {
	t.Parallel()
	const linkCapacity = 80 * megabyte
	for _, idleTicks := range []int{0, idleTickCount / 2, 600} {
		m := newGuardModel(1)
		m.runTicks(120, false, 0)
		getLinkDelayMs := func(rate float64, _ int) float64 { return 50 * max(0, rate/linkCapacity-1) }
		m.getDelayMs = getLinkDelayMs
		moveRate := m.runTicks(300, true, 0)
		m.getDelayMs, m.isReadBack = nil, true
		m.runTicks(600, true, 0)
		if rate := m.runTicks(50, true, 0); rate < 240*megabyte {
			t.Errorf("the read-back runs at %.0f MB/s; expected the device's 250", rate/megabyte)
		}
		m.runTicks(idleTicks, false, 0)
		m.getDelayMs, m.isReadBack = getLinkDelayMs, false
		if rate := m.runTicks(1, true, 0); rate > 1.3*moveRate || rate < 0.7*moveRate {
			t.Errorf("after %d idle ticks, the next move starts at %.0f MB/s; the previous one sustained %.0f",
				idleTicks, rate/megabyte, moveRate/megabyte)
		}
	}
}

func TestLeadersLimitOnDisksDoesNotApplyToLinks(t *testing.T) {
	const linkLimit, diskLimit = 20 * megabyte, 50 * megabyte
	budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
	budget.ObservePeer(2, true, &clusterpb.PacingReport{GroupBytesPerSecond: linkLimit, GroupDiskBytesPerSecond: diskLimit})
	budget.applyLimits()
	for d, expected := range map[*device]float64{budget.reads: diskLimit, budget.writes: diskLimit, budget.sends: linkLimit, budget.receives: linkLimit} {
		if rate := d.bucket.getRate(); rate != expected {
			t.Errorf("the %s has %.0f bytes/s; expected %.0f", d.name, rate, expected)
		}
	}
}
