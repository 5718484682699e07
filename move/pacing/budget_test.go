package pacing

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/histogram"
)

const modelBlockBytes = 256 << 10

// diskModel returns when an operation on byteCount bytes that starts now ends.
type diskModel func(byteCount int) time.Time

// newQueueDisk serves its operations in order.
func newQueueDisk(bytesPerSecond float64) diskModel {
	var idleAt time.Time
	return func(byteCount int) time.Time {
		if idleAt.Before(time.Now()) {
			idleAt = time.Now()
		}
		idleAt = idleAt.Add(time.Duration(float64(byteCount) / bytesPerSecond * 1e9))
		return idleAt
	}
}

// newCappedDisk costs almost nothing until its bytes for 100 ms are used up, and then blocks for the rest of that time.
func newCappedDisk(bytesPerSecond float64) diskModel {
	sliceStart, usedBytes := time.Now().Add(-37*time.Millisecond), 0.0
	return func(byteCount int) time.Time {
		const slice = 100 * time.Millisecond
		for usedBytes >= bytesPerSecond*slice.Seconds() || time.Since(sliceStart) >= slice {
			sliceStart, usedBytes = sliceStart.Add(slice), max(usedBytes-bytesPerSecond*slice.Seconds(), 0)
		}
		usedBytes += float64(byteCount)
		return time.Now().Add(max(time.Until(sliceStart), 0) + 50*time.Microsecond)
	}
}

// leaderModel closes the loop around a real Budget, in simulated time. Its mutex guards all fields but budget.
type leaderModel struct {
	budget *Budget
	mutex  sync.Mutex
	random *rand.Rand
	disk   diskModel
	// A request takes 4 ms and a sync. Bulk work at harmfulRate doubles that by other means than the disk.
	requestsPerSecond, harmfulRate float64
	// otherDelay returns latency whose cause is not bulk work.
	otherDelay func() time.Duration
	// A request fails while bulk work is above failingRate, and otherwise with the probability failingShare.
	failingRate, failingShare float64
	// recentBytes decays with a time constant of 5 ms, and was last updated at recentAt.
	recentBytes  float64
	recentAt     time.Time
	writtenBytes float64
	latencies    histogram.Histogram
}

func runModel(t *testing.T, seed uint64, newDisk func() diskModel, test func(t *testing.T, m *leaderModel)) {
	synctest.Test(t, func(t *testing.T) {
		m := &leaderModel{
			budget: NewBudget(Config{Logger: slog.New(slog.DiscardHandler)}), random: rand.New(rand.NewPCG(seed, 0)), disk: newDisk(),
			requestsPerSecond: 750, harmfulRate: math.Inf(1), failingRate: math.Inf(1), otherDelay: func() time.Duration { return 0 },
		}
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()
		workers.Go(func() { m.budget.Run(ctx) })
		workers.Go(func() { m.reportLogSyncs(ctx) })
		workers.Go(func() {
			for ctx.Err() == nil {
				workers.Go(m.serveRequest)
				m.mutex.Lock()
				interval := time.Duration(m.random.ExpFloat64() / m.requestsPerSecond * 1e9)
				m.mutex.Unlock()
				time.Sleep(interval)
			}
		})
		test(t, m)
	})
}

// reportLogSyncs measures one sync after another. Their bytes are charged by serveRequest.
func (m *leaderModel) reportLogSyncs(ctx context.Context) {
	for ctx.Err() == nil {
		duration := 2 * time.Millisecond
		m.update(func() { duration += time.Until(m.disk(0)) + m.otherDelay() })
		time.Sleep(duration)
		m.budget.RecordLogSync(duration)
	}
}

func (m *leaderModel) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func (m *leaderModel) getRecentRateLocked() float64 {
	const timeConstant = 0.005
	m.recentBytes, m.recentAt = m.recentBytes*math.Exp(-time.Since(m.recentAt).Seconds()/timeConstant), time.Now()
	return m.recentBytes / timeConstant
}

