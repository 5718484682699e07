package partition

import (
	"bytes"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

var bulkReadSeedCount = flag.Uint64("bulk-read-seeds", 4, "the number of seeds of TestBulkReadsOfCutAndDamagedTablesMatchTheModel")

const bulkReadKeyCount = 3000

// generateBulkReadKey returns a key that can be the successor of another, or have the maximum size.
func generateBulkReadKey(random *rand.Rand, keyIndex int) string {
	key := formatKey(keyIndex)
	if random.IntN(500) == 0 {
		return key + strings.Repeat("\xff", bulkmoverpb.MaxKeyBytes-len(key))
	}
	return key + []string{"", "", "", "\x00"}[random.IntN(4)]
}

// writeKeyRun writes or deletes keys at a constant stride, within the store's bounds. Long runs fill blocks that can be copied.
func (s *testStore) writeKeyRun(random *rand.Rand) {
	var mutations []*bulkmoverpb.Mutation
	start, stride, deletedQuarters := random.IntN(bulkReadKeyCount), []int{1, 1, 7, 200}[random.IntN(4)], []int{0, 0, 1, 4}[random.IntN(4)]
	for index := range 1 + random.IntN(1000) {
		key := generateBulkReadKey(random, (start+index*stride)%bulkReadKeyCount)
		valueBytes := []int{0, 1, 40, 300}[random.IntN(4)]
		if random.IntN(400) == 0 {
			valueBytes = []int{tableBlockBytes, 300 << 10}[random.IntN(2)]
		}
		switch {
		case !s.GetState().Bounds.ContainsKey([]byte(key)):
		case random.IntN(4) < deletedQuarters:
			mutations = append(mutations, newDelete(key))
		default:
			mutations = append(mutations, newPut(key, generateBytes(random, valueBytes)))
		}
	}
	if len(mutations) > 0 {
		s.write(mutations...)
	}
}

func generateBulkReadRange(random *rand.Rand) *clusterpb.KeyRange {
	start := random.IntN(bulkReadKeyCount)
	return newRange(generateBulkReadKey(random, start), generateBulkReadKey(random, start+1+random.IntN(bulkReadKeyCount)))
}

// requireRecords requires that scan visits the records of expected in keyRange. With allowsDamage it may fail after any of them.
func requireRecords(
	t *testing.T, expected *model, keyRange *clusterpb.KeyRange, allowsDamage bool, scan func(visit func(key, value []byte) bool) error,
) {
	t.Helper()
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected.records)), func(key string) bool { return !containsKey(keyRange, key) })
	err := scan(func(key, value []byte) bool {
		if len(keys) == 0 || string(key) != keys[0] || !bytes.Equal(value, expected.records[keys[0]]) {
			t.Fatalf("the scan has visited key %.32q with %d bytes; expected the record of %.32q", key, len(value), keys[:min(len(keys), 1)])
		}
		keys = keys[1:]
		return true
	})
	if allowsDamage && errors.Is(err, ErrRangeDamaged) {
		return
	}
	if requireNoError(t, err); len(keys) > 0 {
		t.Fatalf("the scan has omitted %d keys from %.32q on", len(keys), keys[0])
	}
}

// requireBulkReads compares a bulk scan of view with expected, and also an exported chunk as Pebble's table reader decodes it.
func requireBulkReads(t *testing.T, random *rand.Rand, view *View, expected *model, allowsDamage bool) {
	t.Helper()
	keyRange := []*clusterpb.KeyRange{{}, generateBulkReadRange(random)}[random.IntN(2)]
	requireRecords(t, expected, keyRange, allowsDamage, func(visit func(key, value []byte) bool) error {
		return view.ScanBulk(t.Context(), keyRange.Start, keyRange.End, unpaced, func([]byte) bool { return true }, visit)
	})
	chunk, buffer, err := view.ExportChunk(t.Context(), keyRange, 1<<(12+random.IntN(12)), unpaced)
	if allowsDamage && errors.Is(err, ErrRangeDamaged) {
		return
	}
	requireNoError(t, err)
	defer buffer.Release()
	requireRecords(t, expected, chunk.Range, false, func(visit func(key, value []byte) bool) error {
		if buffer == nil {
			return nil
		}
		return view.store.engine.scanTable(buffer, buffer.Size(), func(key, value []byte, _ bool) { visit(key, value) })
	})
}

