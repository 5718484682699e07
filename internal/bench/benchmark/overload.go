package benchmark

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

const (
	overloadWarmup = 2 * time.Second
	// The acknowledgement of a move follows its cutover by less than this.
	acknowledgementDelay = 500 * time.Millisecond
	overloadMoveTimeout  = 5 * time.Minute
)

// OverloadConfig describes a benchmark of fair shares: one partition gets more requests than its group can serve,
// beside neighbors with ordinary traffic. The neighbors are in the first of GroupIDs.
type OverloadConfig struct {
	ClusterConfig
	Kind OverloadKind `json:"kind"`
	// Factor is the offered load, as a multiple of the capacity.
	Factor float64 `json:"factor"`
	// Capacity, unless it is 0, replaces the measured capacity of a kind whose unit is requests/s.
	Capacity float64 `json:"capacity"`
	// ClientCount clients, each with its own connections, share those requests.
	ClientCount int `json:"client_count"`
	// HasCutover begins the overload in the second group, and measures from its partition's cutover to the first.
	HasCutover bool `json:"cutover"`
	// Size is the logical size of the overloaded partition, and that of its neighbors together.
	Size          uint64        `json:"size_bytes"`
	NeighborRates Rates         `json:"neighbor_rates"`
	Baseline      time.Duration `json:"baseline_ns"`
	Duration      time.Duration `json:"duration_ns"`
	// SenderCommand starts a process that calls ServeOverload. In this process the overload would delay the
	// neighbors' requests before they are sent.
	SenderCommand []string `json:"-"`
}

// Validate returns an error that names each invalid setting.
func (c *OverloadConfig) Validate() error {
	minGroupCount := 1
	if c.HasCutover {
		minGroupCount = 2
	}
	errs := []error{
		c.validate(minGroupCount), c.NeighborRates.validate(),
		validateSeconds("baseline", c.Baseline, time.Second), validateSeconds("duration", c.Duration, time.Second),
	}
	if _, found := overloadKinds[c.Kind]; !found {
		errs = append(errs, fmt.Errorf("kind %q is not one of %s", c.Kind, OverloadKindNames))
	}
	if !(c.Factor > 0 && c.Factor <= 100 && c.Capacity >= 0 && c.Capacity <= 1e7) {
		errs = append(errs, fmt.Errorf("factor %v must be in (0, 100], and capacity %v in [0, 10,000,000]",
			c.Factor, c.Capacity))
	}
	if c.ClientCount < 1 || c.ClientCount > 256 || c.Size < 1e5 {
		errs = append(errs, fmt.Errorf("client count %d must be 1 to 256, and size %d at least 100 kB",
			c.ClientCount, c.Size))
	}
	if c.KeepData {
		errs = append(errs, errors.New("an overload benchmark cannot keep its data"))
	}
	return errors.Join(errs...)
}

// OverloadReport is the result of RunOverload.
type OverloadReport struct {
	Version int            `json:"version"`
	Config  OverloadConfig `json:"config"`
	Machine *Machine       `json:"machine"`
	// Capacity is what the partition got without neighbors, in Unit.
	Capacity float64 `json:"capacity"`
	Unit     string  `json:"unit"`
	// The Unix seconds in [StartSecond, EndSecond) are compared with the baseline.
	StartSecond int64            `json:"start_unix_second"`
	EndSecond   int64            `json:"end_unix_second"`
	Overloaded  OverloadResult   `json:"overloaded"`
	Neighbors   []NeighborResult `json:"neighbors"`
	// SendDelayP99Ms is that of the neighbors' generator.
	SendDelayP99Ms Number                            `json:"send_delay_p99_ms"`
	Streams        map[string]*workload.StreamResult `json:"streams"`
	CheckFailure   string                            `json:"check_failure,omitempty"`
}

// NeighborResult compares the neighbors' reads or writes under the overload with their baseline.
type NeighborResult struct {
	Operation        string `json:"operation"`
	BaselineP99Ms    Number `json:"baseline_p99_ms"`
	P99Ms            Number `json:"p99_ms"`
	Ratio            Number `json:"ratio"`
	WorstSecondRatio Number `json:"worst_second_ratio"`
	RequestCount     uint64 `json:"request_count"`
	FailureCount     uint64 `json:"failure_count"`
	// SecondP99sMs has the p99 of each compared second, which tells an overload's onset from its steady state.
	SecondP99sMs []Number `json:"second_p99s_ms"`
}

