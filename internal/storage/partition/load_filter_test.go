package partition

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// loadedKeySpace is small enough that a load also overwrites and deletes existing keys.
const loadedKeySpace = 1_000_000

func (s *testStore) writeLoadBatch(random *rand.Rand) {
	mutations := make([]*bulkmoverpb.Mutation, minLoadKeys+50)
	for index := range mutations {
		mutations[index] = newPut(formatKey(random.IntN(loadedKeySpace)), generateBytes(random, 8))
		if random.IntN(20) == 0 {
			mutations[index].Delete, mutations[index].Value = true, nil
		}
	}
	s.write(mutations...)
}

// getFilters waits for the scan of the last batch.
func (s *testStore) getFilters() (current, next *keyFilter) {
	s.loadFilter.mutex.Lock()
	defer s.loadFilter.mutex.Unlock()
	return s.loadFilter.current, s.loadFilter.next
}

func (s *testStore) getFilterBytes() int64 {
	s.getFilters()
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	return s.engine.filterBytes
}

// newFilteredStore returns a store that has a complete filter.
func newFilteredStore(t *testing.T) *testStore {
	store, random := newSource(t), newRandom(1)
	for range 20 {
		store.writeLoadBatch(random)
	}
	if current, _ := store.getFilters(); current == nil {
		t.Fatal("20 batches in random order built no filter")
	}
	return store
}

func TestRandomOrderLoadKeepsTheDigestAcrossFilterBuilds(t *testing.T) {
	t.Parallel()
	// The lower limit has no room for two filters, and finally none for one.
	for _, limitBytes := range []int64{4 << 20, minFilterBytes} {
		store, random := newSource(t), newRandom(1)
		store.engine.filterLimitBytes = limitBytes
		completeFilters, partialBuildCount := map[*keyFilter]bool{}, 0
		for range 200 {
			store.writeLoadBatch(random)
			current, next := store.getFilters()
			if current != nil {
				completeFilters[current] = true
			}
			if next != nil {
				partialBuildCount++
			}
			// A small write must also reach the filters, and its condition must see its key.
			key := formatKey(random.IntN(loadedKeySpace))
			write := &clusterpb.Write{
				Condition: &clusterpb.Write_Condition{Key: []byte(key), ExpectedAbsent: true},
				Mutations: []*bulkmoverpb.Mutation{newPut(key, []byte("small"))},
			}
			for range 2 {
				results, err := store.ApplyWrites([]IndexedWrite{{Index: store.getIndex() + 1, Write: write}})
				requireNoError(t, err)
				if expected := store.model.applyWrite(write); results[0].Applied != expected.Applied {
					t.Fatalf("the conditional write of %s gave %+v, expected %+v", key, results[0], expected)
				}
			}
			if usedBytes := store.getFilterBytes(); usedBytes > limitBytes {
				t.Fatalf("the filters take %d bytes; the limit is %d", usedBytes, limitBytes)
			}
		}
		store.requireContent(store.model)
		if len(completeFilters) < 2 || partialBuildCount == 0 {
			t.Errorf("a limit of %d bytes gave %d filters and %d batches during a build; expected a replacement",
				limitBytes, len(completeFilters), partialBuildCount)
		}
	}
}

func TestFilterSparesTheReadsOfNewKeys(t *testing.T) {
	store := newFilteredStore(t)
	records := make([]trackedRecord, 10_000)
	for index := range records {
		records[index].key = []byte(formatKey(loadedKeySpace + index))
	}
	if candidateCount := len(store.loadFilter.listCandidates(records)); candidateCount > len(records)/50 {
		t.Errorf("%d of %d new keys need a read; expected under 2%%", candidateCount, len(records))
	}
}

func TestSortedLoadBuildsNoFilter(t *testing.T) {
	store := newSource(t)
	for batchIndex := range 20 {
		var mutations []*bulkmoverpb.Mutation
		for offset := range minLoadKeys {
			mutations = append(mutations, newPut(formatKey(batchIndex*minLoadKeys+offset), nil))
		}
		store.write(mutations...)
	}
	if usedBytes := store.getFilterBytes(); usedBytes != 0 {
		t.Errorf("the filters take %d bytes, expected 0", usedBytes)
	}
}

func TestWriteFindsAKeyThatBypassedTheBatches(t *testing.T) {
	store := newFilteredStore(t)
	key, value := formatKey(loadedKeySpace), []byte("restored")
	state := storemachine.CopyState(store.GetState())
	digest.HashRecord([]byte(key), value).AddTo(state.Summary)
	requireNoError(t, store.publishState(state, func() error {
		return store.database.Set(encodeDataKey([]byte(key)), value, pebble.NoSync)
	}))
	store.write(newPut(key, []byte("overwritten")))
	store.requireContent(store.model)
}

func TestBuildPassesAKeyWhoseVersionsExceedItsBudget(t *testing.T) {
	store := newSource(t)
	for range 3 {
		store.write(newPut("a", make([]byte, 1000)), newPut("b", nil))
	}
	filter := &store.loadFilter
	filter.beginBuildLocked(store.engine, 0)
	for range 3 {
		if filter.next != nil {
			requireNoError(t, filter.continueBuildLocked(store.Store, 100))
		}
	}
	records := []trackedRecord{{key: []byte("a")}, {key: []byte("b")}, {key: []byte("c")}}
	if candidateCount := len(filter.listCandidates(records)); filter.next != nil || candidateCount != 2 {
		t.Errorf("the build is at key %q and has %d keys; expected its end and 2", filter.cursor, candidateCount)
	}
}

func TestFiltersAreFreedAfterALoadAndByClose(t *testing.T) {
	idle := newFilteredStore(t)
	idle.loadFilter.idleTimer.Reset(0)
	waitUntil(t, "the idle store's filter is freed", func() bool { return idle.getFilterBytes() == 0 })

	closed := newFilteredStore(t)
	requireNoError(t, closed.Close())
	if usedBytes := closed.getFilterBytes(); usedBytes != 0 {
		t.Errorf("the filters of a closed store take %d bytes", usedBytes)
	}
}
