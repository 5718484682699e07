package benchmark

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
)

// run is one measurement: warm-up, two baselines, the moves and the period after, under one traffic.
type run struct {
	*benchmark
	runPlan
	index  int
	result *RunResult
	// moveStart is a whole Unix second, and is fixed before the traffic starts. It is zero in selectMovingFactor.
	moveStart time.Time
	// isSearchingLoad is true during selectMovingFactor.
	isSearchingLoad bool
	// killedNodeID is 0 until this run applies its fault.
	killedNodeID atomic.Uint64
	// phases is empty unless hasSuspensions.
	phases phaseLog
}

func formatGroupStream(group uint64) string { return fmt.Sprintf("group-%d", group) }
func formatMovingStream(moveIndex int) string {
	return fmt.Sprintf("moving-%d", moveIndex+1)
}

// prepareCluster gives every run the same start: no background work and, in a local cluster, empty caches.
func (r *run) prepareCluster(ctx context.Context) error {
	if r.isLocal() && (!r.SkipPreparation || len(r.Variants) > 0) {
		r.config.NodeArguments = slices.Concat(r.NodeArguments, r.variant.NodeArguments)
		if err := r.applyProfile(ctx); err != nil {
			return err
		}
	}
	if r.SkipPreparation {
		return nil
	}
	if err := r.waitUntilSettled(ctx); err != nil || r.local == nil {
		return err
	}
	return EvictDirectory(r.directory)
}

// planMoves adds a move of each moving partition to the group that does not own it.
func (r *run) planMoves(ctx context.Context) error {
	for moveIndex, p := range r.moving {
		reported, err := r.getPartition(ctx, p.Partition)
		if err != nil {
			return err
		}
		source := reported.Group
		first, destination := r.getMoveGroups(moveIndex)
		if source == destination {
			destination = first
		}
		r.result.Moves = append(r.result.Moves, &MoveResult{
			Partition: p.Partition, SourceGroup: source, DestinationGroup: destination,
			SourceStoredBytes: reported.StoredBytes,
		})
	}
	return nil
}

// performRun reports whether r.result is complete, which it is even if a check after the measurement failed.
func (r *run) performRun(ctx context.Context, roofline *Roofline) (isMeasured bool, _ error) {
	start := time.Now()
	if err := r.prepareCluster(ctx); err != nil {
		return false, err
	}
	if err := r.planMoves(ctx); err != nil {
		return false, err
	}
	movingFactor, err := r.selectMovingFactor(ctx)
	if err != nil {
		return false, err
	}
	r.result.MovingRates = r.MovingRates.scale(movingFactor)
	ballastBytes := minBallastBytes * min(len(r.GroupIDs)-1, maxBallastFactor)
	traffic := newGenerator(ctx, r.environment, workload.DeriveSeed(^r.Seed, uint64(r.index)), ballastBytes)
	if r.hasSuspensions {
		traffic.getPhase = r.phases.getPhase
	}
	r.result.PreparationSeconds = time.Since(start).Seconds()
	r.moveStart = getNextSecond().Add(r.Warmup + 2*r.Baseline)
	stopStalls := r.startStalls(ctx)
	err = r.startTraffic(traffic, r.result.MovingRates, r.Warmup)
	if err == nil {
		err = r.measurePeriods(ctx)
	}
	trafficEnd := time.Now()
	if err = errors.Join(err, stopStalls(), traffic.stop()); err != nil {
		return false, errors.Join(err, takeViolations(r.listPartitions()))
	}
	r.result.Streams, r.result.Phases = traffic.results, r.phases.phases
	for moveIndex, move := range r.result.Moves {
		if probe := traffic.results[formatMovingStream(moveIndex)+"/probe"]; probe != nil {
			move.WriteGapMs = 1000 * probe.GetLongestGap(r.moveStart, trafficEnd).Seconds()
		}
	}
	if err = r.checkAnswers(ctx, traffic); err != nil {
		r.result.CheckFailure = err.Error()
	}
	r.result.CheckSeconds, r.result.TotalSeconds = time.Since(trafficEnd).Seconds(), time.Since(start).Seconds()
	r.result.computeScore(&r.Config, roofline)
	return true, err
}

func (r *run) startTraffic(traffic *generator, movingRates Rates, warmup time.Duration) error {
	if r.IsIdle {
		return nil
	}
	// Separate connections keep the overwrites from queueing ahead of the measured requests.
	movingStore, movingError := traffic.newClient()
	overwriteStore, overwriteError := traffic.newClient()
	historyStore, historyError := traffic.newClient(client.WithoutRetries())
	var otherError error
	if r.usesNeighborProcess() {
		otherError = r.startNeighborProcess(traffic)
	} else {
		otherError = r.startOtherTraffic(traffic, warmup)
	}
	if err := errors.Join(otherError, movingError, overwriteError, historyError); err != nil {
		return err
	}
	getRampFactor := newWarmupRamp(warmup)
	for moveIndex, p := range r.moving {
		name := formatMovingStream(moveIndex)
		outgoing, _ := r.result.listMovesOfGroup(r.result.Moves[moveIndex].SourceGroup)
		template := workload.Stream{Store: movingStore, Model: p.Model, GetRateFactor: getRampFactor}
		counted := template
		counted.SuccessCount = &traffic.movingSuccessCount
		if r.SourceLoad > 0 {
			// A client sends no more calls than this at once. The others would wait for seconds in goroutines, whose
			// stacks overload the generator's garbage collector, so they fail at once.
			counted.MaxInFlight = multiplex.MaxSentCalls
		}
		traffic.addReadsAndWrites(name, counted, movingRates.scale(1/float64(len(outgoing))))
		template.Rate, template.HotSetBytes = r.HotReads, r.HotSetSize
		traffic.addStream(name+"/"+operationRead, template)
		traffic.addStream(name+"/probe", workload.NewProbe(movingStore, p.Model, 0))
		traffic.addStream(name+"/overwrite", workload.Stream{
			Store: overwriteStore, Model: p.Model, IsWrite: true, IsUniform: true,
			Rate: float64(r.OverwriteRate) / r.Shape.GetMeanRecordBytes(),
		})
		if !r.moveStart.IsZero() {
			traffic.addHistory(historyStore, p.Partition, r.moveStart)
		}
	}
	return nil
}

