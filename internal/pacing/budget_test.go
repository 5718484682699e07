package pacing

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/histogram"
)

const megabyte = 1e6

// deviceModel returns a write's latency in milliseconds, given the share of the device that is requested.
type deviceModel func(random *rand.Rand, utilization float64) float64

var deviceModels = map[string]deviceModel{
	"queue": func(random *rand.Rand, utilization float64) float64 {
		return 4 + random.ExpFloat64()*(0.4+0.1/max(1-utilization, 0.01))
	},
	// A token bucket costs nothing until it is exceeded, and then blocks for the rest of its period.
	"token bucket": func(random *rand.Rand, utilization float64) float64 {
		if random.Float64() < 3*(utilization-1) {
			return 4 + 80*random.Float64()
		}
		return 4 + random.ExpFloat64()*0.4
	},
}

// leaderModel closes the loop around a Budget in simulated time.
type leaderModel struct {
	budget *Budget
	device deviceModel
	random *rand.Rand
	now    time.Time
	// capacity is in bytes per second; extraLatencyMs has a cause other than bulk work.
	capacity, writesPerSecond, extraLatencyMs float64
	// catchUpRate is the bytes per second that bulk work uses at least.
	catchUpRate float64
}

func newLeaderModel(device deviceModel, capacity float64, seed uint64) *leaderModel {
	return &leaderModel{
		budget: NewBudget(Config{Logger: slog.New(slog.DiscardHandler)}), device: device, random: rand.New(rand.NewPCG(seed, 0)),
		now: time.Unix(1e9, 0), capacity: capacity, writesPerSecond: 750,
	}
}

// runFor returns the p99 in milliseconds and the mean bulk rate.
func (m *leaderModel) runFor(duration time.Duration, hasBulkWork bool) (p99, bytesPerSecond float64) {
	var latencies histogram.Histogram
	intervalCount := int(duration / controlInterval)
	for range intervalCount {
		requested := 0.0
		if hasBulkWork {
			requested = max(m.budget.resources.writes.bytesPerSecond, m.catchUpRate)
		}
		for range int(m.writesPerSecond * controlInterval.Seconds()) {
			latency := time.Duration((m.device(m.random, requested/m.capacity) + m.extraLatencyMs) * float64(time.Millisecond))
			latencies.Record(latency)
			m.budget.RecordLatency(WriteLatency, latency)
		}
		m.now = m.now.Add(controlInterval)
		usedBytes := int(min(requested, m.capacity) * controlInterval.Seconds())
		m.budget.step(m.now, usedBytes)
		bytesPerSecond += min(requested, m.capacity) / float64(intervalCount)
	}
	return latencies.GetQuantile(0.99), bytesPerSecond
}

func TestRateApproachesCapacityWithinLatencyLimit(t *testing.T) {
	for name, device := range deviceModels {
		for _, capacity := range []float64{30 * megabyte, 262 * megabyte, 2000 * megabyte} {
			t.Run(fmt.Sprintf("%s/%.0f", name, capacity/megabyte), func(t *testing.T) {
				for seed := range uint64(5) {
					model := newLeaderModel(device, capacity, seed)
					baseline, _ := model.runFor(20*time.Second, false)
					p99, rate := model.runFor(2*time.Minute, true)
					t.Logf("seed %d: p99 ratio %.2f at %.0f%% of the capacity", seed, p99/baseline, 100*rate/capacity)
					if p99 > 2*baseline || rate < 0.7*capacity {
						t.Errorf("seed %d: expected a ratio of at most 2 and at least 70%% of the capacity", seed)
					}
				}
			})
		}
	}
}

func TestRateYieldsToTrafficJumpAndRecovers(t *testing.T) {
	model := newLeaderModel(deviceModels["queue"], 262*megabyte, 1)
	model.runFor(20*time.Second, false)
	_, before := model.runFor(20*time.Second, true)
	model.writesPerSecond, model.capacity = 5*model.writesPerSecond, model.capacity/3
	model.runFor(1500*time.Millisecond, true)
	if _, rate := model.runFor(500*time.Millisecond, true); rate > 0.9*model.capacity {
		t.Errorf("2 s after the jump the rate is %.0f of a capacity of %.0f", rate, model.capacity)
	}
	model.runFor(6*time.Second, true)
	model.writesPerSecond, model.capacity = model.writesPerSecond/5, model.capacity*3
	model.runFor(15*time.Second, true)
	if _, after := model.runFor(10*time.Second, true); after < 0.8*before {
		t.Errorf("the rate was %.0f before the jump and is %.0f after it", before, after)
	}
}

func TestLatencyFromAnotherCauseDoesNotStopBulkWork(t *testing.T) {
	model := newLeaderModel(deviceModels["queue"], 262*megabyte, 1)
	model.runFor(20*time.Second, false)
	model.runFor(10*time.Second, true)
	model.extraLatencyMs = 10
	model.runFor(30*time.Second, true)
	if _, rate := model.runFor(30*time.Second, true); rate < 0.6*model.capacity {
		t.Errorf("the rate is %.0f of a capacity of %.0f", rate, model.capacity)
	}
}

