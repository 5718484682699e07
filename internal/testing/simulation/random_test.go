package simulation

import (
	"crypto/sha256"
	"flag"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

var (
	seedCount   = flag.Uint64("seeds", 150, "the number of seeds that TestRandomFaults runs")
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed that TestRandomFaults runs")
	printsTrace = flag.Bool("print-trace", false, "print each call, commit and fault")
)

// minSeedsForCoverage is the number of seeds from which each of expectedEvents must occur.
const minSeedsForCoverage = 100

var expectedEvents = []string{
	"message lost", "message delayed", "call duplicated", "call cancelled", "call lost without an error",
	"crash", "unflushed state lost", "group power loss", "pause", "isolation", "one-way partition", "partition between groups",
	"wipe", "staged file lost", "staged file corrupted", "slow apply", "slow transfer", "low disk",
	"leadership transfer", "fault at a protocol step", "command of a stale mover", "uncommitted tail lost", "log truncated", "snapshot installed",
	"operator pause", "operator resume", "operator cancel", "operator hold-cutover", "operator max-rate",
	"file forwarded", "forwarder bypassed", "command delayed past its mover",
	"move committed", "reverse move committed", "move aborted: " + operatorAbortReason, "move aborted: no longer reaches back",
	"copy restarted", "cutover attempt given up", "command refused at apply", "chunk rejected", "change batch rejected", "export below the floor",
	"missing file obtained", "command dropped for a repair", "incremental repair", "repair from an empty store", "repair finished",
	"write omitted from a change batch", "rewritten key omitted from a change batch",
	"command read from the log", "samples compared", "transfer refused at the log cap",
	"write acknowledged", "read served", "write repeated", "write repeated after its eviction", "write result exported",
}

func TestMain(m *testing.M) {
	// Runs allocate fast and retain little, so the default setting spends a third of the time in GC.
	debug.SetGCPercent(800)
	testslot.RunPackage(m, 3)
}

func getTraceWriter() io.Writer {
	if *printsTrace {
		return os.Stdout
	}
	return nil
}

func drawConfig(seed uint64) config {
	random := rand.New(rand.NewPCG(seed, 1))
	drawn := config{
		seed: seed, groupCount: drawElement(random, 2, 2, 3), bytesPerSecond: drawElement(random, 200e6, 1000e6),
		logRetention: drawElement(random, 30, 100, 1000), changeIndexLimit: drawElement(random, 10, 100, 1000),
		retainedChangeIndexLimit: drawElement(random, 200, 100_000, 100_000), trace: getTraceWriter(),
	}
	for range 1 + random.IntN(3) {
		drawn.partitions = append(drawn.partitions, partitionShape{
			keyCount: drawElement(random, 40, 200), largeRecordBytes: drawElement[uint64](random, 100<<10, 3<<20, 15<<20),
			smallRecordBytes: drawElement[uint64](random, 100, 100, 60<<10), maxSplitBytes: drawElement[uint64](random, 4<<20, 200<<20, 1<<40),
		})
	}
	drawn.generationSize = drawElement[uint32](random, 0, 8, 100, 1000)
	drawn.isAtVersion4 = seed%4 == 0
	return drawn
}

// runRandomScenario moves every partition at random under faults. Afterwards, under the same load,
// every move must end and one more must complete.
func runRandomScenario(s *simulation) {
	var loads []*workload
	isOperating := true
	s.onSplit = func(model *partitionModel) {
		load := &workload{
			interval:              drawElement(s.random, 15*time.Millisecond, 50*time.Millisecond, 2*time.Second),
			staleRouteProbability: 0.2, largeKeyProbability: drawElement(s.random, 0, 0.02),
		}
		loads = append(loads, load)
		s.startWorkload(model, load)
		var operate func()
		operate = func() {
			if isOperating {
				s.schedule(s.drawDuration(0, time.Second), operate)
				s.runOperator(model)
			}
		}
		operate()
	}
	for _, model := range s.models {
		s.onSplit(model)
	}
	s.onSplitSync = func(n *node) {
		if s.drawChance(0.05) {
			s.counts["crash at a sync of a split"]++
			s.schedule(0, func() { n.crashProcess(true) })
			s.schedule(s.drawDuration(time.Millisecond, time.Second), n.startProcess)
		}
	}
	s.injectFaults(30 * time.Second)
	isOperating, s.onSplitSync = false, nil
	// The small limits are faults too: no transfer converges unless the change index outlasts the
	// interval between its change batches.
	s.changeIndexLimit, s.retainedChangeIndexLimit, s.logRetention = 1000, 100_000, 1000
	s.finishMoves()
	s.pollUntil("every replica is current", progressTimeout, func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.isCurrent(n) })
	})
	model := s.models[0]
	s.waitForCommit(s.startMove(model, s.drawOtherGroup(model.owner), &bulkmoverpb.MoveOptions{}, 0), progressTimeout)
	for _, load := range loads {
		load.isStopped = true
	}
	s.waitForConvergence()
}

// TestRandomFaults runs a quick share of seeds. The full run is -seeds 10000, and
// -first-seed N -seeds 1 -print-trace shows one.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, *seedCount, expectedEvents, func(seed uint64) (*simulation, error) {
		return runSimulation(drawConfig(seed), runRandomScenario)
	})
}

// runSeeds calls runSeed for count seeds from -first-seed on. If those are enough, it requires each of events.
func runSeeds(t *testing.T, count uint64, events []string, runSeed func(seed uint64) (*simulation, error)) {
	count = max(count, 1)
	var runs errgroup.Group
	runs.SetLimit(min(runtime.GOMAXPROCS(0), 6))
	var mutex sync.Mutex
	counts, simulatedTime := map[string]int{}, time.Duration(0)
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		runs.Go(func() error {
			s, err := runSeed(seed)
			if err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			simulatedTime += s.now
			for name, count := range s.counts {
				counts[name] += count
			}
			return nil
		})
	}
	_ = runs.Wait()
	t.Logf("%d seeds, %s of simulated time", count, simulatedTime.Round(time.Second))
	for _, name := range listKeys(counts) {
		t.Logf("%10d %s", counts[name], name)
	}
	for _, name := range events {
		if count >= minSeedsForCoverage && counts[name] == 0 {
			t.Errorf("%q did not occur in %d seeds", name, count)
		}
	}
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	digests := map[string]bool{}
	for seed := uint64(1); seed <= 6; seed++ {
		runTraced := func() (digest string, counts map[string]int) {
			traced, hash := drawConfig(seed), sha256.New()
			traced.trace = hash
			s, err := runSimulation(traced, runRandomScenario)
			if err != nil {
				t.Fatal(err)
			}
			return string(hash.Sum(nil)), s.counts
		}
		firstDigest, firstCounts := runTraced()
		if digest, counts := runTraced(); digest != firstDigest || !maps.Equal(counts, firstCounts) {
			t.Errorf("seed %d gave two traces, with counts %v and %v", seed, firstCounts, counts)
		}
		if digests[firstDigest] {
			t.Errorf("seed %d gave the trace of an earlier seed", seed)
		}
		digests[firstDigest] = true
	}
}
