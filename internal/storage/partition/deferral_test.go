package partition

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func openDeferringStore(t *testing.T) *testStore {
	fs := vfs.NewMem()
	engine := newTestEngine(t, fs)
	engine.deferralPolicy.decayTime = defaultDeferralDecayTime
	store, err := engine.Open("/store")
	requireNoError(t, err)
	return &testStore{Store: store, t: t, fs: fs, model: newModel()}
}

func TestTransferDefersCompactionsOfBothStores(t *testing.T) {
	source, destination, random := openDeferringStore(t), openDeferringStore(t), newRandom(1)
	requireNoError(t, source.Create(1))
	requireNoError(t, destination.BeginMove(1, 1))
	addSublevels := func(sublevelCount int) {
		for range sublevelCount {
			source.write(newPut("a", generateBytes(random, 100)))
			destination.catchUp(source)
			requireNoError(t, source.Flush())
			requireNoError(t, destination.Flush())
		}
	}
	stores := map[string]*testStore{"source": source, "destination": destination}
	addSublevels(2 * backlogStepSublevels)
	for name, store := range stores {
		store.waitForCompactions()
		if compactionCount := store.database.Metrics().Compact.Count; compactionCount > 0 {
			t.Errorf("the %s ran %d compactions with a small backlog, expected none", name, compactionCount)
		}
	}

	const maxDeferredSublevels = deferredStepsPerUrgency * backlogStepSublevels
	addSublevels(maxDeferredSublevels)
	for name, store := range stores {
		waitUntil(t, "the "+name+" compacts a large backlog", func() bool {
			store.deferral.renewAt(time.Now())
			return store.database.Metrics().Levels[0].Sublevels < maxDeferredSublevels
		})
	}

	for name, store := range stores {
		for store.waitForCompactions(); store.database.Metrics().Levels[0].Sublevels <
			backlogStepSublevels; store.waitForCompactions() {
			addSublevels(1)
		}
		store.deferral.renewAt(time.Now().Add(-defaultDeferralDecayTime))
		waitUntil(t, "the idle "+name+" compacts after its deferral", func() bool {
			return store.database.Metrics().Levels[0].Sublevels < backlogStepSublevels
		})
		store.requireContent(source.model)
	}
}

func TestLowDiskSpaceEndsTheDeferral(t *testing.T) {
	store, random := openDeferringStore(t), newRandom(1)
	requireNoError(t, store.Create(1))
	store.deferral.renewAt(time.Now())
	for range 2 * backlogStepSublevels {
		store.write(newPut("a", generateBytes(random, 100)))
		requireNoError(t, store.Flush())
	}
	store.engine.SetAvailableDiskBytes(minDeferralAvailableBytes - 1)
	waitUntil(t, "the store compacts", func() bool {
		store.deferral.renewAt(time.Now())
		return store.database.Metrics().Compact.Count > 0
	})
}

// backloggedDatabase reports a fixed backlog.
type backloggedDatabase struct {
	pebble.DBForCompaction
	backlogSteps int
}

func (d backloggedDatabase) GetAllowedWithoutPermission() int { return 1 + d.backlogSteps }

// recordingPacer admits everything at once.
type recordingPacer struct{ chargedBytes int }

func (p *recordingPacer) Wait(_ context.Context, byteCount int) error {
	p.chargedBytes += byteCount
	return nil
}

func TestCompactionRateRisesGraduallyAfterTransfer(t *testing.T) {
	_, maxConcurrency := newTestEngine(t, vfs.NewMem()).baseOptions.CompactionConcurrencyRange()
	for _, test := range []struct {
		elapsed                     time.Duration
		backlogSteps, expectedBytes int
	}{
		{0, 5, 1024},
		{defaultDeferralDecayTime / 2, 5, 512},
		{defaultDeferralDecayTime, 5, 32},
		{0, 2 * deferredStepsPerUrgency, 256},
		{0, maxConcurrency - 1, 0},
		{defaultDeferralDecayTime, maxUrgency + 1, 0},
	} {
		pacer, deferral := &recordingPacer{}, &compactionDeferral{
			deferralPolicy: &deferralPolicy{decayTime: defaultDeferralDecayTime},
		}
		scheduler := newCompactionLimiter(1, pacer).newScheduler(deferral, &sweepState{})
		scheduler.Register(1, backloggedDatabase{backlogSteps: test.backlogSteps})
		deferral.renewAt(time.Now().Add(-test.elapsed))
		scheduler.paceWrite(1024)
		scheduler.Unregister()
		if pacer.chargedBytes != test.expectedBytes {
			t.Errorf("%v after a transfer, with %d backlog steps, 1024 bytes were charged as %d, expected %d",
				test.elapsed, test.backlogSteps, pacer.chargedBytes, test.expectedBytes)
		}
	}
}

func TestWaitingStoreRaisesTheRateOfDeferredCompactions(t *testing.T) {
	pacer := &recordingPacer{}
	limiter := newCompactionLimiter(1, pacer)
	registerDatabase := func(backlogSteps int) *compactionScheduler {
		scheduler := limiter.newScheduler(&compactionDeferral{
			deferralPolicy: &deferralPolicy{decayTime: defaultDeferralDecayTime},
		}, &sweepState{})
		scheduler.Register(1, backloggedDatabase{backlogSteps: backlogSteps})
		t.Cleanup(scheduler.Unregister)
		return scheduler
	}
	moving, serving := registerDatabase(deferredStepsPerUrgency), registerDatabase(3)
	moving.deferral.renewAt(time.Now())
	isMovingGranted, _ := moving.TrySchedule()
	isServingGranted, _ := serving.TrySchedule()
	if !isMovingGranted || isServingGranted {
		t.Fatalf("the grants of one slot are %t and %t, expected only the first", isMovingGranted, isServingGranted)
	}
	if moving.paceWrite(1024); pacer.chargedBytes != 1024>>3 {
		t.Errorf("1024 bytes were charged as %d, expected %d", pacer.chargedBytes, 1024>>3)
	}
}

func TestTransferDefersNoCompactionOfLargeValues(t *testing.T) {
	const budgetedValueCount = 6
	t.Parallel()
	t.Run(deferredSubtestName, func(t *testing.T) {
		for valueBytes, isDeferred := range map[int]bool{6 << 20: true, 6<<20 + 1: false} {
			store := newSource(t)
			store.deferral.renewAt(time.Now().Add(time.Hour))
			// The write deletes its value again, because compactions of such values take minutes under the race detector.
			store.write(newPut(formatKey(0), make([]byte, valueBytes)), newDelete(formatKey(0)))
			for keyIndex := range budgetedValueCount + 1 {
				store.write(newPut(formatKey(0), nil), newPut(formatKey(keyIndex+1), nil))
				requireNoError(t, store.Flush())
			}
			store.waitForCompactions()
			waitUntil(t, fmt.Sprintf("level 0 is deferred=%t after a value of %d bytes", isDeferred, valueBytes), func() bool {
				return store.database.Metrics().Levels[0].Sublevels > budgetedValueCount == isDeferred
			})
		}
	})
}
