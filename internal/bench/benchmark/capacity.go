package benchmark

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

const (
	capacityWarmup       = 2 * time.Second
	capacityStepDuration = 3 * time.Second
	capacityStepFactor   = 1.4
	maxCapacityStepCount = 30
	// A source is saturated once it serves less than this share of the offered requests, twice in a row.
	minServedShare = 0.85
	// A source whose caches are still filling serves more in each step. A gain under this factor ends the search.
	minWarmingGain = 1.03
)

// findCapacity raises the offered load until it is not served, and returns the highest load that was served.
// A first shortfall repeats its step, because it may be a cold cache or a single stall.
func findCapacity(measureServed func(offered float64) (served float64, err error)) (capacity float64, _ error) {
	offered, hadShortfall := 1.0, false
	for range maxCapacityStepCount {
		served, err := measureServed(offered)
		if err != nil {
			return 0, err
		}
		isWarming := served > minWarmingGain*capacity
		capacity = max(capacity, served)
		isShortfall := served < minServedShare*offered
		if isShortfall && hadShortfall && !isWarming {
			if capacity == 0 {
				return 0, errors.New("measure the source's capacity: no request succeeded")
			}
			return capacity, nil
		}
		if hadShortfall = isShortfall; !isShortfall {
			offered *= capacityStepFactor
		}
	}
	return 0, fmt.Errorf("the source still serves %.0f times the moving partition's rates; raise those rates", capacity)
}

// measureSourceCapacity returns the highest multiple of MovingRates that the sources serve beside the other traffic.
func (r *run) measureSourceCapacity(ctx context.Context) (float64, error) {
	seed := workload.DeriveSeed(r.Seed, ^uint64(r.index))
	return findCapacity(func(factor float64) (float64, error) {
		seed++
		traffic := newGenerator(ctx, r.environment, seed, minBallastBytes)
		err := r.startTraffic(traffic, r.MovingRates.scale(factor), 0)
		var servedRate float64
		if err == nil {
			servedRate, err = measureRate(ctx, &traffic.movingSuccessCount)
		}
		if err := errors.Join(err, traffic.stop()); err != nil {
			return 0, err
		}
		// Each source divides MovingRates among its moves.
		sourceIDs := map[uint64]bool{}
		for _, move := range r.result.Moves {
			sourceIDs[move.SourceGroup] = true
		}
		servedRate /= float64(len(sourceIDs))
		baseRate := r.MovingRates.Reads + r.MovingRates.Writes
		r.printf("Measuring the source's capacity: it served %.0f of %.0f requests/s; generator send delay p99 %v ms",
			servedRate, factor*baseRate, computeSendDelayP99(traffic.results))
		return servedRate / baseRate, nil
	})
}

// measureRate returns the increase of count per second, once connections are open and queues have filled.
func measureRate(ctx context.Context, count *atomic.Int64) (float64, error) {
	if err := sleepUntil(ctx, time.Now().Add(capacityWarmup)); err != nil {
		return 0, err
	}
	startedAt, startCount := time.Now(), count.Load()
	err := sleepUntil(ctx, startedAt.Add(capacityStepDuration))
	return float64(count.Load()-startCount) / time.Since(startedAt).Seconds(), err
}
