package partition

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const upperStoreID = 9

func newSplitCommand(key []byte) *clusterpb.Command {
	split := &clusterpb.SplitPartition{Id: upperStoreID, Key: key, UpperMillionths: storemachine.Millionths / 2}
	return &clusterpb.Command{Kind: &clusterpb.Command_SplitPartition{SplitPartition: split}}
}

// openClone installs a clone of the store in a new directory beside it.
func (s *testStore) openClone() *testStore {
	s.t.Helper()
	directory := Directory{Engine: s.engine, Path: s.fs.PathDir(s.directory)}
	id := uint64(len(s.engine.listStores()))
	requireNoError(s.t, errors.Join(directory.CloneStore(s.Store, id), directory.InstallClone(id)))
	clone, err := s.engine.Open(directory.getStorePath(id))
	requireNoError(s.t, err)
	return &testStore{Store: clone, t: s.t, fs: s.fs, model: s.model.clone()}
}

// splitAt returns the upper store.
func (s *testStore) splitAt(key []byte) *testStore {
	s.t.Helper()
	upper, index := s.openClone(), s.getIndex()+1
	requireNoError(s.t, s.ApplySplitCommand(0, index, newSplitCommand(key)))
	requireNoError(s.t, upper.ApplySplitCommand(upperStoreID, index, newSplitCommand(key)))
	s.trimModel()
	upper.trimModel()
	return upper
}

func (s *testStore) trimModel() {
	maps.DeleteFunc(s.model.records, func(key string, _ []byte) bool { return !s.GetState().Bounds.ContainsKey([]byte(key)) })
}

// adjustDigests scans the store in steps of stepBytes, calls betweenSteps after each mutation of the scan, and makes the
// summaries of the store and of counterpart exact.
func (s *testStore) adjustDigests(counterpart *testStore, stepBytes uint64, betweenSteps func()) {
	s.t.Helper()
	options := &RecordCheckOptions{StepBytes: stepBytes, RunMutation: func(mutate func() error) error {
		defer betweenSteps()
		return mutate()
	}}
	correction, err := s.scanDigestCorrection(s.t.Context(), options, unpaced)
	requireNoError(s.t, err)
	adjust := &clusterpb.AdjustDigest{StoreId: 1, Correction: correction, CounterpartStoreId: 2, IsCounterpartExact: true}
	command := &clusterpb.Command{Kind: &clusterpb.Command_AdjustDigest{AdjustDigest: adjust}}
	requireNoError(s.t, s.ApplySplitCommand(1, s.getIndex()+1, command))
	requireNoError(s.t, counterpart.ApplySplitCommand(2, counterpart.getIndex()+1, command))
}

func TestRandomSplitsKeepEveryRecordInOneStore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		random, stores := newRandom(seed), []*testStore{newSource(t)}
		writeRandom := func() {
			mutations := generateMutations(random)
			for _, store := range stores {
				store.write(slices.DeleteFunc(slices.Clone(mutations), func(mutation *messagepb.Mutation) bool {
					return !store.GetState().Bounds.ContainsKey(mutation.Key)
				})...)
			}
		}
		for range 4 {
			for range 20 {
				// Small tables often end at the key of the split.
				if writeRandom(); random.IntN(4) == 0 {
					requireNoError(t, stores[random.IntN(len(stores))].Flush())
				}
			}
			key := generateKey(random)
			lower := stores[slices.IndexFunc(stores, func(store *testStore) bool { return store.GetState().Bounds.ContainsKey(key) })]
			if bytes.Equal(key, lower.GetState().Bounds.GetStartKey()) {
				continue
			}
			pair := []*testStore{lower, lower.splitAt(key)}
			stores = append(stores, pair[1])
			scanned := random.IntN(2)
			pair[scanned].adjustDigests(pair[1-scanned], 1, writeRandom)
			for _, store := range pair {
				store.requireContent(store.model)
				// An export must respect the bounds of the tables that the split has cut.
				destination := newDestination(store)
				destination.catchUp(store)
				destination.requireContent(store.model)
				destination.engine.Close()
				if random.IntN(2) == 0 {
					store.compactAll()
					store.requireContent(store.model)
				}
			}
		}
		stores[0].engine.Close()
	}
}

// Pebble's checkpoint of a reopened database has an empty manifest, unless that has been changed since.
func TestCloneOfAReopenedStoreHasItsRecords(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	source.writeRandom(newRandom(1), 20)
	requireNoError(t, source.Flush())
	source.cloneAfterPowerLoss().openClone().requireContent(source.model)
}

