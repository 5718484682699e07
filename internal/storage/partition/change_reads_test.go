package partition

import (
	"testing"
	"time"
)

func TestChangeBatchesUseTheFewestWorkersThatKeepUp(t *testing.T) {
	const coreCount, cached, decompressed, uncached = 4, 10 * time.Microsecond, 200 * time.Microsecond, 500 * time.Microsecond
	const partlyCached = 150 * time.Microsecond
	diskWaitShares := map[time.Duration]float64{partlyCached: 0.5, uncached: 0.9}
	for _, batch := range []struct {
		keyCount, expectedCount int
		keyDuration, target     time.Duration
		expectsPauses           bool
	}{
		{10_000, 1, cached, copyReadDuration, true},
		{20_000, 1, cached, copyReadDuration, false},
		{8000, 2, cached, catchUpReadDuration, false},
		{1_000_000, coreCount - 1, cached, catchUpReadDuration, false},
		{200, 1, cached, copyReadDuration, false},
		{20, 1, uncached, catchUpReadDuration, false},
		{80, 4, uncached, catchUpReadDuration, false},
		{1900, 4, uncached, copyReadDuration, false},
		{24_000, maxPrefetchWorkers, uncached, copyReadDuration, false},
		{24_000, 2 * (coreCount - 1), partlyCached, copyReadDuration, false},
		{24_000, coreCount - 1, decompressed, copyReadDuration, false},
	} {
		count, hasPauses := selectChangeWorkers(batch.keyCount, batch.keyDuration, batch.target, coreCount, diskWaitShares[batch.keyDuration])
		if count != batch.expectedCount || hasPauses != batch.expectsPauses {
			t.Errorf("%+v has %d workers, and hasPauses is %t", batch, count, hasPauses)
		}
	}
}
