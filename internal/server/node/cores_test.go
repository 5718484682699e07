package node

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestProcessorCountConvergesToFitTheLoad(t *testing.T) {
	for _, availableCount := range []int{9, 17, 32, 96} {
		for usedCount := 0.0; usedCount <= float64(availableCount); usedCount += 0.25 {
			for _, count := range []int{minProcessorCount, availableCount} {
				for range 4 {
					count = selectProcessorCount(count, availableCount, min(usedCount, float64(count)))
				}
				nextCount := selectProcessorCount(count, availableCount, usedCount)
				lowerBound, upperBound := max(usedCount, minProcessorCount), min(max(3*usedCount, minProcessorCount),
					float64(availableCount))
				if nextCount != count || float64(count) < lowerBound || float64(count) > upperBound {
					t.Errorf("%g of %d cores give %d and then %d processors, expected a constant from %g to %g",
						usedCount, availableCount, count, nextCount, lowerBound, upperBound)
				}
			}
		}
	}
}

func TestTuneCoresReducesAndRestoresAnIdleProcess(t *testing.T) {
	const availableCount = 2 * minProcessorCount
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(availableCount))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	var tuner sync.WaitGroup
	tuner.Go(func() { tuneCores(ctx) })
	for ctx.Err() == nil && runtime.GOMAXPROCS(0) == availableCount {
		time.Sleep(10 * time.Millisecond)
	}
	idleCount := runtime.GOMAXPROCS(0)
	cancel()
	tuner.Wait()
	if finalCount := runtime.GOMAXPROCS(0); idleCount != minProcessorCount || finalCount != availableCount {
		t.Errorf("GOMAXPROCS is %d while idle and %d afterwards, expected %d and %d",
			idleCount, finalCount, minProcessorCount, availableCount)
	}
}
