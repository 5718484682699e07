package pacing

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// linkModel is a queue whose sender always has data, and has a window of 20 ms.
type linkModel struct {
	capacity
	queuedBytes float64
}

// runFor returns the delivered bytes per second and the longest queue. addNoise changes what the node observes.
func (m *linkModel) runFor(duration time.Duration, bytesPerSecond float64, addNoise func(*deviceSample)) (float64, time.Duration) {
	deliveredBytes, longestDelay, drainedBytes := 0.0, time.Duration(0), bytesPerSecond*sampleDuration.Seconds()
	for range duration / sampleDuration {
		sentBytes := min(m.limit*sampleDuration.Seconds(), drainedBytes+0.02*bytesPerSecond-m.queuedBytes)
		deliveredBytes += min(m.queuedBytes+sentBytes, drainedBytes)
		m.queuedBytes = max(m.queuedBytes+sentBytes-drainedBytes, 0)
		sample := deviceSample{elapsed: sampleDuration, byteCount: sentBytes, queueDelay: time.Duration(m.queuedBytes / bytesPerSecond * 1e9)}
		if longestDelay = max(longestDelay, sample.queueDelay); addNoise != nil {
			addNoise(&sample)
		}
		sample.hasBacklog = sample.queueDelay >= minLinkBacklog
		if m.addSample(sample) {
			m.queuedBytes = 0 // The device pauses its bucket for that long.
		}
	}
	return deliveredBytes / duration.Seconds(), longestDelay
}

func TestCapacityIsFoundQuicklyFromAnyHint(t *testing.T) {
	for _, actual := range []float64{30 * megabyte, 312 * megabyte, 1250 * megabyte} {
		for hintFactor, timeout := range map[float64]time.Duration{0: 750 * time.Millisecond, 10: time.Second / 2, 0.1: 3500 * time.Millisecond} {
			m := &linkModel{capacity: capacity{deviceClass: linkClass, limit: initialBytesPerSecond}}
			if hintFactor > 0 {
				m.restoreLimit(hintFactor * actual)
			}
			m.runFor(timeout, actual, nil)
			if rate, delay := m.runFor(20*time.Second, actual, nil); rate < 0.93*actual || delay > 6*time.Millisecond {
				t.Errorf("capacity %.0f, hint factor %.1f: %.0f bytes/s with a queue of %v; expected 93%% with at most 6 ms", actual, hintFactor, rate, delay)
			}
		}
	}
}

func TestQueueWithAnotherCauseCostsAtMostATenthOfTheCapacity(t *testing.T) {
	const actual = 312 * megabyte
	for seed := range uint64(30) {
		var random *rand.Rand
		for name, addNoise := range map[string]func(*deviceSample){
			"a constant delay": func(sample *deviceSample) { sample.queueDelay += 3 * time.Millisecond },
			"jitter":           func(sample *deviceSample) { sample.queueDelay += time.Duration(random.ExpFloat64() * 1e6) },
			"stalls": func(sample *deviceSample) {
				if random.Float64() < 0.2 {
					sample.byteCount, sample.queueDelay = sample.byteCount/5, 20*time.Millisecond
				}
			},
		} {
			m := &linkModel{capacity: capacity{deviceClass: linkClass, limit: initialBytesPerSecond}}
			random = rand.New(rand.NewPCG(seed, 0))
			before, _ := m.runFor(10*time.Second, actual, nil)
			if rate, _ := m.runFor(time.Minute, actual, addNoise); rate < 0.9*before {
				t.Errorf("%s, seed %d: the rate fell from %.0f to %.0f bytes/s", name, seed, before, rate)
			}
		}
	}
}

func TestHintsAreRestoredUnlessTheyAreNoRates(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	hints := NewBudget(Config{Logger: logger, Hints: Hints{"disk": 250e6, "incoming link": 200e6, guardHintName: 100e6}}).GetHints()
	if rate := NewBudget(Config{Logger: logger, Hints: hints}).GetRate(); rate != 200e6 || hints[guardHintName] != 100e6 {
		t.Errorf("the rate is %.0f bytes/s with the hints %v; expected the link's, and the guard's hint unchanged", rate, hints)
	}
	for _, invalid := range []float64{-1, 0, 1, 1e300, math.NaN()} {
		if hints := NewBudget(Config{Logger: logger, Hints: Hints{"disk": invalid, guardHintName: invalid}}).GetHints(); len(hints) > 0 {
			t.Errorf("the hint %v gave %v; expected none", invalid, hints)
		}
	}
}

func TestScansShareTheCPUSlotsAndAnEndedScanReturnsItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startedAt := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)}), time.Now()
		for range budget.cpuSlots.freeCount + 1 {
			if err := budget.NewReadPacer(&clusterpb.ExportRequest{}).Wait(t.Context(), 1); err != nil {
				t.Fatal(err)
			}
		}
		if waited := time.Since(startedAt); waited != slotLease {
			t.Errorf("the scan without a slot waited %v; expected %v", waited, slotLease)
		}
	})
}

func TestStallsDoNotMeasureADeviceThatSomethingElseLimits(t *testing.T) {
	c := capacity{deviceClass: diskClass}
	c.restoreLimit(250 * megabyte)
	for range 200 {
		c.addSample(deviceSample{
			elapsed: sampleDuration, byteCount: 50 * megabyte * sampleDuration.Seconds(), permitted: c.limit, stallTime: 8 * time.Millisecond,
		})
		if c.limit != 250*megabyte {
			t.Fatalf("the limit is %.0f bytes/s; expected 250 MB/s", c.limit)
		}
	}
}

func TestShortBacklogsDoNotHoldALinkAtALowRate(t *testing.T) {
	for seed := range uint64(30) {
		random, m, isDelayed := rand.New(rand.NewPCG(seed, 0)), &linkModel{capacity: capacity{deviceClass: linkClass}}, false
		m.restoreLimit(20 * megabyte)
		// A third of the samples have a delay with another cause, in runs of two on average.
		addNoise := func(sample *deviceSample) {
			if isDelayed = random.Float64() < map[bool]float64{false: 0.25, true: 0.5}[isDelayed]; isDelayed {
				sample.queueDelay += minLinkBacklog + time.Duration(random.ExpFloat64()*1e6)
			}
		}
		if rate, _ := m.runFor(30*time.Second, 312*megabyte, addNoise); rate < 100*megabyte {
			t.Errorf("seed %d: %.0f bytes/s; expected at least 100 MB/s", seed, rate)
		}
	}
}

func TestStallsOfAStarvedProcessDoNotHoldADiskAtALowRate(t *testing.T) {
	c := capacity{deviceClass: diskClass}
	c.restoreLimit(minBytesPerSecond)
	for index := range 800 {
		c.addSample(deviceSample{
			elapsed: sampleDuration, byteCount: 0.7 * c.limit * sampleDuration.Seconds(), permitted: c.limit, stallTime: 20 * time.Millisecond,
		})
		if expected := diskClass.usedShare * diskClass.minStalledBytesPerSecond; index >= 200 && c.limit < expected {
			t.Fatalf("the limit is %.0f bytes/s after %d samples; expected at least %.0f", c.limit, index, expected)
		}
	}
}
