package pacing

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

// guardModel drives a guard with 500 reads per tick. Bulk work uses what the guard permits of 250 MB/s, and adds a
// third to the latency at that rate.
type guardModel struct {
	*guard
	random *rand.Rand
	tick   int64
	// getDelayMs, if set, returns what is added to the latency of the request at index of a tick with rate bytes per second.
	getDelayMs func(rate float64, index int) float64
	latencies  histogram.Histogram
	// isReadBack selects bulk work that uses no link.
	isReadBack bool
}

// runTicks returns the mean bytes per second. In stalledShare of the ticks, a stall of 5 to 100 ms has another cause.
func (m *guardModel) runTicks(tickCount int, hasBulkWork bool, stalledShare float64) (meanRate float64) {
	const deviceLimit, requestCount = 250 * megabyte, 500
	for range tickCount {
		input := guardInput{tick: m.tick + 1}
		limit, _ := m.getLimit()
		if !m.isReadBack && !math.IsInf(limit, 1) {
			limit = m.linkLimit
		}
		rate, requests, stallMs := 0.0, &input.requests[ReadLatency], 0.0
		if hasBulkWork {
			rate = min(limit, deviceLimit)
		}
		if !m.isReadBack {
			input.linkUsage = rate
		}
		if input.usage = rate; m.scheduled.containsTick(m.tick) {
			rate, requests = 0, &input.pausedRequests[ReadLatency]
		}
		if m.random.Float64() < stalledShare {
			stallMs = 5 + 95*m.random.Float64()
		}
		for index := range requestCount {
			latencyMs := (4+0.4*m.random.ExpFloat64())*(1+rate/deviceLimit/3) + max(stallMs-100*float64(index)/requestCount, 0)
			if m.getDelayMs != nil {
				latencyMs += m.getDelayMs(rate, index)
			}
			requests.Record(time.Duration(latencyMs * 1e6))
			m.latencies.Record(time.Duration(latencyMs * 1e6))
		}
		m.step(&input)
		m.tick++
		meanRate += rate / float64(tickCount)
	}
	return meanRate
}

func newGuardModel(seed uint64) *guardModel {
	return &guardModel{guard: newGuard(0), random: rand.New(rand.NewPCG(seed, 0)), tick: int64(1000 + 37*seed)}
}

func TestStallsOfANoisyHostCostAtMostATenthOfTheRate(t *testing.T) {
	t.Parallel()
	for _, stalledShare := range []float64{0.01, 0.05, 0.2, 0.6} {
		for _, baselineShare := range []float64{stalledShare, 0} {
			var meanRate float64
			const seedCount = 5
			for seed := range uint64(seedCount) {
				m := newGuardModel(seed)
				m.runTicks(120, false, baselineShare)
				meanRate += m.runTicks(1200, true, stalledShare) / seedCount
			}
			if t.Logf("stalls in %.2f of the ticks, %.2f before: %.0f MB/s", stalledShare, baselineShare, meanRate/megabyte); meanRate < 225*megabyte {
				t.Error("expected at least 225 MB/s")
			}
		}
	}
}

// runFirstMove returns the p99 ratio and the mean bytes per second of a move of 15 s.
func (m *guardModel) runFirstMove() (ratio, meanRate float64) {
	m.runTicks(120, false, 0)
	baseline := m.latencies.GetQuantile(0.99)
	m.latencies = histogram.Histogram{}
	meanRate = m.runTicks(150, true, 0)
	return m.latencies.GetQuantile(0.99) / baseline, meanRate
}

// The delay is that of a queue in front of a link: low until the rate nears the link's capacity.
func TestFirstMoveSettlesJustBelowASharpRiseOfLatency(t *testing.T) {
	t.Parallel()
	const capacity = 265 * megabyte
	for seed := range uint64(5) {
		m := newGuardModel(seed)
		m.getDelayMs = func(rate float64, _ int) float64 { return 0.1 * m.random.ExpFloat64() * rate / (capacity - rate) }
		if ratio, rate := m.runFirstMove(); ratio > 2 || rate < 195*megabyte {
			t.Errorf("seed %d: p99 ratio %.2f at %.0f MB/s; expected at most 2 at 195 MB/s or more", seed, ratio, rate/megabyte)
		}
	}
}

// A garbage collection stalls a sixth of a tick's requests: every 2 s, and in three more ticks as the move starts.
func TestStallsThatTheBaselineHasTooDoNotLowerTheRate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		m := newGuardModel(seed)
		startTick := m.tick + 120
		m.getDelayMs = func(_ float64, index int) float64 {
			if age := m.tick - startTick; index < 80 && (age%20 == 0 || age == 5 || age == 10 || age == 15) {
				return 15
			}
			return 0
		}
		if _, rate := m.runFirstMove(); rate < 225*megabyte {
			t.Errorf("seed %d: %.0f MB/s; expected 225 or more", seed, rate/megabyte)
		}
	}
}