func (c *OverloadConfig) definePartition(index uint64, name string, shape workload.Shape, size uint64) (partition, error) {
	return newPartition(fmt.Sprintf("overload-%d-%s", c.Seed, name), c.GroupIDs[0], shape,
		workload.DeriveSeed(c.Seed, index), size)
}

func (c *OverloadConfig) defineOverloadedPartition() (partition, error) {
	p, err := c.definePartition(0, "overloaded", overloadKinds[c.Kind].shape, c.Size)
	if c.HasCutover {
		p.initialGroup = c.GroupIDs[1]
	}
	return p, err
}

// RunOverload measures the capacity, the neighbors' baseline and the overload, and checks every answer. With an error
// from that check it also returns the report.
func RunOverload(ctx context.Context, config OverloadConfig) (report *OverloadReport, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	var neighbors []partition
	for index := uint64(1); index <= otherPartitionCount; index++ {
		p, err := config.definePartition(index, fmt.Sprintf("neighbor-%d", index), workload.ShapeSmall,
			config.Size/otherPartitionCount)
		if err != nil {
			return nil, err
		}
		neighbors = append(neighbors, p)
	}
	e, err := openEnvironment(ctx, config.ClusterConfig, config.Profile)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, e.close()) }()
	if err := e.loadPartitions(ctx, neighbors); err != nil {
		return nil, err
	}
	senderConfig := config
	senderConfig.ClusterConfig = e.describeConnection(config.ClusterConfig)
	sender, err := startOverloadProcess(ctx, config.SenderCommand, overloadGreeting{senderConfig, config.Binary})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, sender.close()) }()
	report = &OverloadReport{
		Version: reportVersion, Config: config, Machine: e.describeMachine(), Unit: overloadKinds[config.Kind].getUnit(),
	}
	e.printf("Measuring the capacity for %s", config.Kind)
	if err := sender.call(stepCapacity, &report.Capacity); err != nil {
		return nil, err
	}
	if err := report.measureNeighbors(ctx, e, sender, neighbors); err != nil {
		return nil, err
	}
	if err = errors.Join(e.verifyPartitions(ctx, neighbors, true), sender.call(stepVerify, nil)); err != nil {
		report.CheckFailure = err.Error()
	}
	return report, err
}

func (r *OverloadReport) measureNeighbors(
	ctx context.Context, e *environment, sender *overloadProcess, neighbors []partition,
) error {
	traffic := newGenerator(ctx, e, ^r.Config.Seed, minBallastBytes)
	defer func() { _ = traffic.stop() }()
	store, err := traffic.newClient()
	if err != nil {
		return err
	}
	for _, p := range neighbors {
		template := workload.Stream{Store: store, Model: p.Model, GetRateFactor: newWarmupRamp(overloadWarmup)}
		traffic.addReadsAndWrites("neighbors", template, r.Config.NeighborRates.scale(1.0/otherPartitionCount))
	}
	baselineEnd := getNextSecond().Add(overloadWarmup + r.Config.Baseline)
	e.printf("The capacity is %.0f %s; sending the neighbors' traffic alone", r.Capacity, r.Unit)
	if err := sleepUntil(ctx, baselineEnd); err != nil {
		return err
	}
	e.printf("Offering %v times the capacity", r.Config.Factor)
	if err := sender.call(stepStart, nil); err != nil {
		return err
	}
	r.StartSecond = time.Now().Unix()
	if r.Config.HasCutover {
		if err := r.moveOverloadedPartition(ctx, e); err != nil {
			return err
		}
		r.StartSecond = time.Now().Add(-acknowledgementDelay).Unix()
	}
	r.EndSecond = time.Now().Add(r.Config.Duration).Unix()
	if err := sender.call(stepMark, nil); err != nil {
		return err
	}
	if err := sleepUntil(ctx, time.Unix(r.EndSecond, 0)); err != nil {
		return err
	}
	if err := errors.Join(sender.call(stepStop, &r.Overloaded), traffic.stop()); err != nil {
		return err
	}
	r.Streams, r.SendDelayP99Ms = traffic.results, computeSendDelayP99(traffic.results)
	r.compareNeighbors(baselineEnd.Unix())
	return nil
}

