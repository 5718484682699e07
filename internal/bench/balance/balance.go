// Package balance measures the balancer on a local cluster of real processes. It changes the traffic or adds groups,
// gives no command after enabling the balancer, and checks every answer.
package balance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// The scenarios.
const (
	// Hot makes group 1 four times as loaded as the mean.
	Hot = "hot"
	// Grow adds a quarter as many groups, and kills the control leader once the first move has started.
	Grow = "grow"
	// Jump gives another partition three times a group's load in each half of the window.
	Jump = "jump"
	// HotKey and Append give group 1 three times a group's load, as reads of one key, or as writes of rising keys.
	HotKey, Append = "hot-key", "append"
)

const (
	// spread is the standard deviation of the logarithms of the partitions' sizes, and of their rates.
	spread = 0.5
	// writeShare of the requests are writes.
	writeShare = 0.1
	// hotFactor is the hot group's load as a multiple of the mean.
	hotFactor = 4
	// finalDuration is how long the final load is measured.
	finalDuration = 10 * time.Second
	// concurrency bounds the partitions that are loaded or verified at once.
	concurrency = 4
)

// Config describes one run.
type Config struct {
	Scenario   string `json:"scenario"`
	GroupCount int    `json:"groups"`
	// PartitionCount, GroupBytes and GroupRate are for each initial group. The rate is in requests per second.
	PartitionCount int     `json:"partitions_per_group"`
	GroupBytes     uint64  `json:"bytes_per_group"`
	GroupRate      float64 `json:"requests_per_second_per_group"`
	// PermitsSplits gives every partition an atomic prefix. With Hot, a single partition then gets the additional load.
	PermitsSplits bool `json:"permits_splits"`
	// Window and MaxMoveCount are the balancer's settings.
	Window       time.Duration `json:"window_ns"`
	MaxMoveCount uint32        `json:"max_moves"`
	// Baseline is the traffic before the change. Duration is the longest wait for a balance, or else the length of the run.
	Baseline time.Duration `json:"baseline_ns"`
	Duration time.Duration `json:"duration_ns"`
	Seed     uint64        `json:"seed"`

	// Cluster's Directory is the parent of a temporary one, and its GroupCount is ignored.
	Cluster localcluster.Config `json:"-"`
	// OnStep receives a line for each step.
	OnStep func(string) `json:"-"`
}

// Validate returns an error that names the first invalid field.
func (c Config) Validate() error {
	switch {
	case !slices.Contains([]string{Hot, Grow, Jump, HotKey, Append}, c.Scenario):
		return fmt.Errorf("the scenario is %q; expected %s, %s, %s, %s or %s", c.Scenario, Hot, Grow, Jump, HotKey, Append)
	case c.GroupCount < 2 || c.Scenario == Hot && c.GroupCount <= hotFactor:
		return fmt.Errorf("there are %d groups; a run needs 2, and the scenario %s needs %d", c.GroupCount, Hot, hotFactor+1)
	case c.PartitionCount < 1 || c.GroupBytes < 100_000*uint64(c.PartitionCount):
		return fmt.Errorf("a group has %d partitions and %d bytes; it needs a partition, and 100 kB for each", c.PartitionCount, c.GroupBytes)
	case !(c.GroupRate > 0) || c.Window < time.Second || c.Baseline < time.Second || c.Duration < time.Second:
		return errors.New("the rate must be positive, and the window, the baseline and the duration at least 1s")
	}
	return nil
}

// partition is one partition and its traffic.
type partition struct {
	*workload.Model
	initialGroup uint64
	bytes, rate  float64
	// factorBits has the bits of the float64 that multiplies rate.
	factorBits atomic.Uint64
	// results is complete once the traffic has stopped. It is indexed by isWrite.
	results [2]*workload.StreamResult
}

func (p *partition) setFactor(factor float64) { p.factorBits.Store(math.Float64bits(factor)) }

func (p *partition) getFactor(time.Time) float64 { return math.Float64frombits(p.factorBits.Load()) }

type run struct {
	Config
	random     *rand.Rand
	cluster    *localcluster.Cluster
	client     *client.Client
	partitions []*partition
	report     *Report
	// samples has the groups' loads and sizes, once per second since the change.
	samples []sample
}

// Run returns the report of one run. If only a check of the answers fails, it returns the report with the error.
func Run(ctx context.Context, config Config) (_ *Report, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	r := &run{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), report: &Report{Config: config}}
	if config.Cluster.Directory, err = os.MkdirTemp(config.Cluster.Directory, "bulkmover-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(config.Cluster.Directory)) }()
	config.Cluster.GroupCount = config.GroupCount
	r.printf("Starting %d groups in %s", config.GroupCount, config.Cluster.Directory)
	if r.cluster, err = localcluster.Start(ctx, config.Cluster); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	if r.client, err = r.cluster.NewClient(); err != nil {
		return nil, err
	}
	defer r.client.Close()
	if err := r.loadPartitions(ctx); err != nil {
		return nil, err
	}
	if err := r.measure(ctx); err != nil {
		return nil, err
	}
	r.printf("Checking every record")
	return r.report, r.visitPartitions(ctx, func(ctx context.Context, each *partition) error {
		_, err := each.Verify(ctx, r.client)
		return errors.Join(err, each.TakeViolations())
	})
}

