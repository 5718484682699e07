package benchmark

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
	"github.com/porchester-graph/bulkmover/internal/testing/history"
)

const (
	historyCheckTimeout = 2 * time.Minute
)

// generator runs streams and history recorders from their addition until stop.
type generator struct {
	environment *environment
	ctx         context.Context
	cancel      context.CancelFunc
	group       errgroup.Group
	clients     []*client.Client
	ballast     []byte
	seed        uint64 // advances with each stream
	// previousCoreCount is the GOMAXPROCS that stop restores, or 0.
	previousCoreCount int
	// movingSuccessCount counts the successful requests of Config.MovingRates as they end.
	movingSuccessCount atomic.Int64
	// getPhase, if set, is the Stream.GetPhase of every stream.
	getPhase func(time.Time) string

	mutex   sync.Mutex
	results map[string]*workload.StreamResult // streams with one name are merged
	history history.History
}

func newGenerator(ctx context.Context, e *environment, seed uint64, ballastBytes int) *generator {
	g := &generator{
		environment: e, seed: seed, ballast: make([]byte, ballastBytes),
		results: map[string]*workload.StreamResult{}, history: history.History{Version: history.FormatVersion},
	}
	g.ctx, g.cancel = context.WithCancel(ctx)
	g.tuneRuntime()
	return g
}

// newWarmupRamp returns a rate factor that rises to 1 through the first half of warmup. The full rate would overload
// cold processes, and the goroutines of that backlog would slow every later garbage collection
// (journal/store-speed.md).
func newWarmupRamp(warmup time.Duration) func(now time.Time) float64 {
	rampStart := time.Now()
	return func(now time.Time) float64 {
		if elapsed := now.Sub(rampStart); elapsed < warmup/2 {
			return max(2*elapsed.Seconds()/warmup.Seconds(), 0.05)
		}
		return 1
	}
}

// newClient returns a client with its own connections, which stop closes.
func (g *generator) newClient(options ...client.Option) (*client.Client, error) {
	store, err := g.environment.newClient(options...)
	if err == nil {
		g.clients = append(g.clients, store)
	}
	return store, err
}

func (g *generator) drawSeed() uint64 {
	g.seed = workload.DeriveSeed(g.seed, 0)
	return g.seed
}

func (g *generator) addStream(name string, stream workload.Stream) {
	if stream.Rate == 0 {
		return
	}
	stream.Seed, stream.GetPhase = g.drawSeed(), g.getPhase
	g.group.Go(func() error {
		result, err := stream.Run(g.ctx)
		if err == nil {
			g.addResult(name, result)
		}
		return err
	})
}

func (g *generator) addResult(name string, result *workload.StreamResult) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if merged := g.results[name]; merged != nil {
		merged.Merge(result)
	} else {
		g.results[name] = result
	}
}

// The operations that latencies are reported for, and the suffixes of stream names.
const (
	operationRead  = "read"
	operationWrite = "write"
)

// addReadsAndWrites adds the streams name/read and name/write, which copy template. A graph divides the sum of
// rates into 40% scans, 30% gets, 20% puts and deletes, and 10% batches.
func (g *generator) addReadsAndWrites(name string, template workload.Stream, rates Rates) {
	if template.Model.Shape == workload.ShapeGraph {
		totalRate, multiKey := rates.Reads+rates.Writes, template
		multiKey.IsMultiKey = true
		g.addStreamPair(name, multiKey, Rates{Reads: 0.4, Writes: 0.1}.scale(totalRate))
		rates = Rates{Reads: 0.3, Writes: 0.2}.scale(totalRate)
	}
	g.addStreamPair(name, template, rates)
}

func (g *generator) addStreamPair(name string, template workload.Stream, rates Rates) {
	template.Rate = rates.Reads
	g.addStream(name+"/"+operationRead, template)
	template.Rate, template.IsWrite = rates.Writes, true
	g.addStream(name+"/"+operationWrite, template)
}

// addHistory records a history on keys that recorders with the same start share. A store without
// retries makes it include refusals.
func (g *generator) addHistory(store history.Store, partitionName string, start time.Time) {
	config := history.Config{
		Partition: partitionName, KeyPrefix: fmt.Sprintf("%s%d/", historyKeyPrefix, start.Unix()), Seed: g.drawSeed(),
	}
	g.group.Go(func() error {
		recorded := history.Record(g.ctx, store, config)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.history.Operations = append(g.history.Operations, recorded.Operations...)
		return nil
	})
}

// stop waits for the requests in flight. After it, results and history are complete. It is idempotent.
func (g *generator) stop() error {
	g.cancel()
	err := g.group.Wait()
	for _, store := range g.clients {
		store.Close()
	}
	runtime.GOMAXPROCS(g.previousCoreCount)
	g.clients, g.ballast, g.previousCoreCount = nil, nil, 0
	return err
}

// getNextSecond returns the first whole Unix second after now, where a histogram begins.
func getNextSecond() time.Time {
	now := time.Now()
	return now.Add(time.Second - time.Duration(now.Nanosecond()))
}