func (r *OverloadReport) moveOverloadedPartition(ctx context.Context, e *environment) error {
	ctx, cancel := context.WithTimeout(ctx, overloadMoveTimeout)
	defer cancel()
	p, err := r.Config.defineOverloadedPartition()
	if err != nil {
		return err
	}
	mover := &run{benchmark: &benchmark{environment: e, Config: Config{MoveCount: 1}}}
	result := &MoveResult{Partition: p.Partition, SourceGroup: p.initialGroup, DestinationGroup: r.Config.GroupIDs[0]}
	return mover.moveUntilAcknowledged(ctx, result, time.Now(), func(*bulkmoverpb.MoveProgress) {})
}

func (r *OverloadReport) compareNeighbors(baselineEnd int64) {
	for _, operation := range []string{operationRead, operationWrite} {
		stream := r.Streams["neighbors/"+operation]
		if stream == nil {
			continue
		}
		baseline := stream.Latencies.SumRange(baselineEnd-int64(r.Config.Baseline/time.Second), baselineEnd)
		during := stream.Latencies.SumRange(r.StartSecond, r.EndSecond)
		result := NeighborResult{
			Operation: operation, BaselineP99Ms: Number(baseline.GetQuantile(0.99)),
			P99Ms: Number(during.GetQuantile(0.99)), RequestCount: during.GetCount(), FailureCount: during.FailureCount,
		}
		_, worstP99 := findWorstWindow(stream.Latencies, r.StartSecond, r.EndSecond, 1, 1)
		result.Ratio, result.WorstSecondRatio = result.P99Ms/result.BaselineP99Ms, worstP99/result.BaselineP99Ms
		for second := r.StartSecond; second < r.EndSecond; second++ {
			result.SecondP99sMs = append(result.SecondP99sMs, Number(stream.Latencies.SumRange(second, second+1).GetQuantile(0.99)))
		}
		r.Neighbors = append(r.Neighbors, result)
	}
}

// FormatText returns the report as a table, and a summary in the last line.
func (r *OverloadReport) FormatText() string {
	b := newTextBuilder()
	b.addLine("profile %s, seed %d", r.Config.Profile, r.Config.Seed)
	b.addMachine(r.Machine)
	b.addLine("\nneighbors\tbaseline p99 ms\tp99 ms\tratio\tworst 1 s ratio\tfailed")
	ratios, failureCount := []Number{0}, uint64(0)
	for _, n := range r.Neighbors {
		b.addLine("%ss\t%v\t%v\t%v\t%v\t%d of %d", n.Operation, n.BaselineP99Ms, n.P99Ms, n.Ratio, n.WorstSecondRatio,
			n.FailureCount, n.RequestCount)
		ratios, failureCount = append(ratios, n.Ratio), failureCount+n.FailureCount
	}
	for _, n := range r.Neighbors {
		b.addLine("p99 of %ss by second, ms: %v", n.Operation, n.SecondP99sMs)
	}
	b.addLine("generator send delay p99 %v ms", r.SendDelayP99Ms)
	b.addStreamErrors(r.Streams)
	o := r.Overloaded
	b.addLine("\noverloaded partition: %d requests failed, and the limit in flight left %d unsent; successful p99 %v ms",
		o.FailureCount, o.UnsentCount, o.SuccessfulP99Ms)
	if o.FirstError != "" {
		b.addLine("its first failed request: %s", o.FirstError)
	}
	if r.CheckFailure != "" {
		b.addLine("a check failed")
	}
	b.addLine("summary of %s at %v times the capacity of %.0f %s: goodput %.0f (%.0f%%), neighbors' ratio %v, %d failed",
		r.Config.Kind, r.Config.Factor, r.Capacity, r.Unit, o.Goodput, 100*o.Goodput/r.Capacity, slices.Max(ratios),
		failureCount)
	return b.finish()
}
