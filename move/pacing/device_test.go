package pacing

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestLateBlocksDelayTheNextGrants(t *testing.T) {
	const blockCount = 200
	for delay, expectedFactor := range map[time.Duration]float64{targetLinkDelay: 1, time.Second: 2} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
			pacer, startedAt := budget.NewReceivePacer(&clusterpb.StageFileRequest{}), time.Now()
			for range blockCount {
				go func() {
					synctest.Wait()
					budget.RecordReceiveDelay(delay, testBlockBytes)
				}()
				if err := pacer.Wait(t.Context(), testBlockBytes); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Microsecond)
			}
			factor := time.Since(startedAt).Seconds() * initialBytesPerSecond / (blockCount * testBlockBytes)
			if factor < 0.95*expectedFactor || factor > 1.05*expectedFactor {
				t.Errorf("with a delay of %v the grants took %.2f times as long; expected %.0f", delay, factor, expectedFactor)
			}
		})
	}
}

func TestRequestLatencyIncludesTheQueueOfTheIncomingLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
		for range 2 {
			budget.RecordReceiveDelay(3*time.Millisecond, testBlockBytes)
		}
		budget.RecordRequest(ReadLatency, time.Now().Add(-time.Millisecond), false)
		time.Sleep(3 * time.Millisecond)
		budget.RecordRequest(WriteLatency, time.Now().Add(-time.Millisecond), false)
		queued, drained := budget.input.requests[ReadLatency].GetQuantile(1), budget.input.requests[WriteLatency].GetQuantile(1)
		if int(queued) != 4 || int(drained) != 1 {
			t.Errorf("the latencies are %.1f ms behind the queue and %.1f ms after it; expected 4 and 1", queued, drained)
		}
	})
}

func TestJitterIsNoBacklog(t *testing.T) {
	for spread, isExpected := range map[time.Duration]bool{500 * time.Microsecond: true, 5 * time.Millisecond: false} {
		meter, sample := delayMeter{timeScale: &timeScale{}}, deviceSample{}
		for index := range time.Duration(100) {
			meter.recordDelay(2*time.Millisecond + spread*index/100)
		}
		if meter.takeSample(&sample); sample.hasBacklog != isExpected {
			t.Errorf("with delays of 2 ms and up to %v more, hasBacklog is %v; expected %v", spread, sample.hasBacklog, isExpected)
		}
	}
}

func TestMembersScaleTheirBlocksByTheLeadersBaseline(t *testing.T) {
	for latency, expectedFactor := range map[time.Duration]int{2 * time.Millisecond: 1, 19 * time.Millisecond: 4, time.Second: maxTimeScale} {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Logger: slog.New(slog.DiscardHandler), Hints: Hints{"outgoing link": 128 << 20, guardHintName: 1e9}}
			leader, follower := NewBudget(config), NewBudget(config)
			for range 10_000 {
				time.Sleep(time.Millisecond)
				leader.RecordRequest(ReadLatency, time.Now().Add(-latency), false)
				leader.step(time.Now(), false)
			}
			follower.ObservePeer(1, true, leader.GetReport())
			follower.step(time.Now(), false)
			blockBytes := SelectWriteBytes(follower.NewSendPacer(&clusterpb.ReadFileRequest{}), 1<<20)
			if blockBytes != expectedFactor*blockUnitBytes {
				t.Errorf("at a latency of %v a block has %d bytes; expected %d", latency, blockBytes, expectedFactor*blockUnitBytes)
			}
		})
	}
}

func TestRequestLatencyIncludesABoundedRoundTripOfTheClients(t *testing.T) {
	for roundTrip, expectedMs := range map[time.Duration]int{0: 2, 3 * time.Millisecond: 4, time.Second: 6} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
			budget.SetClientRoundTrip(roundTrip)
			budget.RecordRequest(ReadLatency, time.Now().Add(-time.Millisecond), false)
			if latencyMs := getSuccessQuantile(&budget.input.requests[ReadLatency], 1); int(latencyMs) != expectedMs {
				t.Errorf("with a round trip of %v, 1 ms in the node counts as %.1f ms; expected %d", roundTrip, latencyMs, expectedMs)
			}
		})
	}
}

func TestLimitThatLateBlocksHalveCountsAsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
		pacer, startedAt := budget.NewReceivePacer(&clusterpb.StageFileRequest{}), time.Now()
		for time.Since(startedAt) < time.Second {
			go func() {
				synctest.Wait()
				budget.RecordReceiveDelay(time.Second, testBlockBytes)
			}()
			if err := pacer.Wait(t.Context(), testBlockBytes); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Microsecond)
		}
		rate := budget.receives.bucket.getRate()
		budget.receives.measureSample(time.Now(), time.Since(startedAt), false)
		if share := budget.receives.tickBytes / time.Since(startedAt).Seconds() / rate; share < 0.95 || share > 1.05 {
			t.Errorf("%.2f of the limit counts as used; expected all of it", share)
		}
	})
}
