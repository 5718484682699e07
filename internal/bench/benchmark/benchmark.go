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

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

// otherPartitionCount is the number of partitions per group that do not move.
const otherPartitionCount = 2

type benchmark struct {
	*environment
	Config
	moving []partition // one per move
	others []partition
}

// Run loads the data and performs config.RunCount runs; each moves the partitions back. With an error it also returns
// the report of the runs so far, if there is one. A wrong answer or a failed move is an error; a low score is not.
func Run(ctx context.Context, config Config) (report *Report, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.needsFaultFiles = config.getFaultKind() != FaultKill
	b := &benchmark{Config: config}
	if err := b.definePartitions(); err != nil {
		return nil, err
	}
	initialProfile := profileNative
	if config.SkipPreparation {
		initialProfile = config.Profile
	}
	if b.environment, err = openEnvironment(ctx, config.ClusterConfig, initialProfile); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.close()) }()

	report = &Report{Version: reportVersion, Config: config, Machine: b.describeMachine()}
	if err := b.loadPartitions(ctx, slices.Concat(b.moving, b.others)); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.saveModels(slices.Concat(b.moving, b.others))) }()
	if !config.SkipPreparation && config.RunCount > 0 {
		if report.Roofline, err = b.measureRoofline(ctx); err != nil {
			return nil, err
		}
	}
	for runIndex := 0; runIndex < config.RunCount && err == nil; runIndex++ {
		var result *RunResult
		if result, err = b.performRun(ctx, runIndex, report.Roofline); result != nil {
			report.addRun(result)
		}
	}
	if len(report.Runs) == 0 {
		return nil, err
	}
	return report, err
}

func (b *benchmark) definePartitions() error {
	var errs []error
	define := func(name string, group uint64, shape workload.Shape, size uint64) partition {
		seed := workload.DeriveSeed(b.Seed, uint64(len(errs)))
		p, err := newPartition(fmt.Sprintf("bench-%d-%s", b.Seed, name), group, shape, seed, size)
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