func TestCloneHasExactlyTheTablesOfItsStoreDespiteOutdatedLinks(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	for _, compacts := range []bool{false, true} {
		source.writeRandom(newRandom(1), 20)
		requireNoError(t, source.Flush())
		preparation := source.NewPreparation(clusterpb.Preparation_PREPARATION_SPLIT)
		requireNoError(t, preparation.Advance(t.Context(), unpaced, unpaced))
		if source.writeRandom(newRandom(2), 20); compacts {
			source.compactAll()
		}
		clone := source.openClone()
		preparation.Close()
		clone.requireContent(source.model)
		tables, err := clone.listTables()
		names, listErr := clone.fs.List(clone.directory)
		requireNoError(t, errors.Join(err, listErr))
		if compacts && len(slices.DeleteFunc(names, func(name string) bool { return !isTableName(name) })) != len(tables) {
			t.Errorf("the clone has the files %q for %d tables", names, len(tables))
		}
		clone.cloneAfterPowerLoss().requireContent(source.model)
	}
}

func TestUnusedLinksAreRemoved(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	source.writeRandom(newRandom(1), 20)
	preparation := source.NewPreparation(clusterpb.Preparation_PREPARATION_SPLIT)
	requireNoError(t, errors.Join(source.Flush(), preparation.Advance(t.Context(), unpaced, unpaced), durablefs.SyncDirectory(source.fs, source.directory)))
	restarted := source.cloneAfterPowerLoss()
	preparation.Close()
	for _, store := range []*testStore{source, restarted} {
		if _, err := store.fs.Stat(store.getPreparedLinksPath()); ignoreNotExist(err) != nil || err == nil {
			t.Errorf("the prepared links remain: %v", err)
		}
	}
	requireNoError(t, source.NewPreparation(clusterpb.Preparation_PREPARATION_SPLIT).Advance(t.Context(), unpaced, unpaced))
	requireNoError(t, errors.Join(source.Close(), source.engine.Remove(t.Context(), source.directory, unpaced)))
}

func TestSplitEndsCachedRecordsAndSnapshots(t *testing.T) {
	t.Parallel()
	lower := newSource(t)
	lower.write(newPut("a", []byte("1")), newPut("z", []byte("2")))
	_, _, err := lower.Get([]byte("z"))
	requireNoError(t, err)
	view, err := lower.NewExportView()
	requireNoError(t, err)
	defer view.Close()
	lower.splitAt([]byte("m"))
	if _, isFound, err := lower.Get([]byte("z")); isFound || err != nil {
		t.Fatalf("the lower store finds the upper one's key: %t, %v", isFound, err)
	}
	if _, isFound, err := view.Get([]byte("z")); !isFound && err == nil {
		t.Fatal("a snapshot from before the split has lost a key without an error")
	}
}

func TestDigestScanResumesAfterARestart(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	lower := newDestination(source)
	// Each chunk is one table, and so one step, unless a compaction merges them.
	updateOptions(lower.database, func(options *pebble.Options) { options.DisableAutomaticCompactions = true })
	for index := range 120 {
		if source.write(newPut(formatKey(index), []byte("value"))); index%10 == 9 {
			lower.receive(source.exportChunk(newRange(formatKey(index-9), formatKey(index+1)), 1<<20))
		}
	}
	lower.catchUp(source)
	lower.model = source.model
	upper := lower.splitAt([]byte(formatKey(100)))
	mutationCount := 0
	_, err := lower.scanDigestCorrection(t.Context(), &RecordCheckOptions{StepBytes: 1, RunMutation: func(mutate func() error) error {
		if mutationCount++; mutationCount > 16 {
			return context.Canceled
		}
		return mutate()
	}}, unpaced)
	if requireNoError(t, lower.Flush()); !errors.Is(err, context.Canceled) {
		t.Fatalf("the scan ended with %v after %d mutations", err, mutationCount)
	}
	restarted := lower.cloneAfterPowerLoss()
	// A scan that began again would not count this record, which exists only in the stored sum.
	requireNoError(t, restarted.UpdateState(func(state *clusterpb.StoreState) error {
		state.RecordCheck.Checked.KeyCount++
		return nil
	}))
	restarted.adjustDigests(upper, 1, func() {})
	expected := lower.model.computeSummary()
	if expected.KeyCount++; !restarted.GetState().Summary.HasSameRecords(expected) {
		t.Fatalf("the resumed scan gave {%v}, expected {%v}", restarted.GetState().Summary, expected)
	}
}

func TestRepairNarrowsBothEndsOfAClone(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	source.writeRandom(newRandom(1), 50)
	follower := source.openClone()
	source.writeRandom(newRandom(2), 10)
	middle := source.splitAt([]byte{1})
	upper := middle.splitAt([]byte{0xff})
	requireNoError(t, follower.Narrow(func(state *clusterpb.StoreState) error {
		storemachine.BeginRepair(state, state.AppliedIndex)
		return storemachine.NarrowForRepair(state, middle.GetState())
	}))
	follower.catchUp(middle)
	requireNoError(t, follower.FinishRepair(middle.GetState()))
	follower.adjustDigests(upper, 1<<20, func() {})
	follower.requireContent(middle.model)
}

