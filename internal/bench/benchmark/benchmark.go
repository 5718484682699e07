// Package benchmark measures partition moves under foreground traffic, and traffic alone, on a local
// or an existing cluster, and checks every answer.
//
// A benchmark owns the partitions that it creates and, if it is local, the cluster and its directory.
// It removes them before it returns, unless ClusterConfig.KeepData is set.
package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

// otherPartitionCount is the number of partitions per group that do not move.
const otherPartitionCount = 2

// benchmark is one data set, and the cluster that holds it.
type benchmark struct {
	*environment
	Config
	moving []partition // one per move
	others []partition
}

// Run loads the data and performs config.RunCount runs of each variant; each moves the partitions back. With an error
// it also returns the report of the runs so far, if there is one. A wrong answer or a failed move is an error; a low
// score is not.
func Run(ctx context.Context, config Config) (report *Report, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.needsFaultFiles = config.getFaultKind() != FaultKill
	report = &Report{Version: reportVersion, Config: config}
	start := time.Now()
	benchmarks := map[string]*benchmark{} // by Variant.Binary; at most one has a running cluster
	defer func() {
		for _, b := range benchmarks {
			err = errors.Join(err, b.saveModels(b.listPartitions()), b.close())
		}
	}()
	var current *benchmark
	for _, variant := range config.listVariants() {
		if benchmarks[variant.Binary] != nil {
			continue
		}
		if err := current.stopCluster(); err != nil {
			return nil, err
		}
		if current, err = openBenchmark(ctx, config, variant); err != nil {
			return nil, err
		}
		benchmarks[variant.Binary] = current
	}
	report.Machine, report.LoadSeconds = current.describeMachine(), time.Since(start).Seconds()
	if !config.SkipPreparation && config.RunCount > 0 {
		if report.Roofline, err = current.measureRoofline(ctx); err != nil {
			return nil, err
		}
	}
	for index, plan := range config.planRuns() {
		if next := benchmarks[plan.variant.Binary]; next != current {
			if err = current.stopCluster(); err != nil {
				break
			}
			current = next
		}
		if err = current.addRun(ctx, report, index, plan); err != nil {
			break
		}
	}
	if len(report.Runs) == 0 {
		return nil, err
	}
	return report, err
}

// openBenchmark loads the data set of variant's binary.
func openBenchmark(ctx context.Context, config Config, variant Variant) (b *benchmark, err error) {
	b = &benchmark{Config: config}
	if err := b.definePartitions(); err != nil {
		return nil, err
	}
	cluster, initialProfile := config.ClusterConfig, profileNative
	if variant.Binary != "" {
		cluster.Binary, cluster.directorySuffix = variant.Binary, "-"+variant.Name
	}
	if config.SkipPreparation {
		initialProfile = config.Profile
	}
	if b.environment, err = openEnvironment(ctx, cluster, initialProfile); err != nil {
		return nil, err
	}
	if err = b.checkKeptPartitions(ctx); err == nil {
		err = b.loadPartitions(ctx, b.listPartitions())
	}
	if err == nil && !config.SkipPreparation && config.RunCount > 0 && config.isLocal() {
		err = b.waitUntilSettled(ctx) // Compactions end sooner without the profile.
	}
	if err != nil {
		return nil, errors.Join(err, b.close())
	}
	return b, nil
}

func (b *benchmark) listPartitions() []partition { return slices.Concat(b.moving, b.others) }

// stopCluster frees the machine for the local cluster of another data set. b may be nil.
func (b *benchmark) stopCluster() error {
	if b == nil {
		return nil
	}
	return errors.Join(b.saveModels(b.listPartitions()), b.disconnect())
}

// addRun performs a run, and adds its result to report.
func (b *benchmark) addRun(ctx context.Context, report *Report, index int, plan runPlan) error {
	result := &RunResult{Number: len(report.Runs) + 1, Variant: plan.variant.Name}
	if plan.hasSuspensions {
		result.Number--
		b.printf("Repeating %s with suspensions", result.formatName())
	} else if len(b.planRuns()) > 1 {
		b.printf("Starting %s of %d", result.formatName(), b.RunCount*len(b.listVariants()))
	}
	r := &run{benchmark: b, runPlan: plan, index: index, result: result}
	isMeasured, err := r.performRun(ctx, report.Roofline)
	if !isMeasured {
		return err
	}
	report.addRun(result)
	if len(b.planRuns()) > 1 && plan.hasSuspensions == b.IsPaired {
		b.printf("%s", report.Runs[len(report.Runs)-1].formatSummary())
	}
	return err
}

func (b *benchmark) definePartitions() error {
	var errs []error
	define := func(name string, group uint64, shape workload.Shape, size uint64) partition {
		seed := workload.DeriveSeed(b.Seed, uint64(len(errs)))
		p, err := newPartition(b.getNamePrefix()+name, group, shape, seed, size)
		errs = append(errs, err)
		return p
	}
	for moveIndex := range b.MoveCount {
		source, _ := b.getMoveGroups(moveIndex)
		b.moving = append(b.moving, define(fmt.Sprintf("moving-%d", moveIndex+1), source, b.Shape, b.Size))
	}
	for _, group := range b.GroupIDs {
		for i := 0; i < otherPartitionCount && b.OtherSize > 0; i++ {
			name := fmt.Sprintf("group-%d-other-%d", group, i+1)
			b.others = append(b.others,
				define(name, group, cmp.Or(b.OtherShape, workload.ShapeSmall), b.OtherSize/otherPartitionCount))
		}
	}
	return errors.Join(errs...)
}

func (b *benchmark) getNamePrefix() string { return fmt.Sprintf("bench-%d-", b.Seed) }
