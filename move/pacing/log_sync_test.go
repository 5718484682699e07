package pacing

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The disk's cache takes every bulk write at once, so only the log's syncs show that the disk is full of them.
func TestSlowLogSyncsStopTheRiseOfTheDisksLimit(t *testing.T) {
	const stallRate, syncInterval, duration = 100 * megabyte, 10 * time.Millisecond, 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
		go budget.Run(t.Context())
		go func() {
			for pacer := budget.NewWritePacer(&clusterpb.StageFileRequest{}); pacer.Wait(t.Context(), modelBlockBytes) == nil; {
				continue
			}
		}()
		for index := range duration / syncInterval {
			time.Sleep(syncInterval)
			rate, syncDuration := budget.GetDiskRate(), time.Millisecond
			if rate > 1.5*stallRate {
				t.Fatalf("the limit is %.0f bytes/s after %v; syncs stall above %.0f", rate, index*syncInterval, float64(stallRate))
			}
			if rate > stallRate && index%2 == 0 {
				syncDuration = 20 * time.Millisecond
			}
			budget.RecordLogSync(syncDuration)
		}
	})
}
