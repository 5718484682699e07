package pacing

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestTwoSlowSyncsPauseBulkWritesOnlyUnderTraffic(t *testing.T) {
	t.Parallel()
	const slowSync = 20 * time.Millisecond
	// A group has a limit only while it serves requests.
	for groupLimit, expected := range map[float64]time.Duration{0: 0, 100 * megabyte: 20 * slowSync} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
			budget.ObservePeer(2, true, &clusterpb.PacingReport{GroupBytesPerSecond: groupLimit})
			budget.step(time.Now())
			for _, duration := range []time.Duration{time.Millisecond, slowSync, slowSync} {
				budget.RecordLogSync(duration)
			}
			startedAt := time.Now()
			err := budget.NewWritePacer(&clusterpb.StageFileRequest{}).Wait(t.Context(), 1)
			if actual := time.Since(startedAt); err != nil || actual != expected {
				t.Errorf("limit %.0f: a write waited %s, with error %v; expected %s", groupLimit, actual, err, expected)
			}
		})
	}
}

func TestSlowSyncsPauseBulkWritesForABoundedShareOfTheTime(t *testing.T) {
	t.Parallel()
	const duration, interval = 10 * time.Minute, 10 * time.Millisecond
	for slowCount, expected := range map[time.Duration]time.Duration{1: 0, 2: duration/32 + 2*time.Second} {
		var backoff syncBackoff
		var paused time.Duration
		for index := range duration / interval {
			now, syncDuration := time.Unix(1, 0).Add(index*interval), time.Millisecond
			if index%10 >= 10-slowCount {
				syncDuration = interval
			}
			if endsAt, _ := backoff.recordSync(now, syncDuration); endsAt.After(now) {
				paused += min(endsAt.Sub(now), interval)
			}
		}
		if paused > expected || paused < expected*9/10 {
			t.Errorf("with %d of 10 syncs slow, the pauses took %s; expected just under %s", slowCount, paused, expected)
		}
	}
}
