package fairshare

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	simulatedCoreCount = 4
	// roundTrip is the part of a call's latency that uses no core.
	roundTrip     = 2 * time.Millisecond
	stallDuration = 40 * time.Millisecond
)

// simulation is a node in virtual time whose cores take calls from one queue, in order of arrival.
type simulation struct {
	scheduler  *Scheduler
	random     *rand.Rand
	now        time.Duration
	events     eventHeap
	coreFreeAt [simulatedCoreCount]time.Duration
	writeTimes map[string]time.Duration
	// addedLatency has a cause other than the node's load.
	addedLatency time.Duration
	// stallProbability is that with which a call is delayed by stallDuration, likewise.
	stallProbability float64
	// unmeasuredCostFactor multiplies the cost of each call to give the work that the scheduler is not told of. It can be negative.
	unmeasuredCostFactor float64
}

type event struct {
	at  time.Duration
	run func()
}

type eventHeap []event

func (h eventHeap) Len() int                    { return len(h) }
func (h eventHeap) Less(first, second int) bool { return h[first].at < h[second].at }
func (h eventHeap) Swap(first, second int)      { h[first], h[second] = h[second], h[first] }
func (h *eventHeap) Push(value any)             { *h = append(*h, value.(event)) }

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), writeTimes: map[string]time.Duration{}}
	s.scheduler = New(Host{
		CoreCount: simulatedCoreCount,
		IsOwned:   func(partition string) bool { return partition != "unknown" },
		TakeWriteTime: func(partition string) time.Duration {
			defer delete(s.writeTimes, partition)
			return s.writeTimes[partition]
		},
	})
	return s
}

func (s *simulation) getTime() time.Time { return time.Unix(1e9, 0).Add(s.now) }

func (s *simulation) schedule(delay time.Duration, run func()) {
	heap.Push(&s.events, event{s.now + delay, run})
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].at <= end {
		next := heap.Pop(&s.events).(event)
		s.now = next.at
		next.run()
	}
	s.now = end
}

// source sends calls with exponential intervals, and at most maxSourceCalls at once, as a client does.
type source struct {
	partition    string
	kind         Kind
	requestBytes int
	cost         time.Duration
	// load is the fraction of the node's capacity that it offers. It stops at 0.
	load float64

	pendingCount int
	results      results
}

const maxSourceCalls = 256

type results struct {
	latencies    []time.Duration
	refusalCount int
}

func (r results) getP99() time.Duration {
	return slices.Sorted(slices.Values(r.latencies))[len(r.latencies)*99/100]
}

// takeResults returns the results since the previous call.
func (c *source) takeResults() results {
	defer func() { c.results = results{} }()
	return c.results
}

// computeServedLoad returns the fraction of the node's capacity that the calls of r used over duration.
func (c *source) computeServedLoad(r results, duration time.Duration) float64 {
	return float64(len(r.latencies)) * float64(c.cost) / float64(duration) / simulatedCoreCount
}

func (s *simulation) startSource(c source) *source {
	var sendNext func()
	sendNext = func() {
		if c.load > 0 {
			s.sendCall(&c)
			s.schedule(time.Duration(s.random.ExpFloat64()*float64(c.cost)/simulatedCoreCount/c.load), sendNext)
		}
	}
	sendNext()
	return &c
}

func (s *simulation) sendCall(c *source) {
	if c.pendingCount >= maxSourceCalls {
		return
	}
	ticket, admission := s.scheduler.Admit(s.getTime(), Call{
		RangeName: c.partition, Kind: c.kind, RequestBytes: c.requestBytes, Starter: s, Payload: sentCall{c, s.now},
	})
	if admission == Refused {
		c.results.refusalCount++
		return
	}
	if c.pendingCount++; admission == Started {
		s.runCall(sentCall{c, s.now}, ticket)
	}
}

type sentCall struct {
	source *source
	sentAt time.Duration
}

func (s *simulation) StartCalls(calls []StartedCall) {
	for _, call := range calls {
		s.runCall(call.Payload.(sentCall), call.Ticket)
	}
}

func (s *simulation) runCall(call sentCall, ticket Ticket) {
	c, startedAt, core := call.source, s.now, slices.Index(s.coreFreeAt[:], slices.Min(s.coreFreeAt[:]))
	s.coreFreeAt[core] = max(s.coreFreeAt[core], s.now) + time.Duration(float64(c.cost)*(1+s.unmeasuredCostFactor))
	jitter := time.Duration(s.random.Int64N(int64(roundTrip)))
	if s.stallProbability > 0 && s.random.Float64() < s.stallProbability {
		jitter += stallDuration
	}
	s.schedule(s.coreFreeAt[core]-s.now+roundTrip+jitter+s.addedLatency, func() {
		workTime := c.cost
		if c.kind == KindWrite {
			s.writeTimes[c.partition], workTime = s.writeTimes[c.partition]+c.cost, 0
		}
		s.scheduler.RecordSuccess(s.getTime(), c.partition, c.kind, s.now-startedAt, workTime)
		ticket.Finish()
		c.pendingCount--
		c.results.latencies = append(c.results.latencies, s.now-call.sentAt)
	})
}
