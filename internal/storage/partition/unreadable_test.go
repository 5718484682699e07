package partition

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

const layeredKeyCount = 300

// openLayeredStore returns a store that never compacts by itself, and has small blocks and divided indexes.
func openLayeredStore(t *testing.T, fs vfs.FS) *testStore {
	engine := newTestEngine(t, fs)
	engine.baseOptions.DisableAutomaticCompactions = true
	for level := range engine.baseOptions.Levels {
		engine.baseOptions.Levels[level].BlockSize, engine.baseOptions.Levels[level].IndexBlockSize = 1<<10, 256
	}
	store, err := engine.Open("/store")
	requireNoError(t, err)
	return &testStore{Store: store, t: t, fs: fs, model: newModel()}
}

// newLayeredStore returns a closed store with overlapping tables, deleted keys, and keys whose versions span blocks.
func newLayeredStore(t *testing.T, random *rand.Rand) (_ *testStore, tablePaths []string) {
	store := openLayeredStore(t, vfs.NewCrashableMem())
	requireNoError(t, store.Create(1))
	for layer, writeCount := range []int{600, 150, 40} {
		var snapshots []*pebble.Snapshot
		for writeIndex := range writeCount {
			key := formatKey(7 * random.IntN(layeredKeyCount))
			if layer == 1 {
				key = formatKey(7 * writeIndex) // Half of the bottom level becomes obsolete.
			}
			for range 1 + 12*(random.IntN(20)/19) {
				if snapshots = append(snapshots, store.database.NewSnapshot()); random.IntN(4) == 0 {
					store.write(newDelete(key))
				} else {
					store.write(newPut(key, generateBytes(random, 200)))
				}
			}
		}
		if requireNoError(t, store.Flush()); layer == 0 {
			store.compactAll()
		}
		for _, snapshot := range snapshots {
			requireNoError(t, snapshot.Close())
		}
	}
	start := 7 * random.IntN(layeredKeyCount)
	requireNoError(t, store.fetchRange(newRange(formatKey(start), formatKey(start+100)), store).Apply())
	tables, err := store.listTables(pebble.WithKeyRangeFilter(dataLowerBound, dataUpperBound))
	requireNoError(t, errors.Join(err, store.Close()))
	for _, table := range tables {
		tablePaths = append(tablePaths, store.getTablePath(table))
	}
	return store, tablePaths
}

// exportReadableRanges exports all that it can, and requires that each chunk has exactly the model's records.
func (s *testStore) exportReadableRanges() (readable keyrange.Set) {
	view, err := s.NewExportView()
	requireNoError(s.t, err)
	defer view.Close()
	for start, hasMore := []byte(nil), true; hasMore; hasMore = len(start) > 0 {
		chunk, buffer, err := view.ExportChunk(s.t.Context(), &clusterpb.KeyRange{Start: start}, 20<<10, unpaced)
		if unreadable, isUnreadable := errors.AsType[*move.UnreadableKeyError](err); isUnreadable {
			for _, record := range unreadable.NewerRecords {
				if value, isFound := s.model.records[string(record.Key)]; isFound == record.Delete || !bytes.Equal(value, record.Value) {
					s.t.Fatalf("key %q above the damage differs from the model", record.Key)
				}
			}
			start = unreadable.NextKey
			continue
		}
		requireNoError(s.t, err)
		actual, expected := map[string][]byte{}, maps.Clone(s.model.records)
		if buffer != nil {
			requireNoError(s.t, s.engine.scanTable(buffer, buffer.Size(),
				func(key, value []byte, _ bool) { actual[string(key)] = bytes.Clone(value) }))
			buffer.Release()
		}
		maps.DeleteFunc(expected,
			func(key string, _ []byte) bool { return !keyrange.ContainsKey(keyrange.Set{chunk.Range}, []byte(key)) })
		if !maps.EqualFunc(actual, expected, bytes.Equal) {
			s.t.Fatalf("the %d records of chunk %v differ from the model's %d", len(actual), chunk.Range, len(expected))
		}
		readable, start = keyrange.Add(readable, chunk.Range), chunk.Range.End
	}
	return readable
}

func TestExportsBesideRandomDamageAreExact(t *testing.T) {
	t.Parallel()
	obsoleteCount := 0
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := newRandom(seed)
			original, paths := newLayeredStore(t, random)
			for range 1 + seed%3 {
				damageFile(t, original.fs, paths[random.IntN(len(paths))],
					func(content []byte) []byte { return flipBit(content, random.IntN(len(content))) })
			}
			store := openLayeredStore(t, original.fs)
			store.model = original.model
			store.exportReadableRanges()
			isObsolete, err := store.CheckDamageIsObsolete(t.Context(), unpaced)
			requireNoError(t, err)
			if readable := store.exportReadableRanges(); isObsolete && !keyrange.IsFull(readable) {
				t.Errorf("the damage is obsolete, but only %v is readable", readable)
			}
			if isObsolete {
				obsoleteCount++
			}
		})
	}
	if obsoleteCount == 0 {
		t.Error("no seed had obsolete damage")
	}
}

