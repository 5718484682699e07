package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/internal/rpc/workerpool"
)

const (
	// RequestTimeout ends a request, with its retries, as a failure.
	RequestTimeout = 10 * time.Second
	// ProbeInterval is the time between the writes of a write-gap probe.
	ProbeInterval = 10 * time.Millisecond

	minReportedGap     = 5 * ProbeInterval
	contextReusePeriod = 100 * time.Millisecond
	zipfExponent       = 1.01
	defaultMaxInFlight = 16384
	minSleep           = 100 * time.Microsecond // bounds the wake-ups of a fast stream; the delay counts as latency
	maxSleep           = 50 * time.Millisecond  // bounds the time to notice cancellation
)

var errTooManyInFlight = errors.New("the stream has reached its limit of requests in flight")

// Stream is an open-loop sequence of reads or writes with Poisson arrivals. No request waits for
// another, and each is timed from its scheduled send.
type Stream struct {
	Store   Store
	Model   *Model
	Seed    uint64
	IsWrite bool
	// IsMultiKey selects scans of one vertex instead of gets, or batches instead of single writes. Scans need
	// ShapeGraph.
	IsMultiKey bool
	// Rate is in requests per second, and must be positive.
	Rate float64
	// GetRateFactor, if set, returns a positive multiplier of Rate at a scheduled time.
	GetRateFactor func(time.Time) float64
	// IsUniform selects uniform keys instead of Zipfian ones.
	IsUniform bool
	// HotSetBytes, unless it is 0, selects keys from a hot set of about that size instead.
	HotSetBytes uint64
	// IsProbe selects evenly spaced arrivals, and records the time of each success.
	IsProbe bool
	// MaxInFlight bounds concurrent requests; one beyond it fails without being sent. 0 means 16,384.
	MaxInFlight int
	// SuccessCount, if set, is incremented when a request succeeds.
	SuccessCount *atomic.Int64
	// GetPhase, if set, is called when a request ends. It returns the key of StreamResult.Phases for the scheduled
	// time, or "" for none.
	GetPhase func(scheduled time.Time) string
}

// NewProbe returns the stream that measures the write gap of model's partition.
func NewProbe(store Store, model *Model, seed uint64) Stream {
	return Stream{
		Store: store, Model: model, Seed: seed,
		IsWrite: true, IsUniform: true, IsProbe: true, Rate: float64(time.Second / ProbeInterval),
	}
}

// StreamResult holds the measurements of one stream.
type StreamResult struct {
	Latencies Timeline `json:"latencies"`
	// Phases has the latencies again, by the result of Stream.GetPhase.
	Phases map[string]*Histogram `json:"phases,omitempty"`
	// SendDelays is the generator's share of the latencies: from the scheduled to the actual send.
	SendDelays Histogram `json:"send_delays"`
	FirstError string    `json:"first_error,omitempty"`
	// UnsentCount counts the failures of requests beyond Stream.MaxInFlight.
	UnsentCount uint64 `json:"unsent_count,omitempty"`
	// Gaps are a probe's intervals of at least minReportedGap between two successes.
	Gaps []Gap `json:"gaps,omitempty"`

	successTimes []time.Time // ascending; only for a probe
}

// Gap is an interval without a successful probe.
type Gap struct {
	StartUnixMs int64 `json:"start_unix_ms"`
	DurationMs  int64 `json:"duration_ms"`
}

func (r *StreamResult) recordProbeSuccess(now time.Time) {
	if count := len(r.successTimes); count > 0 {
		if previous := r.successTimes[count-1]; now.Sub(previous) >= minReportedGap {
			r.Gaps = append(r.Gaps, Gap{previous.UnixMilli(), now.Sub(previous).Milliseconds()})
		}
	}
	r.successTimes = append(r.successTimes, now)
}

func (r *StreamResult) getOrCreatePhase(phase string) *Histogram {
	if r.Phases == nil {
		r.Phases = map[string]*Histogram{}
	}
	if r.Phases[phase] == nil {
		r.Phases[phase] = &Histogram{}
	}
	return r.Phases[phase]
}

// Merge adds the latencies and send delays of other.
func (r *StreamResult) Merge(other *StreamResult) {
	if r.Latencies == nil {
		r.Latencies = Timeline{}
	}
	r.Latencies.Merge(other.Latencies)
	for phase, latencies := range other.Phases {
		r.getOrCreatePhase(phase).Merge(latencies)
	}
	r.UnsentCount += other.UnsentCount
	r.SendDelays.Merge(&other.SendDelays)
	if r.FirstError == "" {
		r.FirstError = other.FirstError
	}
}

// GetLongestGap returns the longest time without a successful probe in [start, end].
func (r *StreamResult) GetLongestGap(start, end time.Time) time.Duration {
	first, _ := slices.BinarySearchFunc(r.successTimes, start, time.Time.Compare)
	var longest time.Duration
	previous := start
	for _, success := range r.successTimes[first:] {
		if success.After(end) {
			break
		}
		longest, previous = max(longest, success.Sub(previous)), success
	}
	return max(longest, end.Sub(previous))
}

