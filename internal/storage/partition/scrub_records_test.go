package partition

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// alterRecord changes a stored record without its digest, as a memory fault does. A nil value removes the record.
func (s *testStore) alterRecord(keyIndex int, value []byte) {
	if dataKey := encodeDataKey([]byte(formatKey(keyIndex))); value == nil {
		requireNoError(s.t, s.database.Delete(dataKey, pebble.NoSync))
	} else {
		requireNoError(s.t, s.database.Set(dataKey, value, pebble.NoSync))
	}
}

// advanceScrubPast runs the scrub until its record check has passed keyIndex, and flushes after each step.
func (s *testStore) advanceScrubPast(keyIndex int, options *RecordCheckOptions) {
	for string(s.GetState().RecordCheck.GetCheckedEnd()) <= formatKey(keyIndex) {
		s.scrub.savedAt, s.scrub.flushedAt = time.Time{}, time.Time{}
		requireNoError(s.t, s.AdvanceScrub(s.t.Context(), 0, options, unpaced))
		if s.GetScrubProgress().Running.StartIndex == 0 {
			s.t.Fatalf("the pass ended without a step past key %d", keyIndex)
		}
	}
}

func (s *testStore) requirePendingRescanCount(expected uint64) {
	s.t.Helper()
	if state := s.GetState(); state.PendingRescanCount != expected || state.RecordCheck != nil {
		s.t.Errorf("the store has %d pending rescans and the record check {%v}; expected %d and none",
			state.PendingRescanCount, state.RecordCheck, expected)
	}
}