func TestReadsWithRandomErrorsFailOrAreExact(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := newRandom(seed)
			original, _ := newLayeredStore(t, random)
			var mutex sync.Mutex
			failureShare := 0.0
			store := openLayeredStore(t, errorfs.Wrap(original.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operation.Kind == errorfs.OpFileReadAt && random.Float64() < failureShare {
					return syscall.EIO
				}
				return nil
			})))
			mutex.Lock()
			store.model, failureShare = original.model, 0.02*float64(seed+1)
			mutex.Unlock()
			store.exportReadableRanges()
			if _, err := store.CheckDamageIsObsolete(t.Context(), unpaced); err != nil {
				requireError(t, err, ErrRangeDamaged)
			}
			store.exportReadableRanges()
			view := store.openView()
			defer view.Close()
			for keyIndex := range layeredKeyCount {
				key := []byte(formatKey(7 * keyIndex))
				value, _, err := []func([]byte) ([]byte, bool, error){store.Get, view.Get}[keyIndex%2](key)
				if err == nil && !bytes.Equal(value, store.model.records[string(key)]) {
					t.Fatalf("key %q has a wrong value of %d bytes", key, len(value))
				}
			}
			for err := ErrRangeDamaged; err != nil; {
				requireError(t, err, ErrRangeDamaged)
				recordCount := 0
				err = view.Scan(nil, nil, func(key, value []byte) bool {
					recordCount++
					return bytes.Equal(value, store.model.records[string(key)])
				})
				if err == nil && recordCount != len(store.model.records) {
					t.Fatalf("a scan ended after %d of %d records", recordCount, len(store.model.records))
				}
			}
		})
	}
}

// repairEachOther fetches every range before it applies any, so that no replica is intact meanwhile.
func repairEachOther(t *testing.T, replicas []*testStore) {
	var rangeRepairs []*RangeRepair
	for _, replica := range replicas {
		requireError(t, replica.runScrubPass(unpaced), ErrRangeDamaged)
		damage, err := replica.ListDamage()
		requireNoError(t, err)
		rangeRepairs = append(rangeRepairs, replica.fetchRange(damage.Ranges[0], replicas...))
	}
	for position, replica := range replicas {
		requireNoError(t, rangeRepairs[position].Apply())
		replica.requireIntact(replica.model)
	}
}

func TestDamagedBlocksAmongDeletedKeysAreRestored(t *testing.T) {
	replicas := newReplicas(t, 3)
	for position, replica := range replicas {
		value := replica.model.records[formatKey(damagedKeyIndex+30*position)]
		for keyIndex := damagedKeyIndex - 30; keyIndex < damagedKeyIndex+90; keyIndex++ {
			replica.write(newDelete(formatKey(keyIndex)))
		}
		updateOptions(replica.database, func(options *pebble.Options) { options.DisableAutomaticCompactions = true })
		replica.closeDurably()
		replicas[position] = openLayeredStore(t, replica.fs)
		replicas[position].model = replica.model
		replica.flipValueBit(replicas[position].getRecordPath(damagedKeyIndex), value)
	}
	repairEachOther(t, replicas)
}

func TestAdjacentDamagedBlocksOfSparseKeysAreRestored(t *testing.T) {
	var replicas []*testStore
	for _, damagedIndex := range []int{2, 3} {
		replica, random := newSource(t), newRandom(1)
		formatSparseKey := func(index int) string { return fmt.Sprintf("%c/profile", 'a'+4*index) }
		for index := range 6 {
			replica.write(newPut(formatSparseKey(index), generateBytes(random, 2*tableBlockBytes)))
		}
		replica = replica.reopenStore()
		replica.flipValueBit(replica.getRecordPath(0), replica.model.records[formatSparseKey(damagedIndex)])
		replicas = append(replicas, replica)
	}
	repairEachOther(t, replicas)
}

// One replica has lost a block of overwrites, and the other a block of older records within its bounds.
func TestOverlappingDamagedBlocksOfTwoLevelsAreRestored(t *testing.T) {
	const overwrittenKeyIndex = 101
	var replicas []*testStore
	for position := range 2 {
		original, random := openLayeredStore(t, vfs.NewCrashableMem()), newRandom(1)
		requireNoError(t, original.Create(1))
		for keyIndex := range layeredKeyCount {
			original.write(newPut(formatKey(keyIndex), generateBytes(random, 200)))
		}
		original.compactAll()
		path, value := original.getRecordPath(0), original.model.records[formatKey(overwrittenKeyIndex)]
		for _, keyIndex := range []int{10, overwrittenKeyIndex, 290} {
			original.write(newPut(formatKey(keyIndex), generateBytes(random, 200)), newDelete(formatKey(keyIndex+1)))
		}
		if original.closeDurably(); position == 0 {
			paths := original.listFiles(tableSuffix)
			path, value = paths[len(paths)-1], original.model.records[formatKey(overwrittenKeyIndex)]
		}
		original.flipValueBit(path, value)
		replicas = append(replicas, openLayeredStore(t, original.fs))
		replicas[position].model = original.model
		requireError(t, replicas[position].runScrubPass(unpaced), ErrRangeDamaged)
	}
	upper, lower := replicas[0], replicas[1]
	requireObsolete := func(expected bool) {
		if isObsolete, err := upper.CheckDamageIsObsolete(t.Context(), unpaced); isObsolete != expected || err != nil {
			t.Fatalf("CheckDamageIsObsolete returned %t and %v, expected %t", isObsolete, err, expected)
		}
	}
	requireObsolete(false)
	for _, keyRange := range lower.exportReadableRanges() {
		requireNoError(t, upper.fetchRange(keyRange, lower).Apply())
	}
	requireObsolete(false)
	requireNoError(t, upper.fetchOverlay(lower).Apply())
	requireObsolete(true)
	upper.repairKnownDamage(upper)
	lower.repairKnownDamage(upper)
	upper.requireIntact(upper.model)
	lower.requireIntact(lower.model)
}

