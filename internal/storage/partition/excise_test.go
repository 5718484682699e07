package partition

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// getRecordPath returns the path of the oldest table that spans a record.
func (s *testStore) getRecordPath(keyIndex int) string {
	return s.getTablePath(s.findOldestTable(encodeDataKey([]byte(formatKey(keyIndex)))))
}

// flipValueBit damages the block of the table at path that holds value.
func (s *testStore) flipValueBit(path string, value []byte) {
	damageFile(s.t.(*testing.T), s.fs, path,
		func(content []byte) []byte { return flipBit(content, bytes.Index(content, value[100:132])) })
}

// reopenWithInjector returns the store with empty caches, on a file system whose operations inject can fail.
func (s *testStore) reopenWithInjector(inject func(errorfs.Op) error) *testStore {
	requireNoError(s.t, s.Flush())
	requireNoError(s.t, s.Close())
	reopened := openTestStore(s.t, errorfs.Wrap(s.fs, errorfs.InjectorFunc(inject)))
	reopened.fs, reopened.model = s.fs, s.model
	return reopened
}

func (s *testStore) reopenStore() *testStore {
	return s.reopenWithInjector(func(errorfs.Op) error { return nil })
}

// repairKnownDamage repairs every range that ListDamage returns.
func (s *testStore) repairKnownDamage(exporters ...*testStore) {
	s.t.Helper()
	damage, err := s.ListDamage()
	requireNoError(s.t, err)
	for _, keyRange := range damage.Ranges {
		requireNoError(s.t, s.fetchRange(keyRange, exporters...).Apply())
	}
}

func TestRestoreKeepsRecordsBesideDamagedEdgeBlock(t *testing.T) {
	for _, edgeKeyIndex := range []int{damagedKeyIndex, damagedKeyIndex + 50} {
		t.Run(fmt.Sprint("key=", edgeKeyIndex), func(t *testing.T) {
			replicas := newReplicas(t, 2)
			store := replicas[0].reopenStore()
			store.flipValueBit(store.getRecordPath(edgeKeyIndex), store.model.records[formatKey(edgeKeyIndex)])
			keyRange := newRange(formatKey(damagedKeyIndex), formatKey(damagedKeyIndex+50))
			requireNoError(t, store.fetchRange(keyRange, replicas[1]).Apply())
			requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)
			store.repairKnownDamage(replicas[1])
			store.requireIntact(store.model)
		})
	}
}

func TestRestoreKeepsRecordsIfReadsFailDuringTheExcise(t *testing.T) {
	t.Parallel()
	for failingRead := range int64(8) {
		t.Run(fmt.Sprint("read=", failingRead), func(t *testing.T) {
			replicas := newReplicas(t, 2)
			path := replicas[0].getRecordPath(damagedKeyIndex)
			var remainingReadCount atomic.Int64
			store := replicas[0].reopenWithInjector(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && operation.Path == path && remainingReadCount.Add(-1) == 0 {
					return &os.PathError{Op: "read", Path: path, Err: syscall.EIO}
				}
				return nil
			})
			rangeRepair := store.fetchRange(newRange(formatKey(damagedKeyIndex), formatKey(damagedKeyIndex+50)), replicas[1])
			remainingReadCount.Store(failingRead + 1)
			err := rangeRepair.Apply()
			remainingReadCount.Store(0)
			store.requireContent(store.model)
			requireNoError(t, err)
		})
	}
}

func TestIngestKeepsRecordsBesideDamagedBlock(t *testing.T) {
	// Each record is one block, and the index separator after "a2" is below "m".
	source, random := newSource(t), newRandom(1)
	for _, key := range []string{"a1", "a2", "m", "z1", "z2"} {
		source.write(newPut(key, generateBytes(random, 2*tableBlockBytes)))
	}
	store := newDestination(source)
	store.receive(mergeExports(source.exportChunk(newRange("", "m"), 1<<20), source.exportChunk(newRange("n", ""), 1<<20)))
	source.write(newPut("a0", nil), newPut("z3", nil))
	store.receive(source.exportChanges(source.getIndex()-1, 0, 1<<20))
	store.compactAll()
	store = store.reopenStore()
	store.flipValueBit(store.getTablePath(store.findOldestTable(encodeDataKey([]byte("m")))), source.model.records["a2"])
	store.catchUp(source)
	requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)
	store.repairKnownDamage(store.cloneFrom(source))
	store.requireIntact(source.model)
}