func (r *run) startOtherTraffic(traffic *generator, warmup time.Duration) error {
	otherStore, err := traffic.newClient()
	if err != nil {
		return err
	}
	shares, getRampFactor := computeShares(len(r.GroupIDs), r.Skew), newWarmupRamp(warmup)
	for index, p := range r.others {
		template := workload.Stream{Store: otherStore, Model: p.Model, GetRateFactor: getRampFactor}
		if _, incoming := r.result.listMovesOfGroup(p.initialGroup); len(incoming) > 0 && r.hasJump() &&
			!r.moveStart.IsZero() {
			template.GetRateFactor = func(now time.Time) float64 { return getRampFactor(now) * r.getJumpFactor(now) }
		}
		factor := shares[index/otherPartitionCount] * float64(len(r.GroupIDs)) / otherPartitionCount
		traffic.addReadsAndWrites(formatGroupStream(p.initialGroup), template, r.OtherRates.scale(factor))
		if r.Kill != "" && index%otherPartitionCount == 0 {
			traffic.addStream(formatGroupStream(p.initialGroup)+"/probe", workload.NewProbe(otherStore, p.Model, 0))
		}
	}
	return nil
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
	r.printf("Sending traffic for %v before the move", r.Warmup+2*r.Baseline)
	monitor := startMonitor(ctx, r.environment)
	defer monitor.stop()
	if err := sleepUntil(ctx, r.moveStart.Add(-r.Baseline)); err != nil {
		return err
	}
	usage := usagePeriods{isInMemory: isInMemory(r.directory)}
	usage.beforeBaseline = monitor.takeSnapshot()
	activity := startActivityTracker(ctx, r.environment)
	defer activity.stop()
	if err := sleepUntil(ctx, r.moveStart); err != nil {
		return err
	}
	usage.beforeMove = monitor.takeSnapshot()
	activity.endBaseline()

	var faults errgroup.Group
	faultContext, cancelFaults := context.WithCancel(ctx)
	defer func() {
		cancelFaults()
		_ = faults.Wait()
	}()
	if err := r.performMoves(ctx, func() {
		faults.Go(func() error { return r.performFault(faultContext) })
	}); err != nil {
		return err
	}
	usage.afterMove = monitor.takeSnapshot()
	moveEnd := getNextSecond()
	r.result.MoveStartSecond, r.result.MoveEndSecond = r.moveStart.Unix(), moveEnd.Unix()

	cleanup := r.startCleanupWatch(faultContext, activity)
	r.printf("Sending traffic for another %v", r.After)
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
	r.result.BaselineStealPercent = computeStealPercent(usage.beforeBaseline, usage.beforeMove)
	r.result.MoveStealPercent = computeStealPercent(usage.beforeMove, usage.afterMove)
	r.result.GeneratorCores = Number((usage.afterMove.generatorCPUSeconds - usage.beforeMove.generatorCPUSeconds) /
		usage.afterMove.time.Sub(usage.beforeMove.time).Seconds())
	r.result.MachineBusyPercent = computeBusyPercent(usage.beforeMove, usage.afterMove)
	r.result.CleanupSeconds = <-cleanup
	r.result.EndSecond = time.Now().Unix()
	return context.Cause(ctx)
}

// checkAnswers checks the history, every key and digest, and the replicas of the moved partitions.
// Only the last run scans the other partitions, which still hold the effects of all runs.
func (r *run) checkAnswers(ctx context.Context, traffic *generator) error {
	errs := []error{r.waitUntilCurrent(ctx)}
	var replicas errgroup.Group
	for _, move := range r.result.Moves {
		replicas.Go(func() error { return r.verifyReplicas(ctx, move.Partition, move.DestinationGroup) })
	}
	if !r.IsIdle {
		r.result.HistoryOutcomes = traffic.history.CountOutcomes()
		r.printf("Checking that %d operations on contended keys are linearizable", len(traffic.history.Operations))
		if err := traffic.history.Check(historyCheckTimeout, 0); err != nil {
			r.result.FailedHistory = &traffic.history
			errs = append(errs, err)
		}
	}
	scanned := r.moving
	if r.isLastOnData {
		scanned = r.listPartitions()
	}
	return errors.Join(append(errs, r.verifyPartitions(ctx, scanned, true), takeViolations(r.others),
		replicas.Wait())...)
}
