package workload

import (
	"context"
	"encoding/json"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/client"
)

func runStream(ctx context.Context, t *testing.T, stream Stream) (*StreamResult, *Histogram) {
	start := time.Now().Unix()
	result, err := stream.Run(ctx)
	if err != nil {
		t.Error(err)
	}
	return result, result.Latencies.SumRange(start, time.Now().Unix()+1)
}

func TestStreamsPassOnACorrectStoreWithFailures(t *testing.T) {
	model, store := loadModel(t, ShapeEdges, 1e4)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var putCount, failureCount atomic.Uint64
	store.interceptPut = func(apply func()) error {
		number := putCount.Add(1)
		if number == 3000 {
			cancel()
		}
		time.Sleep(time.Duration(number%7) * 100 * time.Microsecond)
		if number%10 >= 2 {
			apply()
		}
		err := map[uint64]error{
			0: client.ErrRetryable, 1: client.ErrOutcomeUnknown, 2: client.ErrOutcomeUnknown,
		}[number%10]
		if err != nil {
			failureCount.Add(1)
		}
		return err
	}
	var reader sync.WaitGroup
	reader.Go(func() { runStream(ctx, t, Stream{Store: store, Model: model, Seed: 1, Rate: 20000}) })
	_, writes := runStream(ctx, t, Stream{Store: store, Model: model, Seed: 2, Rate: 10000, IsWrite: true})
	reader.Wait()
	if writes.GetCount() != putCount.Load() || writes.FailureCount != failureCount.Load() {
		t.Errorf("recorded %d writes and %d failures; expected %d and %d",
			writes.GetCount(), writes.FailureCount, putCount.Load(), failureCount.Load())
	}
	summary, violations := verifyModel(t, model, store)
	expectViolation(t, violations, "")
	if keyCount, liveBytes := model.GetLiveTotals(); keyCount != summary.KeyCount || liveBytes != summary.LogicalBytes {
		t.Errorf("model counts %d keys and %d bytes; the scan found %+v", keyCount, liveBytes, summary)
	}
}

func TestStreamFailsRequestsBeyondMaxInFlight(t *testing.T) {
	model, store := loadModel(t, ShapeSmall, 1e4)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	store.interceptPut = func(apply func()) error { <-ctx.Done(); apply(); return nil }
	scheduledCount := 0
	_, writes := runStream(ctx, t, Stream{
		Store: store, Model: model, Rate: 10000, IsWrite: true, MaxInFlight: 4,
		GetRateFactor: func(time.Time) float64 {
			if scheduledCount++; scheduledCount > 20 {
				cancel()
			}
			return 1
		},
	})
	if writes.GetCount() != 20 || writes.FailureCount != 16 {
		t.Errorf("recorded %d writes and %d failures; expected 20 and 16", writes.GetCount(), writes.FailureCount)
	}
}

func TestProbeContinuesPastAStuckWrite(t *testing.T) {
	model, store := loadModel(t, ShapeSmall, 1e4)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var putCount atomic.Uint64
	store.interceptPut = func(apply func()) error {
		switch putCount.Add(1) {
		case 1:
			<-ctx.Done()
			return client.ErrOutcomeUnknown
		case 5:
			cancel()
		}
		apply()
		return nil
	}
	if result, _ := runStream(ctx, t, NewProbe(store, model, 1)); len(result.successTimes) < 4 {
		t.Errorf("the probe recorded %d successes; expected at least 4", len(result.successTimes))
	}
}

func TestLongestGapIncludesBothEnds(t *testing.T) {
	result := StreamResult{
		successTimes: []time.Time{time.Unix(10, 0), time.Unix(11, 0), time.Unix(14, 0), time.Unix(15, 0)},
	}
	for _, test := range [][3]int64{{10, 15, 3}, {5, 15, 5}, {10, 22, 7}, {12, 13, 1}, {16, 20, 4}} {
		if gap := result.GetLongestGap(time.Unix(test[0], 0),
			time.Unix(test[1], 0)); gap != time.Duration(test[2])*time.Second {
			t.Errorf("gap in [%d, %d] is %v; expected %d s", test[0], test[1], gap, test[2])
		}
	}
}

func TestProbeReportsOnlyLongGaps(t *testing.T) {
	var result StreamResult
	for _, unixMs := range []int64{1000, 1010, 1310, 1359} {
		result.recordProbeSuccess(time.UnixMilli(unixMs))
	}
	if expected := (Gap{StartUnixMs: 1010, DurationMs: 300}); len(result.Gaps) != 1 || result.Gaps[0] != expected {
		t.Errorf("the gaps are %v; expected only %v", result.Gaps, expected)
	}
}

func TestMergedHistogramsKeepQuantilesAndFailures(t *testing.T) {
	parts := []Timeline{{}, {}}
	for i := 1; i <= 1000; i++ {
		parts[i%2].getOrCreate(int64(i % 3)).Record(time.Duration(i) * time.Millisecond)
	}
	var decoded Timeline
	if data, err := json.Marshal(parts[1]); err != nil || json.Unmarshal(data, &decoded) != nil {
		t.Fatalf("timeline does not survive JSON: %v", err)
	}
	parts[0].Merge(decoded)
	sum := parts[0].SumRange(0, 3)
	for _, quantile := range []float64{0.001, 0.5, 0.99, 1} {
		if ratio := sum.GetQuantile(quantile) / (1000 * quantile); ratio < 1 || ratio > 1.008 {
			t.Errorf("quantile %v is %v ms", quantile, sum.GetQuantile(quantile))
		}
	}
	if sum.FailureCount = 11; !math.IsInf(sum.GetQuantile(0.99), 1) {
		t.Errorf("p99 with over 1%% failures is %v; expected +Inf", sum.GetQuantile(0.99))
	}
	if p99 := parts[0].SumRange(5, 9).GetQuantile(0.99); !math.IsNaN(p99) {
		t.Errorf("p99 without requests is %v; expected NaN", p99)
	}
}
