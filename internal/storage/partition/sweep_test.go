package partition

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	sweptKeyCount, sweptValueBytes = 1024, 4 << 10
	// Each flush overwrites one of sweptStride keys.
	sweptStride = 64
)

// overwrittenStore has 64 tables in its bottom level, and Pebble starts no compaction in it by itself.
type overwrittenStore struct {
	*testStore
	flushCount int
}

func openOverwrittenStore(t *testing.T) *overwrittenStore {
	fs := vfs.NewCrashableMem()
	engine := NewEngine(EngineConfig{FS: fs, CacheBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(engine.Close)
	engine.deferralPolicy.minSweepObsoleteBytes = 0
	options := engine.baseOptions
	options.L0CompactionThreshold, options.L0CompactionFileThreshold = 1000, 10_000
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = sweptKeyCount * sweptValueBytes / 64
	}
	opened, err := engine.Open("/store")
	requireNoError(t, err)
	store := &overwrittenStore{testStore: &testStore{Store: opened, t: t, fs: fs, model: newModel()}}
	requireNoError(t, store.Create(1))
	store.writeKeys(0, 1)
	store.compactAll()
	return store
}

func (s *overwrittenStore) writeKeys(start, stride int) {
	var mutations []*bulkmoverpb.Mutation
	random := newRandom(s.getIndex())
	for index := start; index < sweptKeyCount; index += stride {
		mutations = append(mutations, newPut(fmt.Sprintf("key/%06d", index), generateBytes(random, sweptValueBytes)))
	}
	s.write(mutations...)
}

// flushOverwrites adds one sublevel, and waits for any sweep that this starts.
func (s *overwrittenStore) flushOverwrites() {
	s.writeKeys(s.flushCount%sweptStride, sweptStride)
	s.flushCount++
	requireNoError(s.t, s.Flush())
	waitUntil(s.t, "the sweep ends", func() bool { return !s.sweep.isRunning.Load() })
}

func (s *overwrittenStore) getOptions() (copied pebble.Options) {
	updateOptions(s.database, func(options *pebble.Options) { copied = *options })
	return copied
}

func TestSweepsBoundTheObsoleteBytes(t *testing.T) {
	for isTransferring, limit := range map[bool]float64{false: sweepObsoleteShare, true: deferredSweepObsoleteShare} {
		store := openOverwrittenStore(t)
		if isTransferring {
			store.deferral.renewAt(time.Now().Add(time.Hour))
		}
		var peakShare float64
		for range 2 * sweptStride {
			store.flushOverwrites()
			peakShare = max(peakShare, store.measureSpace().getObsoleteShare())
		}
		// The last sweep leaves ranges with fewer sublevels than the next one needs.
		if peakShare < limit*3/4 || peakShare > limit+float64(minSweepSublevels)/sweptStride {
			t.Errorf("with isTransferring %t, the obsolete share peaked at %.2f; expected about %.2f",
				isTransferring, peakShare, limit)
		}
		if options := store.getOptions(); options.DisableAutomaticCompactions || options.LBaseMaxBytes != baseLevelBytes {
			t.Errorf("after a sweep, DisableAutomaticCompactions is %t and LBaseMaxBytes is %d",
				options.DisableAutomaticCompactions, options.LBaseMaxBytes)
		}
		store.requireContent(store.model)
		store.cloneAfterPowerLoss().requireContent(store.model)
	}
}

// holdCompactions keeps every compaction of the store's engine from starting, until release is called.
func (s *overwrittenStore) holdCompactions() (release func()) {
	limiter := s.engine.compactions
	addRunningCount := func(count int) {
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		limiter.runningCount += count
		limiter.wakeDispatcher()
	}
	addRunningCount(limiter.limit)
	return func() { addRunningCount(-limiter.limit) }
}

// startHeldSweep overwrites keys until a sweep has begun, which then waits for release.
func (s *overwrittenStore) startHeldSweep() (release func()) {
	release = s.holdCompactions()
	waitUntil(s.t, "a sweep starts", func() bool {
		if !s.sweep.isRunning.Load() {
			s.writeKeys(s.flushCount%sweptStride, sweptStride)
			s.flushCount++
			requireNoError(s.t, s.Flush())
		}
		return s.sweep.urgency.Load() != nil
	})
	return release
}

func TestFlushDuringASweepSpansNoBoundary(t *testing.T) {
	store := openOverwrittenStore(t)
	defer store.startHeldSweep()()
	before, err := store.database.SSTables()
	requireNoError(t, err)
	store.writeKeys(0, 1)
	requireNoError(t, store.Flush())
	after, err := store.database.SSTables()
	requireNoError(t, err)

	boundaries := *store.sweep.boundaries.Load()
	if len(boundaries) < sweepRangeCount-2 || len(after[0]) == len(before[0]) {
		t.Fatalf("the sweep has %d boundaries, and the flush wrote %d tables", len(boundaries), len(after[0])-len(before[0]))
	}
	for _, table := range after[0][len(before[0]):] {
		for _, boundary := range boundaries {
			if string(table.Smallest.UserKey) < string(boundary) && string(boundary) <= string(table.Largest.UserKey) {
				t.Errorf("table [%q, %q] spans boundary %q", table.Smallest.UserKey, table.Largest.UserKey, boundary)
			}
		}
	}
}

func TestCloseEndsAWaitingSweep(t *testing.T) {
	store := openOverwrittenStore(t)
	defer store.startHeldSweep()()
	requireNoError(t, store.Close())
	store.cloneAfterPowerLoss().requireContent(store.model)
}
