package pacing

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"
)

// guardModel drives a guard with 500 reads per tick. Bulk work uses what the guard permits of 250 MB/s, and adds a
// third to the latency at that rate.
type guardModel struct {
	*guard
	random *rand.Rand
	tick   int64
}

// runTicks returns the mean bytes per second. In stalledShare of the ticks, a stall of 5 to 100 ms has another cause.
func (m *guardModel) runTicks(tickCount int, hasBulkWork bool, stalledShare float64) (meanRate float64) {
	const deviceLimit, requestCount = 250 * megabyte, 500
	for range tickCount {
		input := guardInput{tick: m.tick + 1}
		limit, _ := m.getLimit()
		rate, requests, stallMs := 0.0, &input.requests[ReadLatency], 0.0
		if hasBulkWork {
			rate = min(limit, deviceLimit)
		}
		if input.usage = rate; m.scheduled.containsTick(m.tick) {
			rate, requests = 0, &input.pausedRequests[ReadLatency]
		}
		if m.random.Float64() < stalledShare {
			stallMs = 5 + 95*m.random.Float64()
		}
		for index := range requestCount {
			latencyMs := (4+0.4*m.random.ExpFloat64())*(1+rate/deviceLimit/3) + max(stallMs-100*float64(index)/requestCount, 0)
			requests.Record(time.Duration(latencyMs * 1e6))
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
