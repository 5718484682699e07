package benchmark

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
)

// OverloadKind names the requests of an overload.
type OverloadKind string

// OverloadKindNames lists the kinds.
const OverloadKindNames = "gets, scans, writes, graph, batches or import"

const (
	// The search for a capacity starts at firstOverloadRate requests/s, and counts for overloadStepDuration per step.
	firstOverloadRate    = 20_000
	overloadStepWarmup   = 250 * time.Millisecond
	overloadStepDuration = 750 * time.Millisecond
	overloadBatchBytes   = 1 << 20
)

// overloadKind has addStreams or write.
type overloadKind struct {
	shape workload.Shape
	// addStreams adds open-loop requests at template.Rate.
	addStreams func(traffic *generator, template workload.Stream)
	// write is closed-loop: it rewrites the loaded records from rank on, until ctx ends. The capacity is the MB/s of
	// writerCount such writers, and an overload multiplies their number.
	write       func(s *overloadSender, ctx context.Context, store workload.Store, rank uint64) error
	writerCount int
}

func newStreamKind(shape workload.Shape, isWrite, isMultiKey bool) overloadKind {
	return overloadKind{shape: shape, addStreams: func(traffic *generator, template workload.Stream) {
		template.IsWrite, template.IsMultiKey = isWrite, isMultiKey
		traffic.addStream("overload", template)
	}}
}

var overloadKinds = map[OverloadKind]overloadKind{
	"gets":   newStreamKind(workload.ShapeSmall, false, false),
	"scans":  newStreamKind(workload.ShapeGraph, false, true),
	"writes": newStreamKind(workload.ShapeSmall, true, false),
	"graph": {shape: workload.ShapeGraph, addStreams: func(traffic *generator, template workload.Stream) {
		traffic.addReadsAndWrites("overload", template, Rates{Reads: template.Rate})
	}},
	"batches": {shape: workload.ShapeSmall, write: (*overloadSender).writeBatches, writerCount: 4},
	"import":  {shape: workload.ShapeEdges, write: (*overloadSender).runImport, writerCount: 1},
}

func (k overloadKind) getUnit() string {
	if k.write != nil {
		return "MB/s"
	}
	return "requests/s"
}

// OverloadResult describes the requests of the overloaded partition. Only Goodput omits the time before a cutover.
type OverloadResult struct {
	// Goodput is in OverloadReport.Unit. An import's is that of the last bulkmoverpb.LoadInterval.
	Goodput         float64 `json:"goodput"`
	SuccessfulP99Ms Number  `json:"successful_p99_ms"`
	// FailureCount counts the requests that were sent and failed after their retries.
	FailureCount uint64 `json:"failure_count"`
	UnsentCount  uint64 `json:"unsent_count"`
	FirstError   string `json:"first_error,omitempty"`
}

// overloadSender is the state of ServeOverload.
type overloadSender struct {
	OverloadConfig
	environment *environment
	partition   partition
	// traffic is nil before the first start.
	traffic *generator
	// servedCount counts successful requests, or the bytes of a kind that writes in a closed loop.
	servedCount atomic.Int64
	// offeredRate is in requests/s.
	offeredRate atomic.Int64
	markedAt    time.Time
	markedCount int64

	// batchMutex guards batches, which holds the results of writeBatches.
	batchMutex sync.Mutex
	batches    workload.Histogram
}

func (s *overloadSender) performStep(ctx context.Context, step overloadStep) (answer any, err error) {
	switch step {
	case stepCapacity:
		if err = s.environment.loadPartitions(ctx, []partition{s.partition}); err == nil {
			s.Capacity, err = s.measureCapacity(ctx)
		}
		if err == nil {
			// Nothing that allocates the generator's heap may overlap the neighbors' measurement.
			s.traffic, s.batches = newGenerator(ctx, s.environment, s.Seed+1, minBallastBytes), workload.Histogram{}
		}
		return s.Capacity, err
	case stepStart:
		s.offeredRate.Store(max(int64(s.Capacity*s.Factor), 1))
		return nil, s.startTraffic(s.Factor)
	case stepMark:
		s.markInterval()
		return nil, nil
	case stepStop:
		return s.finishOverload(ctx)
	default:
		return nil, s.environment.verifyPartitions(ctx, []partition{s.partition}, true)
	}
}

func (s *overloadSender) markInterval() { s.markedAt, s.markedCount = time.Now(), s.servedCount.Load() }

// getServedRate returns the rate since markInterval, in the kind's unit. An import buffers its input, so its rate is the
// one that the group reports.
func (s *overloadSender) getServedRate(ctx context.Context) (float64, error) {
	if s.Kind == "import" {
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		described, err := s.environment.client.Admin().GetPartition(ctx, &bulkmoverpb.PartitionRequest{Name: s.partition.Partition})
		return described.GetLoad().GetWriteBytesPerSecond() / 1e6, err
	}
	rate := float64(s.servedCount.Load()-s.markedCount) / time.Since(s.markedAt).Seconds()
	if overloadKinds[s.Kind].write != nil {
		return rate / 1e6, nil
	}
	return rate, nil
}