// damageRandomRecordTable flips one bit of a table of records. It returns false if the store has none.
func (s *testStore) damageRandomRecordTable(t *testing.T, random *rand.Rand) bool {
	tables, err := s.listTables(pebble.WithKeyRangeFilter(dataLowerBound, dataUpperBound))
	if requireNoError(t, err); len(tables) == 0 {
		return false
	}
	damageFile(t, s.fs, s.getTablePath(tables[random.IntN(len(tables))]), func(content []byte) []byte {
		return flipBit(content, random.IntN(len(content)))
	})
	return true
}

func (s *testStore) cloneWithEmptyCaches() *testStore {
	s.t.Helper()
	store, err := newTestEngine(s.t, s.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})).Open(s.directory)
	requireNoError(s.t, err)
	return &testStore{Store: store, t: s.t}
}

// The tables have many blocks. Range repairs and splits cut them at any key, under views that stay open.
func TestBulkReadsOfCutAndDamagedTablesMatchTheModel(t *testing.T) {
	t.Parallel()
	runForSeeds(t, *bulkReadSeedCount, func(t *testing.T, random *rand.Rand) {
		source := newSource(t)
		for range 8 {
			source.writeKeyRun(random)
		}
		source.write(newPut(formatKey(random.IntN(bulkReadKeyCount)), make([]byte, bulkmoverpb.MaxValueBytes>>random.IntN(8))))
		store, views := newDestination(source).receiveTables(source), map[*View]*model{}
		for step := range 24 {
			switch store.writeKeyRun(random); random.IntN(12) {
			case 0:
				store.compactAll()
			case 1, 2:
				// Apply refuses a range that ends at the last key of a table which is newer than the range repair.
				store.waitForCompactions()
				requireNoError(t, store.fetchRange(generateBulkReadRange(random), store).Apply())
			case 3:
				if key := []byte(formatKey(random.IntN(bulkReadKeyCount))); step > 12 && store.GetState().Bounds == nil {
					store = []*testStore{store, store.splitAt(key)}[random.IntN(2)]
				}
			case 4, 5, 6, 7:
				requireNoError(t, store.Flush())
			}
			if step%6 == 0 || step == 23 {
				view, err := store.NewExportView()
				requireNoError(t, err)
				t.Cleanup(view.Close)
				views[view] = store.model.clone()
			}
			if step%4 == 1 {
				// A client's scan has a view without a snapshot.
				view, err := store.NewView()
				requireNoError(t, err)
				requireRecords(t, store.model, &clusterpb.KeyRange{}, false, func(visit func(key, value []byte) bool) error {
					return view.ScanBulk(t.Context(), nil, nil, unpaced, func([]byte) bool { return true }, visit)
				})
				view.Close()
			}
			for view, expected := range views {
				if step%4 == 3 {
					requireNoError(t, view.releaseReplacedTables())
					requireBulkReads(t, random, view, expected, false)
				}
			}
		}
		store.waitForCompactions()
		if store.damageRandomRecordTable(t, random) {
			view := store.openView()
			defer view.Close()
			requireBulkReads(t, random, view, store.model, true)
			// A pass may miss only damage outside the bounds of a cut table, which no read meets.
			if err := store.runScrubPass(unpaced); !errors.Is(err, ErrRangeDamaged) {
				requireNoError(t, err)
				restarted := store.cloneWithEmptyCaches()
				restarted.requireContent(store.model)
				restarted.compactAll()
			}
		}
	})
}

// The store forgets the damage of a table once that is replaced, while an earlier view still uses its file.
func TestBulkScanReadsNoFileThatTheOpenHasRejected(t *testing.T) {
	t.Parallel()
	replicas := newReplicas(t, 2)
	otherTable := replicas[1].exportChunk(newRange(formatKey(damagedKeyIndex), formatKey(damagedKeyIndex+1)), 1<<20)
	replicas[0].waitForCompactions()
	writeDurableFile(t, replicas[0].fs, replicas[0].getRecordPath(damagedKeyIndex),
		otherTable.files[otherTable.transfer.Chunks[0].File.FormatChecksum()])
	store := replicas[0].reopenStore()
	view := store.openView()
	defer view.Close()
	store.repairKnownDamage(replicas[1])
	store.requireIntact(store.model)
	requireRecords(t, store.model, &clusterpb.KeyRange{}, true, func(visit func(key, value []byte) bool) error {
		return view.ScanBulk(t.Context(), nil, nil, unpaced, func([]byte) bool { return true }, visit)
	})
}