func TestShortSuspensionChangesNothingAndNewWorkStartsAtTheSustainedRate(t *testing.T) {
	m := newGuardModel(1)
	m.runTicks(120, false, 0)
	m.runTicks(100, true, 0)
	limit, _ := m.getLimit()
	baseline := m.signals[ReadLatency].baseline.getSummary()
	m.runTicks(30, false, 1)
	if actual, _ := m.getLimit(); actual != limit || m.signals[ReadLatency].baseline.getSummary() != baseline {
		t.Errorf("the limit went from %.0f to %.0f bytes/s; expected the same limit and baseline", limit, actual)
	}
	m.runTicks(600, false, 0)
	if rate := m.runTicks(1, true, 0); rate < 245*megabyte {
		t.Errorf("the next move starts at %.0f bytes/s; expected 250 MB/s", rate)
	}
}

// stepWallClock returns now as time.Now would after a step of the system's clock, which leaves the monotonic reading.
func stepWallClock(t *testing.T, now time.Time, seconds int64) time.Time {
	const secondsShift = 30
	stepped := now
	*(*int64)(unsafe.Pointer(&stepped)) += seconds << secondsShift
	if stepped.Unix() != now.Unix()+seconds || stepped.Sub(now) != 0 {
		t.Fatal("the layout of time.Time has changed")
	}
	return stepped
}

func TestTicksContinueAfterAStepOfTheWallClock(t *testing.T) {
	budget, now := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)}), time.Now()
	budget.step(now, false)
	expected := budget.tick + 1
	if budget.step(stepWallClock(t, now.Add(tickDuration), -3600), false); budget.tick != expected {
		t.Errorf("the tick is %d; expected %d", budget.tick, expected)
	}
}

// Each 200 MB of bulk work stall a quarter of a tick's requests, which is 3% of them at the full rate.
func TestRareStallsOfBulkWorkStayBelowOnePercentForManySeeds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		m := newGuardModel(seed)
		m.runTicks(200, false, 0)
		baseline := m.latencies.GetQuantile(0.99)
		byteCount, stalledCount := 200*megabyte*m.random.Float64(), 0
		m.getDelayMs = func(rate float64, index int) float64 {
			if index == 0 {
				if byteCount, stalledCount = byteCount+rate*tickDuration.Seconds(), 0; byteCount >= 200*megabyte {
					byteCount, stalledCount = byteCount-200*megabyte, 90+m.random.IntN(70)
				}
			}
			if index < stalledCount {
				return 15
			}
			return 0
		}
		m.latencies = histogram.Histogram{}
		rate := m.runTicks(600, true, 0)
		if ratio := m.latencies.GetQuantile(0.99) / baseline; ratio > 2 || rate < 35*megabyte {
			t.Errorf("seed %d: p99 ratio %.2f at %.0f MB/s; expected at most 2 at 35 MB/s or more", seed, ratio, rate/megabyte)
		}
	}
}

// Near the full rate, a queue raises the median by half, and a tick in seven delays a sixth of its requests. The baseline
// has one such tick in 50, so a short move has too few for an attribution of stalls. A few early ones exceed the limit
// before any reaction.
func TestIsolatedSlowWindowsLowerTheRateOfAShortMove(t *testing.T) {
	t.Parallel()
	const seedCount, fullRate = 40, 250 * megabyte
	var ratios []float64
	meanRate := 0.0
	for seed := range uint64(seedCount) {
		m, stalledCount := newGuardModel(seed), 0
		m.getDelayMs = func(rate float64, index int) float64 {
			if index == 0 {
				if stalledCount = 0; m.tick%50 == 0 || m.random.Float64() < math.Pow(rate/fullRate, 8)/7 {
					stalledCount = 80
				}
			}
			if index < stalledCount {
				return 8
			}
			return rate / fullRate
		}
		ratio, rate := m.runFirstMove()
		ratios, meanRate = append(ratios, ratio), meanRate+rate/seedCount
	}
	slices.Sort(ratios)
	if t.Logf("p99 ratios %.2f at a mean of %.0f MB/s", ratios, meanRate/megabyte); ratios[seedCount*7/8-1] > 2 || meanRate < 170*megabyte {
		t.Error("expected at most 2 for seven seeds of eight, at 170 MB/s or more")
	}
}

func TestNewLeaderKeepsItsPredecessorsLimitUntilItHasABaseline(t *testing.T) {
	const inheritedLimit = 60 * megabyte
	m := newGuardModel(1)
	m.followLeader(inheritedLimit, groupUsage{inheritedLimit, inheritedLimit})
	for tickCount := 0; !m.signals[ReadLatency].hasBaseline(); tickCount++ {
		if rate := m.runTicks(1, true, 0); rate > inheritedLimit || tickCount > 20 {
			t.Fatalf("after %d ticks without a baseline, the rate is %.0f MB/s; expected at most 60, for at most 20 ticks", tickCount, rate/megabyte)
		}
	}
	if m.runTicks(20, true, 0); m.runTicks(1, true, 0) < 240*megabyte {
		t.Error("expected the device's 250 MB/s within 2 s of the first pause")
	}
}