type request struct {
	scheduled time.Time
	index     uint64
}

// requestResources serve one request at a time. Reusing the context saves a quarter of a request's allocations.
type requestResources struct {
	scratch []byte
	// ctx ends RequestTimeout after createdAt, and is reused for contextReusePeriod.
	ctx       context.Context
	cancel    context.CancelFunc
	createdAt time.Time
}

type streamRun struct {
	Stream
	workers       *workerpool.Pool[request]
	inFlightCount atomic.Int64
	resources     sync.Pool // of *requestResources

	mutex  sync.Mutex
	result StreamResult
}

// Run sends requests until ctx ends, then waits for those in flight. Wrong answers go to the model.
func (s Stream) Run(ctx context.Context) (*StreamResult, error) {
	if !(s.Rate > 0) {
		return nil, fmt.Errorf("stream rate is %v; it must be positive", s.Rate)
	}
	if s.MaxInFlight == 0 {
		s.MaxInFlight = defaultMaxInFlight
	}
	run := &streamRun{Stream: s, result: StreamResult{Latencies: Timeline{}}}
	run.resources.New = func() any { return &requestResources{cancel: func() {}} }
	requestContext := context.WithoutCancel(ctx)
	run.workers = workerpool.New(func(next request) { run.sendRequest(requestContext, next) })
	err := run.dispatchRequests(ctx)
	run.workers.Close()
	return &run.result, err
}

func (r *streamRun) dispatchRequests(ctx context.Context) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	random := rand.New(rand.NewPCG(r.Seed, 0))
	zipf := rand.NewZipf(random, zipfExponent, 1, r.Model.KeyCount-1)
	for scheduled := time.Now().Add(r.drawInterval(random, time.Now())); ctx.Err() == nil; {
		if remaining := time.Until(scheduled); remaining > 0 {
			if err := timer.sleep(min(max(remaining, minSleep), maxSleep)); err != nil {
				return err
			}
			continue
		}
		next := request{scheduled: scheduled}
		switch {
		case r.IsUniform:
			next.index = random.Uint64N(r.Model.KeyCount)
		case r.HotSetBytes > 0:
			next.index = r.Model.drawHotIndex(random, r.HotSetBytes)
		default:
			next.index = r.Model.permuteIndex(zipf.Uint64())
		}
		if r.inFlightCount.Load() < int64(r.MaxInFlight) {
			r.inFlightCount.Add(1)
			r.workers.Start(next)
		} else {
			r.recordResult(scheduled, time.Since(scheduled), errTooManyInFlight)
		}
		scheduled = scheduled.Add(r.drawInterval(random, scheduled))
	}
	return nil
}

func (r *streamRun) drawInterval(random *rand.Rand, previous time.Time) time.Duration {
	nanoseconds := float64(time.Second) / r.Rate
	if r.GetRateFactor != nil {
		nanoseconds /= r.GetRateFactor(previous)
	}
	if !r.IsProbe {
		nanoseconds *= random.ExpFloat64()
	}
	return time.Duration(min(nanoseconds, float64(24*time.Hour)))
}

func (r *streamRun) sendRequest(ctx context.Context, next request) {
	defer r.inFlightCount.Add(-1)
	send := r.Model.readKey
	switch {
	case r.IsWrite && r.IsMultiKey:
		send = r.Model.writeEdgeBatch
	case r.IsWrite:
		send = r.Model.writeKey
	case r.IsMultiKey:
		send = r.Model.scanVertex
	}
	resources := r.resources.Get().(*requestResources)
	defer r.resources.Put(resources)
	now := time.Now()
	if now.Sub(resources.createdAt) > contextReusePeriod {
		resources.cancel()
		resources.createdAt = now
		resources.ctx, resources.cancel = context.WithDeadline(ctx, now.Add(RequestTimeout))
	}
	r.recordResult(next.scheduled, now.Sub(next.scheduled),
		send(resources.ctx, r.Store, next.index, &resources.scratch))
}

func (r *streamRun) recordResult(scheduled time.Time, sendDelay time.Duration, err error) {
	latency := time.Since(scheduled)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.SendDelays.Record(sendDelay)
	record := func(histogram *Histogram) {
		if err != nil {
			histogram.FailureCount++
		} else {
			histogram.Record(latency)
		}
	}
	record(r.result.Latencies.getOrCreate(scheduled.Unix()))
	if r.GetPhase != nil {
		if phase := r.GetPhase(scheduled); phase != "" {
			record(r.result.getOrCreatePhase(phase))
		}
	}
	if err != nil {
		if errors.Is(err, errTooManyInFlight) {
			r.result.UnsentCount++
		}
		if r.result.FirstError == "" {
			r.result.FirstError = err.Error()
		}
		return
	}
	if r.SuccessCount != nil {
		r.SuccessCount.Add(1)
	}
	if r.IsProbe {
		r.result.recordProbeSuccess(time.Now())
	}
}
