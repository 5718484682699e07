package pacing

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestEachCatchUpGetsItsMinimumRateAtTheLowestLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
		budget.ObservePeer(3, true, &clusterpb.PacingReport{GroupBytesPerSecond: minBytesPerSecond})
		budget.step(time.Now(), false)
		newStream := func(storeID uint64, priority clusterpb.Priority, minRate uint64) *stream {
			return budget.NewWritePacer(&clusterpb.StageFileRequest{StoreId: storeID, Priority: priority, MinBytesPerSecond: minRate}).(*stream)
		}
		const changes, repair = clusterpb.Priority_PRIORITY_MOVE_CHANGES, clusterpb.Priority_PRIORITY_REPAIR
		counts := measureStreams(10*time.Second,
			newStream(1, changes, 0), newStream(2, changes, 20*megabyte), newStream(2, changes, 20*megabyte), newStream(3, repair, 20*megabyte))
		if counts[0] < 9*testBlockBytes || counts[0] > 10*minBytesPerSecond {
			t.Errorf("the move that is copying got %d bytes; expected between a block per second and the group's limit", counts[0])
		}
		checkNear(t, "the move that is catching up", counts[1]+counts[2], 200*megabyte)
		checkNear(t, "the repair", counts[3], 200*megabyte)

		counts = measureStreams(10*time.Second, newStream(2, changes, 50*megabyte), newStream(3, changes, 5*megabyte))
		checkNear(t, "the faster catch-up", counts[0], 500*megabyte)
		checkNear(t, "the slower catch-up", counts[1], 50*megabyte)
		checkNear(t, "a catch-up past the limit", measureStreams(time.Second, newStream(2, changes, 500*megabyte))[0], maxCatchUpBytesPerSecond)

		budget.writes.bucket.setRate(100 * megabyte)
		counts = measureStreams(10*time.Second, newStream(1, changes, 0), newStream(2, changes, 20*megabyte))
		checkNear(t, "a catch-up whose share exceeds its minimum", counts[1], 500*megabyte)
	})
}
