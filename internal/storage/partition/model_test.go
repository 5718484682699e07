package partition

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// generateWrite returns a write that has no condition, one or several.
func generateWrite(random *rand.Rand, current *model) *clusterpb.Write {
	write := &clusterpb.Write{Mutations: generateMutations(random)}
	switch choice := random.IntN(7); {
	case choice < 3:
		write.Condition = generateCondition(random, current, choice)
	case choice == 3:
		for range 1 + random.IntN(4) {
			write.BatchConditions = append(write.BatchConditions, generateCondition(random, current, random.IntN(8)))
		}
	}
	return write
}

// generateCondition returns an arbitrary condition if choice is 1 or 2, and otherwise a true one.
func generateCondition(random *rand.Rand, current *model, choice int) *clusterpb.Write_Condition {
	key := generateKey(random)
	switch choice {
	case 1:
		return &clusterpb.Write_Condition{Key: key, ExpectedAbsent: true}
	case 2:
		return &clusterpb.Write_Condition{Key: key, ExpectedValue: generateBytes(random, random.IntN(2))}
	}
	value, found := current.records[string(key)]
	return &clusterpb.Write_Condition{Key: key, ExpectedValue: value, ExpectedAbsent: !found}
}

// writeBatch applies up to 8 writes with index gaps in one call, and compares each result with the
// model's.
func (s *testStore) writeBatch(random *rand.Rand) []IndexedWrite {
	s.t.Helper()
	var writes []IndexedWrite
	var expected []WriteResult
	index := s.getIndex()
	for range 1 + random.IntN(8) {
		index += 1 + random.Uint64N(3)
		write := generateWrite(random, s.model)
		writes, expected = append(writes, IndexedWrite{Index: index, Write: write}), append(expected,
			s.model.applyWrite(write))
	}
	results, err := s.ApplyWrites(writes)
	requireNoError(s.t, err)
	if !slices.Equal(results, expected) {
		s.t.Fatalf("results through index %d are %v, expected %v", index, results, expected)
	}
	return writes
}

// disturb changes the store's physical layout, which must not affect its content or state.
func (s *testStore) disturb(random *rand.Rand) {
	s.t.Helper()
	state := s.GetState()
	switch random.IntN(4) {
	case 0:
		requireNoError(s.t, s.Flush())
	case 1:
		s.compactAll()
	case 2:
		requireNoError(s.t, s.shrinkMemtables())
	case 3:
		requireNoError(s.t, s.Flush())
		clone := s.cloneAfterPowerLoss()
		s.engine.Close()
		*s = *clone
	}
	requireEqualMessages(s.t, s.GetState(), state)
}

func generateRange(random *rand.Rand) *clusterpb.KeyRange {
	for {
		keyRange := &clusterpb.KeyRange{Start: generateKey(random), End: generateKey(random)}
		switch random.IntN(8) {
		case 0:
			keyRange.Start = nil
		case 1:
			keyRange.End = nil
		}
		if !keyrange.IsEmpty(keyRange) {
			return keyRange
		}
	}
}

// transferModel is a receiver's expected content. It restates the acceptance rules, and takes its
// records from the source's model instead of from exported files.
type transferModel struct {
	*model
	ranges         []*clusterpb.KeyRange
	changesThrough uint64
}

func containsKey(keyRange *clusterpb.KeyRange, key string) bool {
	return key >= string(keyRange.Start) && (len(keyRange.End) == 0 || key < string(keyRange.End))
}

// pendingExport is an export with the source's records at its snapshot.
type pendingExport struct {
	exported
	snapshot *model
}

func (m *transferModel) applyChunk(chunk *clusterpb.Chunk, snapshot *model) (isAccepted bool) {
	if chunk.SnapshotIndex < m.changesThrough || slices.ContainsFunc(m.ranges, func(held *clusterpb.KeyRange) bool {
		return containsKey(held, string(chunk.Range.Start)) || containsKey(chunk.Range, string(held.Start))
	}) {
		return false
	}
	m.ranges = append(m.ranges, chunk.Range)
	for key, value := range snapshot.records {
		if containsKey(chunk.Range, key) {
			m.records[key] = value
		}
	}
	return true
}

func (m *transferModel) applyChanges(
	batch *clusterpb.ChangeBatch, snapshot *model, changedKeys map[uint64][]string,
) (isAccepted bool) {
	if batch.From != m.changesThrough {
		return false
	}
	m.changesThrough, m.version = batch.Through, snapshot.version
	for index := batch.From + 1; index <= batch.Through; index++ {
		for _, key := range changedKeys[index] {
			value, found := snapshot.records[key]
			if found && slices.ContainsFunc(m.ranges,
				func(held *clusterpb.KeyRange) bool { return containsKey(held, key) }) {
				m.records[key] = value
			} else {
				delete(m.records, key)
			}
		}
	}
	return true
}

func runForSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, random *rand.Rand)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { test(t, newRandom(seed)) })
	}
}

func TestWritesMatchModelInAnyBatching(t *testing.T) {
	t.Parallel()
	runForSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		store, replica := newSource(t), newSource(t)
		for range 60 {
			for _, write := range store.writeBatch(random) {
				_, err := replica.ApplyWrites([]IndexedWrite{write})
				requireNoError(t, err)
			}
			if random.IntN(4) == 0 {
				store.disturb(random)
			}
			key := generateKey(random)
			value, found, err := store.Get(key)
			if expected, isExpected := store.model.records[string(key)]; err != nil || found != isExpected ||
				!bytes.Equal(value, expected) {
				t.Fatalf("Get(%q) returned %d bytes, %t, %v; expected %d bytes, %t",
					key, len(value), found, err, len(expected), isExpected)
			}
			store.requireContent(store.model)
			requireEqualMessages(t, replica.GetState(), store.GetState())
		}
	})
}