func TestRestoreFromOlderCopyKeepsDeletionOfDamagedRecord(t *testing.T) {
	replicas := newReplicas(t, 2)
	value := replicas[0].model.records[formatKey(damagedKeyIndex)]
	updateOptions(replicas[0].database, func(options *pebble.Options) { options.DisableAutomaticCompactions = true })
	replicas[0].write(newDelete(formatKey(damagedKeyIndex)))
	path := replicas[0].getRecordPath(damagedKeyIndex)
	replicas[0].closeDurably()
	replicas[0].flipValueBit(path, value)
	store := openLayeredStore(t, replicas[0].fs)
	requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)
	store.repairKnownDamage(replicas[1])
	store.requireIntact(replicas[0].model)
}

// fetchOverlay returns a range repair with the keys that exporter has above its first damage.
func (s *testStore) fetchOverlay(exporter *testStore) *RangeRepair {
	gap := keyrange.Subtract(keyrange.NewFull(), exporter.exportReadableRanges()...)[0]
	view, err := exporter.NewExportView()
	requireNoError(s.t, err)
	defer view.Close()
	_, _, err = view.ExportChunk(s.t.Context(), gap, 1<<20, unpaced)
	unreadable, isUnreadable := errors.AsType[*move.UnreadableKeyError](err)
	if !isUnreadable {
		s.t.Fatalf("the export of %v returned %v", gap, err)
	}
	rangeRepair := s.NewRangeRepair(gap)
	if isAdded, err := rangeRepair.AddOverlay(unreadable.NewerRecords, view.GetState()); !isAdded {
		s.t.Fatalf("AddOverlay took none of %d records, with error %v", len(unreadable.NewerRecords), err)
	}
	return rangeRepair
}

// One replica has lost its upper table and the other its bottom table, whose keys interleave. Either can be ahead.
func TestOneOverlayReplacesLostUpperTable(t *testing.T) {
	t.Parallel()
	for aheadPosition := range 2 {
		t.Run(fmt.Sprint("ahead=", aheadPosition), func(t *testing.T) {
			var replicas []*testStore
			last := &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{newPut(formatKey(1), nil), newDelete(formatKey(3))}}
			for position := range 2 {
				original, random := openLayeredStore(t, vfs.NewCrashableMem()), newRandom(1)
				requireNoError(t, original.Create(1))
				for _, firstIndex := range []int{0, 1} {
					original.compactAll()
					for keyIndex := firstIndex; keyIndex <= layeredKeyCount; keyIndex += 2 {
						original.write(newPut(formatKey(keyIndex), generateBytes(random, 200)))
					}
				}
				if original.write(newDelete(formatKey(10))); position == aheadPosition {
					original.write(last.Mutations...)
				}
				path := original.getRecordPath(0)
				if original.closeDurably(); position == 0 {
					path = slices.Max(original.listFiles(tableSuffix))
				}
				requireNoError(t, original.fs.Remove(path))
				replicas = append(replicas, openLayeredStore(t, original.fs))
				replicas[position].model = original.model
			}
			upper := replicas[0]
			rangeRepair := upper.fetchOverlay(replicas[1])
			if requireNoError(t, rangeRepair.Apply()); aheadPosition == 1 {
				requireNoError(t, rangeRepair.ReplayWrite(IndexedWrite{Index: replicas[1].getIndex(), Write: last}))
				requireNoError(t, rangeRepair.FinishReplay())
			} else {
				// The older values of the last write's keys must not have been written.
				_, _, err := upper.Get([]byte(formatKey(1)))
				requireError(t, err, ErrRangeDamaged)
				replicas[1].write(last.Mutations...)
				requireNoError(t, upper.fetchOverlay(replicas[1]).Apply())
			}
			_, err := upper.CheckDamageIsObsolete(t.Context(), unpaced)
			requireNoError(t, err)
			upper.repairKnownDamage(upper)
			upper.requireIntact(replicas[aheadPosition].model)
		})
	}
}