func (s *overloadSender) measureServedRate(ctx context.Context, warmup, duration time.Duration) (float64, error) {
	if err := sleepUntil(ctx, time.Now().Add(warmup)); err != nil {
		return 0, err
	}
	s.markInterval()
	if err := sleepUntil(ctx, s.markedAt.Add(duration)); err != nil {
		return 0, err
	}
	return s.getServedRate(ctx)
}

func (s *overloadSender) measureCapacity(ctx context.Context) (capacity float64, err error) {
	isClosedLoop := overloadKinds[s.Kind].write != nil
	if s.Capacity > 0 && !isClosedLoop {
		return s.Capacity, nil
	}
	s.offeredRate.Store(firstOverloadRate)
	s.traffic = newGenerator(ctx, s.environment, s.Seed, minBallastBytes)
	defer func() { err = errors.Join(err, s.stopTraffic()) }()
	if err := s.startTraffic(1); err != nil {
		return 0, err
	}
	if isClosedLoop {
		return s.measureServedRate(ctx, capacityWarmup, capacityStepDuration)
	}
	capacity, err = findCapacity(func(offered float64) (float64, error) {
		s.offeredRate.Store(int64(offered * firstOverloadRate))
		served, err := s.measureServedRate(ctx, overloadStepWarmup, overloadStepDuration)
		return served / firstOverloadRate, err
	})
	return capacity * firstOverloadRate, err
}

// startTraffic sends offeredRate or, in a closed loop, starts writerFactor times the kind's writers.
func (s *overloadSender) startTraffic(writerFactor float64) error {
	kind, traffic, senderCount := overloadKinds[s.Kind], s.traffic, s.ClientCount
	if kind.write != nil {
		senderCount = int(math.Ceil(writerFactor * float64(kind.writerCount)))
	}
	for index := range senderCount {
		store, err := traffic.newClient()
		if err != nil {
			return err
		}
		if kind.write != nil {
			rank := s.partition.KeyCount * uint64(index) / uint64(senderCount)
			traffic.group.Go(func() error { return kind.write(s, traffic.ctx, store, rank) })
			continue
		}
		kind.addStreams(traffic, workload.Stream{
			Store: store, Model: s.partition.Model, Rate: 1 / float64(senderCount), SuccessCount: &s.servedCount,
			GetRateFactor: func(time.Time) float64 { return float64(s.offeredRate.Load()) },
			MaxInFlight:   multiplex.MaxSentCalls,
		})
	}
	return nil
}

func (s *overloadSender) stopTraffic() error {
	if s.traffic == nil {
		return nil
	}
	return s.traffic.stop()
}

func (s *overloadSender) finishOverload(ctx context.Context) (result OverloadResult, err error) {
	result.Goodput, err = s.getServedRate(ctx)
	err = errors.Join(err, s.stopTraffic())
	latencies := &s.batches
	for _, stream := range s.traffic.results {
		for _, second := range stream.Latencies {
			latencies.Merge(second)
		}
		if result.UnsentCount += stream.UnsentCount; result.FirstError == "" {
			result.FirstError = stream.FirstError
		}
	}
	result.FailureCount, latencies.FailureCount = latencies.FailureCount-result.UnsentCount, 0
	result.SuccessfulP99Ms = Number(latencies.GetQuantile(0.99))
	return result, err
}

func (s *overloadSender) writeBatches(ctx context.Context, store workload.Store, rank uint64) error {
	var mutations []*bulkmoverpb.Mutation
	byteCount := 0
	for key, value := range s.partition.ListLoadedRecords(rank) {
		mutations = append(mutations, &bulkmoverpb.Mutation{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		if byteCount += len(key) + len(value); byteCount < overloadBatchBytes {
			continue
		}
		requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), workload.RequestTimeout)
		start := time.Now()
		err := store.Batch(requestContext, s.partition.Partition, mutations)
		cancel()
		s.batchMutex.Lock()
		if err != nil {
			s.batches.FailureCount++
		} else {
			s.batches.Record(time.Since(start))
			s.servedCount.Add(int64(byteCount))
		}
		s.batchMutex.Unlock()
		if mutations, byteCount = nil, 0; ctx.Err() != nil {
			break
		}
	}
	return nil
}

// runImport feeds the import command of the nodes' binary. An import that fails is an error of the benchmark.
func (s *overloadSender) runImport(ctx context.Context, _ workload.Store, rank uint64) error {
	command := exec.CommandContext(context.WithoutCancel(ctx), s.Binary, "import", s.partition.Partition, "-",
		"--endpoints", strings.Join(s.Endpoints, ","), "--cluster-id="+s.ClusterID, "--certs="+s.CertificateDirectory)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(input, 64<<10)
	var line []byte
	for key, value := range s.partition.ListLoadedRecords(rank) {
		line = base64.StdEncoding.AppendEncode(append(line[:0], `{"key_base64":"`...), key)
		line = base64.StdEncoding.AppendEncode(append(line, `","value_base64":"`...), value)
		line = append(line, "\"}\n"...)
		if _, err := writer.Write(line); err != nil || ctx.Err() != nil {
			break // Flush returns the same error.
		}
	}
	if err := errors.Join(writer.Flush(), input.Close(), command.Wait()); err != nil {
		return fmt.Errorf("run %s import: %w; its output ends with %q", s.Binary, err,
			errorOutput.Bytes()[max(0, errorOutput.Len()-500):])
	}
	return nil
}
