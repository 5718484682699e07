package benchmark

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

const (
	capacityStepDuration = 4 * time.Second
	capacityStepFactor   = 1.4
	maxCapacityStepCount = 20
	// A source is saturated once it serves less than this share of the offered requests, twice in a row.
	minServedShare = 0.85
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
		capacity = max(capacity, served)
		isShortfall := served < minServedShare*offered
		if isShortfall && hadShortfall {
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
		start := time.Now()
		err := r.startTraffic(traffic, r.MovingRates.scale(factor), 0)
		if err == nil {
			err = sleepUntil(ctx, start.Add(capacityStepDuration))
		}
		if err := errors.Join(err, traffic.stop()); err != nil {
			return 0, err
		}
		// The elapsed time includes the backlog, which an overloaded source serves after the last send.
		served := factor * r.computeSuccessShare(
			traffic.results,
		) * capacityStepDuration.Seconds() / time.Since(start).
			Seconds()
		totalRate := r.MovingRates.Reads + r.MovingRates.Writes
		r.printf("Measuring the source's capacity: it served %.0f of %.0f requests/s; generator send delay p99 %v ms",
			served*totalRate, factor*totalRate, computeSendDelayP99(traffic.results))
		return served, nil
	})
}

// computeSuccessShare returns the share of the moving partitions' reads and writes that succeeded, or 0 without any.
func (r *run) computeSuccessShare(streams map[string]*workload.StreamResult) float64 {
	var requests workload.Histogram
	for moveIndex := range r.moving {
		for _, operation := range []string{operationRead, operationWrite} {
			if stream := streams[formatMovingStream(moveIndex)+"/"+operation]; stream != nil {
				for _, second := range stream.Latencies {
					requests.Merge(second)
				}
			}
		}
	}
	return float64(requests.GetCount()-requests.FailureCount) / float64(max(requests.GetCount(), 1))
}