func (r *run) printf(format string, arguments ...any) { r.OnStep(fmt.Sprintf(format, arguments...)) }

func (r *run) visitPartitions(ctx context.Context, visit func(context.Context, *partition) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(concurrency)
	for _, each := range r.partitions {
		visits.Go(func() error { return visit(ctx, each) })
	}
	return visits.Wait()
}

// drawShares returns a log-normal share for each partition of a group.
func (r *run) drawShares() []float64 {
	shares, sum := make([]float64, r.PartitionCount), 0.0
	for index := range shares {
		shares[index] = math.Exp(spread * r.random.NormFloat64())
		sum += shares[index]
	}
	for index := range shares {
		shares[index] /= sum
	}
	return shares
}

func (r *run) loadPartitions(ctx context.Context) error {
	for group := uint64(1); group <= uint64(r.GroupCount); group++ {
		sizes, rates := r.drawShares(), r.drawShares()
		for index := range r.PartitionCount {
			added := &partition{initialGroup: group, bytes: sizes[index] * float64(r.GroupBytes), rate: rates[index] * r.GroupRate}
			dataset, err := workload.NewDataset(fmt.Sprintf("p%d-%d", group, index), workload.ShapeBlobs, r.random.Uint64(), uint64(added.bytes))
			if err != nil {
				return err
			}
			added.Model, r.partitions = workload.NewModel(dataset), append(r.partitions, added)
			added.setFactor(1)
		}
	}
	r.printf("Loading %d partitions", len(r.partitions))
	return r.visitPartitions(ctx, func(ctx context.Context, each *partition) error {
		_, err := r.client.Admin().CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: each.Partition, Group: each.initialGroup})
		if err == nil {
			err = each.Load(ctx, r.client, &atomic.Uint64{})
		}
		if err == nil && r.PermitsSplits {
			err = r.permitSplits(ctx, each.Partition)
		}
		return err
	})
}

func (r *run) permitSplits(ctx context.Context, name string) error {
	_, err := r.client.Admin().SetAtomicPrefix(ctx, &bulkmoverpb.SetAtomicPrefixRequest{Name: name, AtomicPrefix: &bulkmoverpb.AtomicPrefix{}})
	return err
}

// measure enables the balancer, runs the baseline and the scenario, and fills the report.
func (r *run) measure(ctx context.Context) (err error) {
	trafficContext, stopTraffic := context.WithCancel(ctx)
	defer stopTraffic()
	var traffic errgroup.Group
	for _, each := range r.partitions {
		for index, share := range []float64{1 - writeShare, writeShare} {
			stream := workload.Stream{
				Store: r.client, Model: each.Model, Seed: r.random.Uint64(), IsWrite: index == 1, IsUniform: true,
				Rate: share * each.rate, GetRateFactor: each.getFactor,
			}
			traffic.Go(func() (err error) {
				each.results[index], err = stream.Run(trafficContext)
				return err
			})
		}
	}
	periods, err := r.runScenario(trafficContext, &traffic)
	stopTraffic()
	if err = errors.Join(err, traffic.Wait()); err != nil {
		return err
	}
	return r.fillReport(ctx, periods)
}

// periods has the start of the baseline, that of the change, and the end of the balancer's work.
type periods struct{ baselineStart, changeStart, end time.Time }

func (r *run) runScenario(ctx context.Context, traffic *errgroup.Group) (result periods, err error) {
	_, err = r.client.Admin().UpdateBalancer(ctx, &bulkmoverpb.UpdateBalancerRequest{
		IsEnabled: new(true), WindowMs: new(uint64(r.Window.Milliseconds())), MaxMoveCount: &r.MaxMoveCount,
	})
	if err != nil {
		return result, err
	}
	r.printf("The balancer is enabled; measuring the baseline")
	if err := notify.Sleep(ctx, r.Window+2*bulkmoverpb.LoadInterval); err != nil {
		return result, err
	}
	result.baselineStart = time.Now()
	startCPUSeconds, startError := r.sumCPUSeconds(ctx)
	sleepError := notify.Sleep(ctx, r.Baseline)
	endCPUSeconds, endError := r.sumCPUSeconds(ctx)
	if err := cmp.Or(startError, sleepError, endError); err != nil {
		return result, err
	}
	r.report.BaselineCores = (endCPUSeconds - startCPUSeconds) / r.Baseline.Seconds()
	r.printf("Starting the scenario %s", r.Scenario)
	result.changeStart = time.Now()
	if err := r.startChange(ctx, traffic); err != nil {
		return result, err
	}
	result.end, err = r.watchCluster(ctx, result.changeStart)
	return result, err
}
