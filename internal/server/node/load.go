package node

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/cputime"
	"github.com/porchester-graph/bulkmover/internal/base/histogram"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// requestCounts describes the successful requests of an interval, indexed by pacing.Signal.
type requestCounts struct {
	latencies  [2]histogram.Histogram
	byteCounts [2]int
}

func (c *requestCounts) merge(other *requestCounts) {
	for signal := range c.latencies {
		c.latencies[signal].Merge(&other.latencies[signal])
		c.byteCounts[signal] += other.byteCounts[signal]
	}
}

func (c *requestCounts) computeLoad(duration time.Duration) *bulkmoverpb.Load {
	summarize := func(signal pacing.Signal) (requestRate, byteRate, p99Ms float64) {
		count := c.latencies[signal].GetCount()
		if count == 0 {
			return 0, 0, 0
		}
		return float64(count) / duration.Seconds(), float64(c.byteCounts[signal]) / duration.Seconds(),
			c.latencies[signal].GetQuantile(0.99)
	}
	load := &bulkmoverpb.Load{}
	load.ReadsPerSecond, load.ReadBytesPerSecond, load.ReadP99Ms = summarize(pacing.ReadLatency)
	load.WritesPerSecond, load.WriteBytesPerSecond, load.WriteP99Ms = summarize(pacing.WriteLatency)
	return load
}

// loadTracker measures the requests that this node serves, for each partition and in total.
type loadTracker struct {
	// coreCount is the number of cores that the node may use. tuneCores later varies GOMAXPROCS below it.
	coreCount int
	// followerReports has the reads that a leader's followers serve, which count in its loads.
	followerReports atomic.Pointer[map[uint64]*clusterpb.FollowerReadReport]

	mutex sync.Mutex
	// current has the partitions that were served in this interval, so only ones that exist.
	current map[string]*requestCounts
	// partitions and total describe the previous interval. They are replaced, never modified.
	partitions map[string]*bulkmoverpb.Load
	total      *bulkmoverpb.Load
}

func newLoadTracker() *loadTracker {
	return &loadTracker{
		coreCount: min(runtime.NumCPU(), runtime.GOMAXPROCS(0)),
		current:   map[string]*requestCounts{},
		total:     &bulkmoverpb.Load{},
	}
}

func (t *loadTracker) record(name string, signal pacing.Signal, latency time.Duration, byteCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counts := t.current[name]
	if counts == nil {
		counts = &requestCounts{}
		t.current[name] = counts
	}
	counts.latencies[signal].Record(latency)
	counts.byteCounts[signal] += byteCount
}

// getLoads returns the previous interval, which the caller must not modify.
func (t *loadTracker) getLoads() (total *bulkmoverpb.Load, partitions map[string]*bulkmoverpb.Load) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.total, t.partitions
}

func (t *loadTracker) run(ctx context.Context, shares *fairshare.Scheduler) {
	startedAt, startCPUTime := time.Now(), cputime.GetProcessTime()
	for notify.Sleep(ctx, bulkmoverpb.LoadInterval) == nil {
		endedAt, endCPUTime := time.Now(), cputime.GetProcessTime()
		t.endInterval(endedAt.Sub(startedAt), endCPUTime-startCPUTime, shares.TakeWorkTimes())
		startedAt, startCPUTime = endedAt, endCPUTime
	}
}

// endInterval publishes the loads of an interval of duration, in which the process used cpuTime. That is divided in
// proportion to workTimes, since most of what is not measured, such as garbage collection, grows with them.
func (t *loadTracker) endInterval(duration, cpuTime time.Duration, workTimes map[string]time.Duration) {
	t.mutex.Lock()
	ended := t.current
	t.current = map[string]*requestCounts{}
	t.mutex.Unlock()

	var sum requestCounts
	var totalWorkTime time.Duration
	partitions := make(map[string]*bulkmoverpb.Load, len(ended))
	for name, counts := range ended {
		partitions[name] = counts.computeLoad(duration)
		sum.merge(counts)
		totalWorkTime += workTimes[name]
	}
	total := sum.computeLoad(duration)
	total.UsedCores = float64(cpuTime) / float64(duration)
	for name, load := range partitions {
		load.UsedCores = total.UsedCores * float64(workTimes[name]) / float64(max(totalWorkTime, 1))
	}
	if reports := t.followerReports.Load(); reports != nil {
		total, partitions = addFollowerLoads(total, partitions, *reports)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.partitions, t.total = partitions, total
}
