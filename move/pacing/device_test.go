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