func TestRareStallsFromAnotherCauseDoNotWearDownRate(t *testing.T) {
	model := newLeaderModel(deviceModels["queue"], 262*megabyte, 1)
	model.runFor(20*time.Second, false)
	model.runFor(30*time.Second, true)
	var rate float64
	for range 6 {
		model.extraLatencyMs = 50
		model.runFor(500*time.Millisecond, true)
		model.extraLatencyMs = 0
		_, rate = model.runFor(15*time.Second, true)
	}
	if rate < 0.4*model.capacity {
		t.Errorf("after 6 stalls the rate is %.0f of a capacity of %.0f", rate, model.capacity)
	}
}

func TestFollowerAdoptsOnlyRecentReportOfLeader(t *testing.T) {
	budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
	budget.ObservePeer(2, false, &clusterpb.PacingReport{BytesPerSecond: 1 * megabyte, Limit: "follower"})
	budget.ObservePeer(3, true, &clusterpb.PacingReport{BytesPerSecond: 9 * megabyte, Limit: "leader", Probing: true})
	receivedAt := budget.peers[2].receivedAt
	budget.step(receivedAt, 0)
	if budget.GetRate() != 9*megabyte || budget.GetLimit() != "leader" || budget.resources.writes.bytesPerSecond != minBytesPerSecond {
		t.Errorf("report %v at rate %.0f; expected the leader's, held for its probe", budget.GetReport(), budget.resources.writes.bytesPerSecond)
	}
	budget.step(receivedAt.Add(time.Hour), 0)
	if budget.GetReport().Probing || budget.resources.writes.bytesPerSecond < 9*megabyte {
		t.Errorf("report %v; expected the probe of a silent leader to end", budget.GetReport())
	}
}

func TestFrequentStallsFromAnotherCauseDoNotWearDownRate(t *testing.T) {
	for seed := range uint64(5) {
		model := newLeaderModel(deviceModels["queue"], 262*megabyte, seed)
		var rate float64
		const quietSteps, busySteps = 200, 1200
		for step := range quietSteps + busySteps {
			if model.extraLatencyMs = 0; model.random.IntN(40) == 0 {
				model.extraLatencyMs = 50
			}
			_, stepRate := model.runFor(controlInterval, step >= quietSteps)
			rate += stepRate / busySteps
		}
		if t.Logf("seed %d: %.0f%% of the capacity", seed, 100*rate/model.capacity); rate < 0.6*model.capacity {
			t.Errorf("seed %d: expected at least 60%% of the capacity", seed)
		}
	}
}

// At the minimum rate only some intervals admit a block. Each of those discards the pending sample.
func TestExcessExpiresWhenNoSampleEnds(t *testing.T) {
	monitor := monitor{excess: maxExcess}
	for index := range 3 * int(maxSampleDuration/controlInterval) {
		monitor.addInterval(&histogram.Histogram{}, index%5 != 0)
	}
	if monitor.excess != minExcess {
		t.Errorf("3 s after the last request, the excess is %.2f; expected %.2f", monitor.excess, minExcess)
	}
}

func TestBaselineFromASlowPeriodIsMeasuredAgain(t *testing.T) {
	model := newLeaderModel(deviceModels["queue"], 262*megabyte, 1)
	baseline, _ := model.runFor(10*time.Second, false)
	model.extraLatencyMs = 15
	model.runFor(15*time.Second, false)
	model.extraLatencyMs = 0
	model.runFor(10*time.Second, true)
	if p99, _ := model.runFor(30*time.Second, true); p99 > 2*baseline {
		t.Errorf("p99 is %.1f ms; expected at most twice %.1f ms", p99, baseline)
	}
}

func TestRateRestartsAfterTrafficRises(t *testing.T) {
	model := newLeaderModel(deviceModels["queue"], 2000*megabyte, 1)
	model.runFor(20*time.Second, false)
	model.runFor(20*time.Second, true)
	model.writesPerSecond *= 5
	model.runFor(time.Second, true)
	if _, rate := model.runFor(1500*time.Millisecond, true); rate > 2*initialBytesPerSecond {
		t.Errorf("after the rise, the rate is %.0f bytes per second; expected about %d", rate, initialBytesPerSecond)
	}
}

func TestOnlyLargeExcessCutsRateQuickly(t *testing.T) {
	for excess, isCutExpected := range map[float64]bool{0.15: false, 0.4: true} {
		controller := newController(initialBytesPerSecond)
		for range 3 * time.Second / controlInterval {
			controller.step(controller.getRate(), excess)
		}
		if isCut := controller.getRate() < initialBytesPerSecond/2; isCut != isCutExpected {
			t.Errorf("after 3 s at an excess of %.2f, the rate is %.0f of %d", excess, controller.getRate(), initialBytesPerSecond)
		}
	}
}

func TestNewLeaderLimitsTheRateDuringACatchUp(t *testing.T) {
	baseline, _ := newLeaderModel(deviceModels["queue"], 262*megabyte, 1).runFor(20*time.Second, false)
	model := newLeaderModel(deviceModels["queue"], 262*megabyte, 1)
	model.catchUpRate = 45 * megabyte
	model.runFor(10*time.Second, true)
	if p99, _ := model.runFor(time.Minute, true); p99 > 2*baseline {
		t.Errorf("p99 is %.1f ms; expected at most twice %.1f ms", p99, baseline)
	}
	model.extraLatencyMs = 15
	model.runFor(4*time.Minute, true)
	if _, rate := model.runFor(time.Minute, true); rate < model.capacity/2 {
		t.Errorf("with latency from another cause, the rate is %.0f bytes per second; expected half of the capacity", rate)
	}
}