// TestTransferMatchesModel delivers overlapping chunks and change batches late, in any order and
// repeatedly, to a move's destination or to a replica under repair.
func TestTransferMatchesModel(t *testing.T) {
	runWithEachDeferral(t, testTransferMatchesModel)
}

func testTransferMatchesModel(t *testing.T) {
	verdictCounts := map[string]int{}
	runForSeeds(t, 24, func(t *testing.T, random *rand.Rand) {
		source, receiver := newSource(t), openTestStore(t, vfs.NewCrashableMem())
		source.writeRandom(random, 30)
		isRepair := random.IntN(2) == 0
		if isRepair {
			requireNoError(t, receiver.BeginRepair(source.getIndex()))
		} else {
			requireNoError(t, receiver.BeginMove(1, source.getIndex()))
		}
		expected := &transferModel{model: newModel(), changesThrough: source.getIndex()}
		changedKeys := map[uint64][]string{}
		var chunks, batches []pendingExport
		pickRecent := func(exports []pendingExport) pendingExport {
			return exports[len(exports)-1-random.IntN(min(len(exports), 6))]
		}
		for range 150 {
			switch action := random.IntN(12); {
			case action < 2:
				before := source.model.clone()
				for _, write := range source.writeBatch(random) {
					if before.applyWrite(write.Write).Applied {
						for _, mutation := range write.Write.Mutations {
							changedKeys[write.Index] = append(changedKeys[write.Index], string(mutation.Key))
						}
					}
				}
			case action < 5 || len(chunks) == 0:
				chunks = append(chunks, pendingExport{
					source.exportChunk(generateRange(random), 1+random.IntN(40<<10)), source.model.clone(),
				})
			case action < 6 || len(batches) == 0:
				maxThrough := expected.changesThrough + random.Uint64N(40)
				batches = append(batches, pendingExport{
					source.exportChanges(expected.changesThrough, maxThrough, 1<<20), source.model.clone(),
				})
			case action < 7:
				[]*testStore{source, receiver}[random.IntN(2)].disturb(random)
			default:
				var parts []exported
				for range random.IntN(4) {
					part := pickRecent(chunks)
					parts = append(parts, part.exported)
					verdictCounts[fmt.Sprint("chunk accepted: ",
						expected.applyChunk(part.transfer.Chunks[0], part.snapshot))]++
				}
				if part := pickRecent(batches); random.IntN(2) == 0 {
					parts = append(parts, part.exported)
					verdictCounts[fmt.Sprint("changes accepted: ",
						expected.applyChanges(part.transfer.Changes, part.snapshot, changedKeys))]++
				}
				receiver.receive(mergeExports(parts...))
				receiver.requireContent(expected.model)
			}
		}
		receiver.catchUp(source)
		if isRepair {
			requireNoError(t, receiver.FinishRepair(source.GetState()))
		} else if !storemachine.IsComparable(receiver.GetState().Move) {
			t.Errorf("checkpoint %v is not comparable after catching up", receiver.GetState().Move)
		}
		receiver.requireContent(source.model)
		receiver.model = source.model.clone()
		receiver.writeBatch(random)
		receiver.requireContent(receiver.model)
	})
	if len(verdictCounts) != 4 {
		t.Errorf("verdict counts are %v, expected both verdicts for chunks and for change batches", verdictCounts)
	}
}

// TestIncrementalRepairMatchesModel uses batches so small that values outgrow their size limit.
func TestIncrementalRepairMatchesModel(t *testing.T) {
	runWithEachDeferral(t, testIncrementalRepairMatchesModel)
}

func testIncrementalRepairMatchesModel(t *testing.T) {
	runForSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		leader, follower := newSource(t), newSource(t)
		for range 4 {
			for range 5 {
				_, err := follower.ApplyWrites(leader.writeBatch(random))
				requireNoError(t, err)
			}
			leader.writeRandom(random, 20)
			requireNoError(t, follower.BeginRepair(follower.getIndex()))
			for range 10 {
				follower.receive(leader.exportChanges(follower.GetState().Repair.ChangesThrough, 0,
					1+random.IntN(4<<10)))
				leader.writeBatch(random)
				follower.disturb(random)
			}
			follower.catchUp(leader)
			requireNoError(t, follower.FinishRepair(leader.GetState()))
			follower.cloneAfterPowerLoss().requireContent(leader.model)
		}
	})
}

func TestViewsAreConsistentDuringWritesAndShrinks(t *testing.T) {
	store, random := newSource(t), newRandom(1)
	var readers sync.WaitGroup
	done := make(chan struct{})
	readers.Go(func() {
		for {
			view, err := store.NewView()
			if err != nil {
				t.Error(err)
				return
			}
			computed, err := view.ComputeSummary(t.Context(), unpaced)
			if err != nil || !computed.HasSameRecords(view.GetState().Summary) {
				t.Errorf("scan gives %v and error %v; the view's state is %v", computed, err, view.GetState())
			}
			view.Close()
			select {
			case <-done:
				return
			default:
			}
		}
	})
	defer readers.Wait()
	defer close(done)
	for step := range 3000 {
		store.write(newPut(formatKey(random.IntN(8)), generateBytes(random, 8)))
		if step%100 == 0 {
			requireNoError(t, store.shrinkMemtables())
		}
	}
}