// cloneFrom returns an intact replica of s, which must have the records of source.
func (s *testStore) cloneFrom(source *testStore) *testStore {
	replica := newDestination(source)
	replica.receive(source.exportChunk(keyrange.NewFull()[0], 64<<20))
	requireNoError(s.t, replica.Advance(s.getIndex()))
	return replica
}

// The ranges begin and end at records, between them, and at the bounds of tables and of earlier ranges.
func TestRandomRestoresChangeNoRecord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			store, random := newSource(t), newRandom(seed)
			for range 60 {
				store.writeRandom(random, random.IntN(4))
				requireNoError(t, store.Flush())
				tables, err := store.listTables()
				requireNoError(t, err)
				edges := [][]byte{generateKey(random), generateKey(random)}
				for _, table := range tables {
					if table.Smallest.UserKey[0] == dataPrefix {
						edges = append(edges, decodeDataKey(table.Smallest.UserKey), decodeDataKey(table.Largest.UserKey))
					}
				}
				first, second := string(edges[random.IntN(len(edges))]), string(edges[random.IntN(len(edges))])
				if first != second {
					requireNoError(t, store.fetchRange(newRange(min(first, second), max(first, second)), store).Apply())
				}
				for key, expected := range store.model.records {
					if value, found, err := store.Get([]byte(key)); !found || !bytes.Equal(value, expected) {
						t.Fatalf("Get(%q) returned found %t, %d bytes and error %v", key, found, len(value), err)
					}
				}
				store.requireContent(store.model)
				if random.IntN(20) == 0 {
					store = store.reopenStore()
				}
			}
			store.compactAll()
			store.requireIntact(store.model)
		})
	}
}

func TestRestoreRemovesNoRangeThatItLacks(t *testing.T) {
	replicas := newReplicas(t, 2)
	store := replicas[0]
	rangeRepair := store.NewRangeRepair(newRange(formatKey(100), formatKey(900)))
	defer rangeRepair.Close()
	store.addChunk(rangeRepair, replicas[1])
	if rangeRepair.Apply() == nil {
		t.Error("Apply succeeded with a missing range")
	}
	store.requireContent(store.model)
}

func TestExciseMatchesPebbleVersion(t *testing.T) {
	const requirement = "github.com/cockroachdb/pebble/v2 v2.1.7\n"
	module, err := os.ReadFile("../../../go.mod")
	requireNoError(t, err)
	if !bytes.Contains(module, []byte(requirement)) {
		t.Fatalf("go.mod lacks %q; compare excise.go with the new DB.ingest, ingestArgs and exciseBoundsPolicy", requirement)
	}
}

func TestMissingTableIsRestoredInPieces(t *testing.T) {
	replicas := newReplicas(t, 2)
	store := replicas[0]
	requireNoError(t, store.fs.Remove(store.getRecordPath(damagedKeyIndex)))
	requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)
	pieceCount := 0
	for ; pieceCount < 100; pieceCount++ {
		damage, err := store.ListDamage()
		requireNoError(t, err)
		if len(damage.Ranges) == 0 {
			break
		}
		rangeRepair := store.NewRangeRepair(damage.Ranges[0])
		for len(rangeRepair.ListMissingRanges()) > 0 {
			store.addChunk(rangeRepair, replicas[1])
			rangeRepair.TruncateRange()
		}
		requireNoError(t, rangeRepair.Apply())
		rangeRepair.Close()
	}
	if pieceCount != 3 {
		t.Errorf("the restore took %d pieces; expected 3", pieceCount)
	}
	store.requireIntact(store.model)
}
