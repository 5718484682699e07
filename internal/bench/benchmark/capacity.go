package benchmark

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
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
	minWarmingGain    = 1.03
	cpuShareTolerance = 0.03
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

// findLoadAtCPUShare returns an offered load at which two measurements in a row were near targetShare.
func findLoadAtCPUShare(targetShare float64, measureShare func(offered float64) (float64, error)) (float64, error) {
	offered, wasNearTarget := 1.0, false
	for range maxCapacityStepCount {
		share, err := measureShare(offered)
		if err != nil {
			return 0, err
		}
		isNearTarget := math.Abs(share-targetShare) <= cpuShareTolerance
		if isNearTarget && wasNearTarget {
			return offered, nil
		}
		// A busier leader handles more requests per message, so its CPU use grows as about the load's square root.
		shareRatio := targetShare / share
		correction := shareRatio * shareRatio
		offered, wasNearTarget = offered*min(max(correction, 1/capacityStepFactor), capacityStepFactor), isNearTarget
	}
	return 0, fmt.Errorf("no rate of the moving partitions kept the source's leader within %v of CPU share %v",
		cpuShareTolerance, targetShare)
}

// selectMovingFactor returns the multiple of MovingRates that SourceLoad or SourceCPU asks for, or else 1.
func (r *run) selectMovingFactor(ctx context.Context) (float64, error) {
	seed := workload.DeriveSeed(r.Seed, ^uint64(r.index))
	r.isSearchingLoad = true
	defer func() { r.isSearchingLoad = false }()
	runNextStep := func(factor float64) (stepResult, error) {
		seed++
		return r.runStep(ctx, seed, factor)
	}
	switch {
	case r.SourceCapacity > 0:
		return r.SourceLoad * r.SourceCapacity / (r.MovingRates.Reads + r.MovingRates.Writes), nil
	case r.SourceLoad > 0:
		capacity, err := findCapacity(func(factor float64) (float64, error) {
			result, err := runNextStep(factor)
			return result.servedFactor, err
		})
		return capacity * r.SourceLoad, err
	case r.SourceCPU > 0:
		return findLoadAtCPUShare(r.SourceCPU, func(factor float64) (float64, error) {
			result, err := runNextStep(factor)
			return result.cpuShare, err
		})
	}
	return 1, nil
}

type stepResult struct {
	// servedFactor is the multiple of MovingRates that succeeded.
	servedFactor float64
	// cpuShare is the share of its cores that the busiest source's leader used.
	cpuShare float64
}

// runStep briefly sends factor times MovingRates, beside the other traffic.
func (r *run) runStep(ctx context.Context, seed uint64, factor float64) (result stepResult, _ error) {
	traffic := newGenerator(ctx, r.environment, seed, minBallastBytes)
	defer func() { _ = traffic.stop() }()
	if err := r.startTraffic(traffic, r.MovingRates.scale(factor), 0); err != nil {
		return result, err
	}
	servedRate, err := measureRate(ctx, &traffic.movingSuccessCount)
	if err != nil {
		return result, err
	}
	status, err := r.client.Admin().GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	if err := errors.Join(err, traffic.stop()); err != nil {
		return result, err
	}
	sourceCount := 0
	for _, group := range status.Groups {
		if outgoing, _ := r.result.listMovesOfGroup(group.Id); len(outgoing) > 0 {
			sourceCount++
			result.cpuShare = max(result.cpuShare, group.Load.GetUsedCores()/float64(max(group.LeaderCoreCount, 1)))
		}
	}
	// Each source divides MovingRates among its moves.
	servedRate /= float64(sourceCount)
	baseRate := r.MovingRates.Reads + r.MovingRates.Writes
	r.printf("Measuring the source: it served %.0f of %.0f requests/s with %.0f%% of its leader's cores; "+
		"generator send delay p99 %v ms",
		servedRate, factor*baseRate, 100*result.cpuShare, computeSendDelayP99(traffic.results))
	result.servedFactor = servedRate / baseRate
	return result, nil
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