func TestRangeRepairRefusesAChunkFromAcrossASplit(t *testing.T) {
	t.Parallel()
	peer := newSource(t)
	peer.write(newPut("a", []byte("1")), newPut("x", []byte("2")))
	local := peer.openClone()
	peer.splitAt([]byte("m"))
	rangeRepair := local.NewRangeRepair(newRange("n", "z"))
	defer rangeRepair.Close()
	chunk := peer.exportChunk(newRange("n", "z"), 1<<20).transfer.Chunks[0]
	requireNoError(t, rangeRepair.AddChunk(chunk, peer.GetState(), getStagedPath))
	if rangeRepair.Apply() == nil {
		t.Error("the empty chunk of a narrowed peer has replaced a range")
	}
	local.requireContent(local.model)
}

func TestFindMiddleKey(t *testing.T) {
	t.Parallel()
	for name, valueBytes := range map[string]int{"memtable": 10, "tables": 10 << 10} {
		store := newSource(t)
		// Most keys share a long start, so the middle is far from that of the key space.
		store.write(newPut("a", nil), newPut("zzz", nil))
		for index := range 2000 {
			store.write(newPut(fmt.Sprintf("vertex-%04d/edge-%d", index/4, index%4), generateBytes(newRandom(uint64(index)), valueBytes)))
		}
		key, err := store.FindMiddleKey(&messagepb.AtomicPrefix{Delimiter: []byte("/")})
		if requireNoError(t, err); string(key) < "vertex-0235" || string(key) > "vertex-0265" || !bytes.HasSuffix(key, []byte("/")) {
			t.Errorf("%s: the middle key is %q, expected a prefix near \"vertex-0250/\"", name, key)
		}
		millionths, err := store.EstimateUpperMillionths([]byte("vertex-0400"))
		if requireNoError(t, err); millionths < 180_000 || millionths > 220_000 {
			t.Errorf("%s: the upper share is %d millionths, expected a fifth", name, millionths)
		}
	}
	single := newSource(t)
	single.write(newPut("v/1", nil), newPut("v/2", nil))
	for _, store := range []*testStore{newSource(t), single} {
		if key, err := store.FindMiddleKey(&messagepb.AtomicPrefix{Length: 2}); key != nil || err != nil {
			t.Errorf("a store with at most one prefix has the middle key %q, %v", key, err)
		}
	}
}

// BenchmarkSplit splits a store on the disk. Its time depends on the number of tables, and not on their size. A move fills
// 2 TB with about 64,000.
func BenchmarkSplit(b *testing.B) {
	for _, tableCount := range []int{64, 4000, 64_000} {
		b.Run(fmt.Sprint("tables=", tableCount), func(b *testing.B) {
			var preparationDuration, lowerDuration, upperDuration time.Duration
			for b.Loop() {
				b.StopTimer()
				lower, key := newStoreWithTables(b, tableCount), []byte(formatKey(tableCount/2))
				preparedAt := time.Now()
				requireNoError(b, lower.NewPreparation(clusterpb.Preparation_PREPARATION_SPLIT).Advance(b.Context(), unpaced, unpaced))
				preparationDuration += time.Since(preparedAt)
				b.StartTimer()
				directory, startedAt := Directory{Engine: lower.engine, Path: lower.fs.PathDir(lower.directory)}, time.Now()
				requireNoError(b, directory.CloneStore(lower.Store, upperStoreID))
				upperResult := make(chan error)
				go func() {
					err := directory.InstallClone(upperStoreID)
					upper, openErr := lower.engine.Open(directory.getStorePath(upperStoreID))
					if err = errors.Join(err, openErr); err == nil {
						err = upper.ApplySplitCommand(upperStoreID, upper.GetState().AppliedIndex+1, newSplitCommand(key))
					}
					upperDuration += time.Since(startedAt)
					upperResult <- err
				}()
				requireNoError(b, lower.ApplySplitCommand(0, lower.getIndex()+1, newSplitCommand(key)))
				lowerDuration += time.Since(startedAt)
				requireNoError(b, <-upperResult)
			}
			b.ReportMetric(float64(preparationDuration.Milliseconds())/float64(b.N), "preparation-ms")
			b.ReportMetric(float64(lowerDuration.Milliseconds())/float64(b.N), "lower-ms")
			b.ReportMetric(float64(upperDuration.Milliseconds())/float64(b.N), "upper-ms")
		})
	}
}

// newStoreWithTables returns a store on the disk that has ingested tableCount tables of one record.
func newStoreWithTables(b *testing.B, tableCount int) *testStore {
	directory := b.TempDir()
	store, err := newTestEngine(b, vfs.Default).Open(directory + "/store")
	requireNoError(b, err)
	requireNoError(b, store.Create(1))
	var paths []string
	for index := range tableCount {
		path := fmt.Sprintf("%s/%d.sst", directory, index)
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		requireNoError(b, err)
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(unsyncedFile{file}), store.engine.writerOptions)
		requireNoError(b, errors.Join(writer.Set(encodeDataKey([]byte(formatKey(index))), nil), writer.Close()))
		if paths = append(paths, path); len(paths) == 500 || index == tableCount-1 {
			requireNoError(b, store.database.Ingest(b.Context(), paths))
			paths = nil
		}
	}
	return &testStore{Store: store, t: b, fs: vfs.Default, model: newModel()}
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error { return nil }
