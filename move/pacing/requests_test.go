package pacing

import (
	"log/slog"
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsOwnRoundTripCountsWithinBounds(t *testing.T) {
	for name, test := range map[string]struct {
		nearest, own time.Duration
		expectedMs   int
	}{
		"a network with jitter":             {time.Millisecond, 6 * time.Millisecond, 7},
		"a far client beside a near one":    {100 * time.Microsecond, 40 * time.Millisecond, 2},
		"a stall of the client":             {time.Millisecond, time.Second, 11},
		"only far clients":                  {40 * time.Millisecond, 40 * time.Millisecond, 16},
		"the highest value":                 {4 * time.Millisecond, math.MaxInt64, 16},
		"less than the kernel's round trip": {3 * time.Millisecond, time.Microsecond, 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
			budget.SetClientRoundTrip(test.nearest)
			budget.RecordRemoteRequest(ReadLatency, time.Now().Add(-time.Millisecond), test.own, false)
			if latencyMs := getSuccessQuantile(&budget.input.requests[ReadLatency], 1); int(latencyMs) != test.expectedMs {
				t.Errorf("%s: 1 ms in the node counts as %.1f ms; expected %d", name, latencyMs, test.expectedMs)
			}
		})
	}
}