func TestScrubFindsAlteredRecords(t *testing.T) {
	t.Parallel()
	source := newScrubbedSource(t)
	for name, alter := range map[string]func(*testStore){
		"first value":    func(s *testStore) { s.alterRecord(0, []byte("altered")) },
		"last value":     func(s *testStore) { s.alterRecord(scrubbedRecordCount-1, []byte("altered")) },
		"missing record": func(s *testStore) { s.alterRecord(500, nil) },
		"added record":   func(s *testStore) { s.alterRecord(scrubbedRecordCount, []byte("added")) },
		"overwritten value": func(s *testStore) {
			s.alterRecord(500, []byte("altered"))
			s.write(newPut(formatKey(500), nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := newDestination(source).receiveTables(source)
			alter(store)
			requireNoError(t, store.runScrubPass(unpaced))
			store.cloneAfterPowerLoss().requirePendingRescanCount(1)
		})
	}
}

func TestRecordCheckIsExactUnderWritesAndPowerLosses(t *testing.T) {
	t.Parallel()
	source := newScrubbedSource(t)
	const seedCount = 10
	mutationCount := 0
	for seed := range uint64(seedCount) {
		store, random := newDestination(source).receiveTables(source), newRandom(seed)
		// The writes precede each mutation of the check, so some fall between a step's snapshot and its end.
		options := *testRecordCheck
		options.RunMutation = func(mutate func() error) error {
			check := store.GetState().RecordCheck
			mutations := []*bulkmoverpb.Mutation{
				newPut("k"+string(bytes.TrimPrefix(check.GetCheckedEnd(), []byte("k"))), generateBytes(random, 10)),
				newPut("k"+string(bytes.TrimPrefix(check.GetStepEnd(), []byte("k"))), generateBytes(random, 10)),
			}
			for range 20 {
				mutations = append(mutations, newDelete(formatKey(random.IntN(scrubbedRecordCount))),
					newPut(formatKey(random.IntN(2*scrubbedRecordCount)), generateBytes(random, 10)))
			}
			store.write(mutations...)
			if mutationCount++; random.IntN(3) == 0 {
				requireNoError(t, store.Flush())
			}
			return mutate()
		}
		for store.GetScrubProgress().Completed.StartIndex == 0 {
			requireNoError(t, store.AdvanceScrub(t.Context(), 0, &options, unpaced))
			if store.GetState().RecordCheck != nil && random.IntN(4) == 0 {
				requireNoError(t, store.saveScrubProgress(store.GetScrubProgress()))
				store = store.cloneAfterPowerLoss()
				store.model.version = store.GetState().Summary.Version
			}
		}
		store.requirePendingRescanCount(0)
	}
	if mutationCount < 6*seedCount {
		t.Errorf("%d checks made %d mutations; expected over three steps each", seedCount, mutationCount)
	}
}

func TestRecordCheckResumesAfterPowerLoss(t *testing.T) {
	t.Parallel()
	store := newReplicas(t, 1)[0]
	store.alterRecord(0, []byte("altered"))
	store.advanceScrubPast(scrubbedRecordCount*3/4, testRecordCheck)
	if snapshotCount := store.database.Metrics().Snapshots.Count; snapshotCount != 0 {
		t.Errorf("%d snapshots are open between two steps", snapshotCount)
	}
	var resumed byteCounter
	restarted := store.cloneAfterPowerLoss()
	requireNoError(t, restarted.runScrubPass(&resumed))
	if maxBytes := scrubbedRecordCount * scrubbedValueBytes / 2; resumed.byteCount > maxBytes {
		t.Errorf("the resumed pass read %d bytes; expected at most %d", resumed.byteCount, maxBytes)
	}
	restarted.requirePendingRescanCount(1)
}

func TestVolatileRecordCheckIsNotStored(t *testing.T) {
	t.Parallel()
	store, options := newReplicas(t, 1)[0], *testRecordCheck
	options.IsVolatile = true
	store.advanceScrubPast(scrubbedRecordCount/2, &options)
	store.write(newPut(formatKey(0), nil))
	requireNoError(t, store.Flush())
	store.cloneAfterPowerLoss().requirePendingRescanCount(0)
	requireNoError(t, store.runScrubPass(unpaced))
	store.requirePendingRescanCount(0)
}

func TestScrubDiscardsAnAlteredCachedRecord(t *testing.T) {
	store := newCachingSource(t)
	store.write(newPut("key", []byte("value")))
	var buffers recordBuffers
	buffers.setKey(store.records.cache, store.records.namespace.Load(), encodeDataKey([]byte("key")))
	buffers.setEntry(presentMarker, []byte("Value"))
	store.records.cache.entries.Set(buffers.key, buffers.entry)
	store.requireValue("key", []byte("Value"))
	requireNoError(t, store.runScrubPass(unpaced))
	store.requireValue("key", []byte("value"))
}

func TestScrubChecksValueBlocksOfStoredTables(t *testing.T) {
	t.Parallel()
	const path = "/table"
	fs, olderValue := vfs.NewMem(), generateBytes(newRandom(1), 200)
	engine, window := newTestEngine(t, fs), make([]byte, scrubReadBytes)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	options := engine.writerOptions
	options.DisableValueBlocks = false
	writer := sstable.NewRawWriter(objstorageprovider.NewFileWritable(file), options)
	for position, value := range [][]byte{[]byte("newer"), olderValue} {
		key := pebble.MakeInternalKey(encodeDataKey([]byte("key")), pebble.SeqNum(20-position), pebble.InternalKeyKindSet)
		requireNoError(t, writer.Add(key, value, false))
	}
	requireNoError(t, writer.Close())
	if metadata, err := writer.Metadata(); err != nil || metadata.Properties.NumValueBlocks == 0 {
		t.Fatalf("the table has no value block; the error is %v", err)
	}
	requireNoError(t, engine.checkTableFile(t.Context(), path, window, unpaced))
	damageFile(t, fs, path, func(content []byte) []byte { return flipBit(content, bytes.Index(content, olderValue)) })
	if engine.checkTableFile(t.Context(), path, window, unpaced) == nil {
		t.Error("the check accepted a table with a damaged value block")
	}
}

// Without a write, two passes have the same StartIndex.
func TestPassAfterPowerLossChecksEveryRecordOfAnIdleStore(t *testing.T) {
	t.Parallel()
	store := newReplicas(t, 1)[0]
	store.advanceScrubPast(scrubbedRecordCount/2, testRecordCheck)
	requireNoError(t, store.runScrubPass(unpaced))
	restarted := store.cloneAfterPowerLoss()
	restarted.alterRecord(0, []byte("altered"))
	requireNoError(t, restarted.runScrubPass(unpaced))
	restarted.requirePendingRescanCount(1)
}

// A writer appends two tables of keys during each step, at the end of the store or between two of its keys.
func TestRecordCheckEndsUnderFasterAppends(t *testing.T) {
	t.Parallel()
	const maxStepCount = 60
	source := newScrubbedSource(t)
	for _, prefix := range []string{formatKey(scrubbedRecordCount / 2), formatKey(scrubbedRecordCount)} {
		store, random, appendedCount := newDestination(source).receiveTables(source), newRandom(1), 0
		store.advanceScrubPast(0, testRecordCheck)
		for stepCount := 0; store.GetScrubProgress().Running.StartIndex != 0; stepCount++ {
			if stepCount == maxStepCount {
				t.Fatalf("with appends to prefix %q, the check is at key %q after %d steps",
					prefix, store.GetState().RecordCheck.GetCheckedEnd(), stepCount)
			}
			for range 2 {
				appendedCount++
				store.write(newPut(fmt.Sprintf("%s/%04d", prefix, appendedCount), generateBytes(random, int(testRecordCheck.StepBytes))))
				requireNoError(t, store.Flush())
			}
			requireNoError(t, store.AdvanceScrub(t.Context(), 0, testRecordCheck, unpaced))
		}
		store.requirePendingRescanCount(0)
	}
}
