package benchmark

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/internal/workload"
)

// run is one measurement: warm-up, two baselines, the moves and the period after, under one traffic.
type run struct {
	*benchmark
	index  int
	result *RunResult
	// moveStart is a whole Unix second, and is fixed before the traffic starts.
	moveStart time.Time
}

func formatGroupStream(group uint64) string { return fmt.Sprintf("group-%d", group) }
func formatMovingStream(moveIndex int) string {
	return fmt.Sprintf("moving-%d", moveIndex+1)
}

// performRun returns a result if the measurement finished, even if a later check failed.
func (b *benchmark) performRun(ctx context.Context, index int, roofline *Roofline) (*RunResult, error) {
	if !b.SkipPreparation {
		if err := b.waitUntilSettled(ctx); err != nil {
			return nil, err
		}
		if err := b.evictDataFiles(); err != nil {
			return nil, err
		}
	}
	r := &run{benchmark: b, index: index, result: &RunResult{Number: index + 1}}
	for moveIndex, p := range b.moving {
		source, destination := b.getMoveGroups(moveIndex, index)
		reported, err := b.getPartition(ctx, p.Partition)
		if err != nil {
			return nil, err
		}
		r.result.Moves = append(r.result.Moves, &MoveResult{
			Partition: p.Partition, SourceGroup: source, DestinationGroup: destination, SourceStoredBytes: reported.StoredBytes,
		})
	}
	traffic := newGenerator(ctx, b.environment, workload.DeriveSeed(^b.Seed, uint64(index)))
	r.moveStart = getNextSecond().Add(b.Warmup + 2*b.Baseline)
	err := r.startTraffic(traffic)
	if err == nil {
		err = r.measurePeriods(ctx)
	}
	trafficEnd := time.Now()
	if err = errors.Join(err, traffic.stop()); err != nil {
		for _, p := range slices.Concat(b.moving, b.others) {
			err = errors.Join(err, p.TakeViolations())
		}
		return nil, err
	}
	r.result.Streams = traffic.results
	for moveIndex, move := range r.result.Moves {
		if probe := traffic.results[formatMovingStream(moveIndex)+"/probe"]; probe != nil {
			move.WriteGapMs = 1000 * probe.GetLongestGap(r.moveStart, trafficEnd).Seconds()
		}
	}
	if err = r.checkAnswers(ctx, traffic); err != nil {
		r.result.CheckFailure = err.Error()
	}
	r.result.computeScore(&b.Config, roofline)
	b.printf("run %d: %.1f MB/s, score %.1f", index+1, r.result.Rate, r.result.Score)
	return r.result, err
}

func (r *run) startTraffic(traffic *generator) error {
	if r.IsIdle {
		return nil
	}
	for _, p := range r.others {
		store, err := traffic.newClient()
		if err != nil {
			return err
		}
		template := workload.Stream{Store: store, Model: p.Model}
		if _, incoming := r.result.listMovesOfGroup(p.initialGroup); len(incoming) > 0 && r.hasJump() {
			template.GetRateFactor = r.getJumpFactor
		}
		traffic.addReadsAndWrites(formatGroupStream(p.initialGroup), template, r.OtherRates.scale(1.0/otherPartitionCount))
	}
	for moveIndex := range r.moving {
		if err := r.startMovingTraffic(traffic, moveIndex); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) startMovingTraffic(traffic *generator, moveIndex int) error {
	model, name := r.moving[moveIndex].Model, formatMovingStream(moveIndex)
	store, err := traffic.newClient()
	if err != nil {
		return err
	}
	outgoing, _ := r.result.listMovesOfGroup(r.result.Moves[moveIndex].SourceGroup)
	traffic.addReadsAndWrites(name, workload.Stream{Store: store, Model: model}, r.MovingRates.scale(1/float64(len(outgoing))))
	traffic.addStream(name+"/probe", workload.NewProbe(store, model, 0))
	if r.OverwriteRate > 0 {
		// Separate connections keep its bytes from queueing ahead of the measured requests.
		if store, err = traffic.newClient(); err != nil {
			return err
		}
		traffic.addStream(name+"/overwrite", workload.Stream{
			Store: store, Model: model, IsWrite: true, IsUniform: true, Rate: float64(r.OverwriteRate) / r.Shape.GetMeanRecordBytes(),
		})
	}
	return traffic.addHistory(model.Partition, fmt.Sprintf("%d/", r.index))
}

func (r *run) getJumpFactor(now time.Time) float64 {
	offset := now.Sub(r.moveStart)
	for period := 0; period < 2 && offset < 0; period++ {
		offset += r.Baseline
	}
	if offset >= r.JumpStart && offset < r.JumpStart+r.JumpDuration {
		return r.JumpFactor
	}
	return 1
}

// measurePeriods waits through the baselines, performs the moves and waits through the period after.
func (r *run) measurePeriods(ctx context.Context) error {
	r.printf("run %d of %d: measuring two baselines of %v", r.index+1, r.RunCount, r.Baseline)
	monitor := startMonitor(ctx, r.environment)
	defer monitor.stop()
	if err := sleepUntil(ctx, r.moveStart.Add(-r.Baseline)); err != nil {
		return err
	}
	var usage usagePeriods
	usage.beforeBaseline = monitor.takeSnapshot()
	if err := sleepUntil(ctx, r.moveStart); err != nil {
		return err
	}
	usage.beforeMove = monitor.takeSnapshot()

	var faults errgroup.Group
	faultContext, cancelFaults := context.WithCancel(ctx)
	defer func() {
		cancelFaults()
		_ = faults.Wait()
	}()
	if err := r.performMoves(ctx, func() { faults.Go(func() error { return r.killAndRestartNode(faultContext) }) }); err != nil {
		return err
	}
	usage.afterMove = monitor.takeSnapshot()
	moveEnd := getNextSecond()
	r.result.MoveStartSecond, r.result.MoveEndSecond = r.moveStart.Unix(), moveEnd.Unix()

	r.printf("measuring the %v after the move", r.After)
	if err := sleepUntil(ctx, moveEnd.Add(r.After)); err != nil {
		return err
	}
	if err := faults.Wait(); err != nil {
		return err
	}
	for _, move := range r.result.Moves {
		reported, err := r.getPartition(ctx, move.Partition)
		if err != nil {
			return err
		}
		move.StoredBytes = reported.StoredBytes
	}
	monitor.sampleStatus(ctx)
	usage.atEnd = monitor.takeSnapshot()
	r.result.Nodes = usage.summarizeNodes(r.result)
	return nil
}

// checkAnswers checks the history, every key and digest, and the replicas of the moved partitions.
func (r *run) checkAnswers(ctx context.Context, traffic *generator) error {
	var errs []error
	if !r.IsIdle {
		r.result.HistoryOutcomes = traffic.history.CountOutcomes()
		r.printf("checking that %d operations on contended keys are linearizable", len(traffic.history.Operations))
		if err := traffic.history.Check(historyCheckTimeout, 0); err != nil {
			r.result.FailedHistory = &traffic.history
			errs = append(errs, err)
		}
	}
	errs = append(errs, r.verifyPartitions(ctx, slices.Concat(r.moving, r.others), true), r.waitUntilCurrent(ctx))
	var replicas errgroup.Group
	for _, move := range r.result.Moves {
		replicas.Go(func() error { return r.verifyReplicas(ctx, move.Partition, move.DestinationGroup) })
	}
	return errors.Join(append(errs, replicas.Wait())...)
}