func (m *leaderModel) serveRequest() {
	startedAt, isFailed := time.Now(), false
	var latency time.Duration
	m.update(func() {
		rate := m.getRecentRateLocked()
		latency = time.Duration((4+m.random.ExpFloat64()*0.4)*(1+rate/m.harmfulRate)*1e6) + time.Until(m.disk(4096)) + m.otherDelay()
		isFailed = rate > m.failingRate || m.failingShare > 0 && m.random.Float64() < m.failingShare
	})
	time.Sleep(latency)
	m.budget.RecordRequest(WriteLatency, startedAt, isFailed)
	m.update(func() { m.latencies.Record(latency) })
}

// runFor returns the p99 in milliseconds and the mean bulk rate.
func (m *leaderModel) runFor(duration time.Duration, hasBulkWork bool) (p99, bytesPerSecond float64) {
	m.update(func() { m.latencies, m.writtenBytes = histogram.Histogram{}, 0 })
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var writers sync.WaitGroup
	for index := 0; hasBulkWork && index < 4; index++ {
		pacer := m.budget.NewWritePacer(&clusterpb.StageFileRequest{})
		writers.Go(func() {
			for ctx.Err() == nil {
				if blockBytes := SelectWriteBytes(pacer, modelBlockBytes); pacer.Wait(ctx, blockBytes) == nil {
					_ = m.budget.RunWrite(ctx, func() error { return m.writeBlock(blockBytes) }) // Only ctx fails it.
				}
			}
		})
	}
	<-ctx.Done()
	writers.Wait()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.latencies.GetQuantile(0.99), m.writtenBytes / duration.Seconds()
}

func (m *leaderModel) writeBlock(blockBytes int) error {
	var endsAt time.Time
	m.update(func() {
		m.getRecentRateLocked()
		endsAt, m.recentBytes, m.writtenBytes = m.disk(blockBytes), m.recentBytes+float64(blockBytes), m.writtenBytes+float64(blockBytes)
	})
	time.Sleep(time.Until(endsAt))
	return nil
}

const referenceCapacity = 262 * megabyte

func newReferenceDisk() diskModel { return newCappedDisk(referenceCapacity) }

func TestRateApproachesTheDisksCapacityWithinTheLatencyLimit(t *testing.T) {
	t.Parallel()
	for name, newDisk := range map[string]func(float64) diskModel{"queue": newQueueDisk, "cap": newCappedDisk} {
		for _, capacity := range []float64{100 * megabyte, referenceCapacity, 1000 * megabyte} {
			t.Run(fmt.Sprintf("%s/%.0f", name, capacity/megabyte), func(t *testing.T) {
				runModel(t, 1, func() diskModel { return newDisk(capacity) }, func(t *testing.T, m *leaderModel) {
					baseline, _ := m.runFor(10*time.Second, false)
					p99, rate := m.runFor(90*time.Second, true)
					if t.Logf("p99 ratio %.2f at %.0f%% of the capacity", p99/baseline, 100*rate/capacity); p99 > 2*baseline || rate < 0.7*capacity {
						t.Error("expected a ratio of at most 2 and at least 70% of the capacity")
					}
				})
			})
		}
	}
}

func TestRateYieldsToHarmThatNoQueueShowsAndRecovers(t *testing.T) {
	t.Parallel()
	// At 40 requests per second, the pauses and the time between them are four times as long.
	for requestsPerSecond, reactionTime := range map[float64]time.Duration{40: 30 * time.Second, 750: 20 * time.Second} {
		runModel(t, 1, newReferenceDisk, func(t *testing.T, m *leaderModel) {
			m.update(func() { m.requestsPerSecond = requestsPerSecond })
			baseline, _ := m.runFor(20*time.Second, false)
			_, before := m.runFor(30*time.Second, true)
			m.update(func() { m.harmfulRate = 120 * megabyte })
			m.runFor(reactionTime, true)
			if p99, rate := m.runFor(time.Minute, true); p99 > 2*baseline || rate < 40*megabyte {
				t.Errorf("%.0f requests/s: p99 ratio %.2f at %.0f bytes/s; expected at most 2 at 40 MB/s or more", requestsPerSecond, p99/baseline, rate)
			}
			m.update(func() { m.harmfulRate = math.Inf(1) })
			recoveryTime := map[float64]time.Duration{40: 4 * time.Minute, 750: time.Minute}[requestsPerSecond]
			m.runFor(recoveryTime, true)
			if _, after := m.runFor(30*time.Second, true); after < 0.9*before {
				t.Errorf("%.0f requests/s: the rate was %.0f before the harm and is %.0f after it", requestsPerSecond, before, after)
			}
		})
	}
}

func TestFailedRequestsLowerTheRate(t *testing.T) {
	for _, failingShare := range []float64{0, 0.2} {
		runModel(t, 1, newReferenceDisk, func(t *testing.T, m *leaderModel) {
			m.update(func() { m.failingRate, m.failingShare = 100*megabyte, failingShare })
			m.runFor(15*time.Second, true)
			if _, rate := m.runFor(30*time.Second, true); rate > m.failingRate {
				t.Errorf("the rate is %.0f bytes/s; all requests fail above %.0f, and %.1f of them below", rate, m.failingRate, failingShare)
			}
		})
	}
}

func TestLatencyFromAnotherCauseCostsAtMostATenthOfTheRate(t *testing.T) {
	t.Parallel()
	drawForTick := func(seed uint64) float64 {
		return rand.New(rand.NewPCG(seed, uint64(time.Now().UnixNano()/int64(130*time.Millisecond)))).Float64()
	}
	causes := map[string]func(seed uint64) time.Duration{
		"a step":   func(uint64) time.Duration { return 20 * time.Millisecond },
		"overload": func(uint64) time.Duration { return 400 * time.Millisecond },
		"drift": func(uint64) time.Duration {
			return time.Duration(10e6 * (1 + math.Sin(float64(time.Now().UnixMilli())/5000)))
		},
		"stalls": func(seed uint64) time.Duration {
			if drawForTick(seed) < 0.05 {
				return 50 * time.Millisecond
			}
			return 0
		},
	}
	for name, getDelay := range causes {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(2) {
				runModel(t, seed, newReferenceDisk, func(t *testing.T, m *leaderModel) {
					m.runFor(5*time.Second, true)
					_, before := m.runFor(30*time.Second, true)
					m.update(func() { m.otherDelay = func() time.Duration { return getDelay(seed) } })
					if name == "stalls" {
						// The rate yields to rare stalls until enough pauses have had them too.
						m.runFor(90*time.Second, true)
					}
					if _, rate := m.runFor(90*time.Second, true); rate < 0.9*before {
						t.Errorf("seed %d: the rate fell from %.0f to %.0f bytes/s", seed, before, rate)
					}
				})
			}
		})
	}
}

func TestFollowerPausesByTheLeadersClockUntilThatIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deviceLimit = 200 * megabyte
		budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler), Hints: Hints{"disk": deviceLimit, "incoming link": deviceLimit}})
		const skew = time.Hour + 30*time.Millisecond
		leaderTime, startedAt := time.Now().Add(skew), time.Now()
		budget.ObservePeer(2, false, &clusterpb.PacingReport{GroupBytesPerSecond: 3 * megabyte})
		budget.ObservePeer(3, true, &clusterpb.PacingReport{
			GroupBytesPerSecond: 100 * megabyte, UnixNanoseconds: leaderTime.UnixNano(),
			PauseStartTick: leaderTime.UnixNano()/int64(tickDuration) + 3, PauseTickCount: 2,
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go budget.Run(ctx)
		pacer := budget.NewSendPacer(&clusterpb.StageFileRequest{})
		var gapStart, gapEnd time.Duration
		for previous := time.Duration(0); previous < 900*time.Millisecond; previous = time.Since(startedAt) {
			if _ = pacer.Wait(ctx, testBlockBytes); time.Since(startedAt)-previous > gapEnd-gapStart {
				gapStart, gapEnd = previous, time.Since(startedAt)
			}
		}
		if gapStart.Round(10*time.Millisecond) != 270*time.Millisecond || gapEnd.Round(10*time.Millisecond) != 470*time.Millisecond || budget.GetRate() != 100*megabyte {
			t.Errorf("the pause was from %v to %v at %.0f bytes/s; expected 270 to 470 ms at the leader's limit", gapStart, gapEnd, budget.GetRate())
		}
		if time.Sleep(time.Minute); budget.GetRate() != deviceLimit {
			t.Errorf("the rate is %.0f bytes/s; expected the limit of a silent leader to end", budget.GetRate())
		}
	})
}
