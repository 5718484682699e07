package partition

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/move"
)

// newCandidateSource returns a source of small chunks from the views that openView returns.
func (s *testStore) newCandidateSource(openView func() (move.View, error)) CandidateSource {
	return func(rangeRepair *RangeRepair) error {
		view, err := openView()
		if err != nil {
			return err
		}
		defer view.Close()
		if current, isCurrent := view.(*View); isCurrent {
			current.OmitDamage()
		}
		chunk, buffer, err := view.ExportChunk(s.t.Context(), rangeRepair.ListMissingRanges()[0], 4<<10, unpaced)
		if err != nil {
			return err
		}
		for _, content := range newExported(s.t, nil, chunk.File, buffer).files {
			writeDurableFile(s.t, s.fs, getStagedPath(chunk.File), content)
		}
		return rangeRepair.AddChunk(chunk, view.GetState(), getStagedPath)
	}
}

// supersedeStore renames the closed store, and returns the function that opens a view of it.
func (s *testStore) supersedeStore() func() (move.View, error) {
	directory := Directory{Engine: newTestEngine(s.t, s.fs), Path: "/"}
	requireNoError(s.t, errors.Join(s.fs.Rename(s.directory, directory.getStorePath(1)), directory.SupersedeStore(1)))
	return func() (move.View, error) { return directory.OpenSupersededView(1) }
}

// applyRangeRepairs also replaces the rest of the damaged tables, with the store's own records.
func (s *testStore) applyRangeRepairs(rangeRepairs []*RangeRepair) {
	s.t.Helper()
	for _, rangeRepair := range rangeRepairs {
		requireNoError(s.t, rangeRepair.Apply())
		rangeRepair.Close()
	}
	s.repairKnownDamage(s)
}

// Each replica has lost a block of overwrites and an older block, and the other replica has both intact.
func TestCrosswiseDamageInTwoLevelsIsReconstructed(t *testing.T) {
	t.Parallel()
	var replicas []*testStore
	for _, keyIndexes := range [][2]int{{10, 230}, {290, 70}} {
		original, random := openLayeredStore(t, vfs.NewCrashableMem()), newRandom(1)
		requireNoError(t, original.Create(1))
		for keyIndex := range layeredKeyCount {
			original.write(newPut(formatKey(keyIndex), generateBytes(random, 200)))
		}
		original.compactAll()
		bottomPath := original.getRecordPath(0)
		for _, keyIndex := range []int{10, 140, 160, 290} {
			original.write(newPut(formatKey(keyIndex), generateBytes(random, 450)))
		}
		original.closeDurably()
		paths := original.listFiles(tableSuffix)
		original.flipValueBit(paths[len(paths)-1], original.model.records[formatKey(keyIndexes[0])])
		original.flipValueBit(bottomPath, original.model.records[formatKey(keyIndexes[1])])
		replica := openLayeredStore(t, original.fs)
		replica.model, replicas = original.model, append(replicas, replica)
	}
	for position, replica := range replicas {
		peer := replicas[1-position]
		for _, keyRange := range peer.exportReadableRanges() {
			requireNoError(t, replica.fetchRange(keyRange, peer, replica).Apply())
		}
	}
	for _, replica := range replicas {
		rangeRepairs, err := replica.ReconstructDamage(t.Context(), []CandidateSource{
			replica.newCandidateSource(replicas[0].OpenView), replica.newCandidateSource(replicas[1].OpenView),
		}, unpaced)
		requireNoError(t, err)
		replica.applyRangeRepairs(rangeRepairs)
		replica.requireIntact(replica.model)
	}
}

// openWithDamagedRecord returns the store with known damage to the stored value of damagedKeyIndex.
func (s *testStore) openWithDamagedRecord(t *testing.T) *testStore {
	path := s.getRecordPath(damagedKeyIndex)
	s.closeDurably()
	s.flipValueBit(path, s.model.records[formatKey(damagedKeyIndex)])
	store := openLayeredStore(t, s.fs)
	store.model = s.model
	requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)
	return store
}

func TestSupersededStoreWithDamagedStateSuppliesRecords(t *testing.T) {
	t.Parallel()
	replicas := newReplicas(t, 2)
	older := replicas[1]
	older.compactAll()
	statePath := older.getTablePath(older.findOldestTable(stateKey))
	older.closeDurably()
	damageFile(t, older.fs, statePath, damages["zeroed"])
	_, err := newTestEngine(t, older.fs).Open(older.directory)
	requireError(t, err, ErrDamaged)

	// The older store lacks these writes within the damaged block.
	replicas[0].closeDurably()
	store := openLayeredStore(t, replicas[0].fs)
	store.model = replicas[0].model
	store.write(newDelete(formatKey(damagedKeyIndex-1)), newPut(formatKey(damagedKeyIndex+1), []byte("newer")),
		newPut(formatKey(damagedKeyIndex)+"/added", nil))
	store = store.openWithDamagedRecord(t)
	rangeRepairs, err := store.ReconstructDamage(t.Context(), []CandidateSource{
		store.newCandidateSource(store.OpenView), store.newCandidateSource(older.supersedeStore()),
	}, unpaced)
	requireNoError(t, err)
	store.write(newPut(formatKey(damagedKeyIndex+1), []byte("after the scan")))
	store.applyRangeRepairs(rangeRepairs)
	store.requireIntact(store.model)
}

func TestOutdatedCandidateIsRefused(t *testing.T) {
	t.Parallel()
	replicas := newReplicas(t, 2)
	replicas[0].write(newPut(formatKey(damagedKeyIndex), generateBytes(newRandom(99), scrubbedValueBytes)))
	replicas[0].compactAll()
	store := replicas[0].openWithDamagedRecord(t)
	rangeRepairs, err := store.ReconstructDamage(t.Context(), []CandidateSource{
		store.newCandidateSource(store.OpenView), store.newCandidateSource(replicas[1].OpenView),
	}, unpaced)
	requireError(t, err, errNoMatchingCandidates)
	if paths := store.listFiles(ingestFilePrefix); len(rangeRepairs)+len(paths) > 0 {
		t.Errorf("the refusal left %d restores and the files %v", len(rangeRepairs), paths)
	}
}

func TestReconstructionOfRandomDamageFailsOrIsExact(t *testing.T) {
	t.Parallel()
	successCount := 0
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := newRandom(seed)
			original, paths := newLayeredStore(t, random)
			var replicas []*testStore
			for range 3 {
				fs := original.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
				for range 3 {
					damageFile(t, fs, paths[random.IntN(len(paths))],
						func(content []byte) []byte { return flipBit(content, random.IntN(len(content))) })
				}
				replicas = append(replicas, openLayeredStore(t, fs))
			}
			store := replicas[0]
			store.model = original.model
			store.exportReadableRanges()
			var sources []CandidateSource
			for _, replica := range replicas {
				sources = append(sources, store.newCandidateSource(replica.OpenView))
			}
			rangeRepairs, err := store.ReconstructDamage(t.Context(), sources, unpaced)
			if err != nil {
				requireError(t, err, errNoMatchingCandidates)
				t.Log(err)
				return
			}
			successCount += min(len(rangeRepairs), 1)
			store.applyRangeRepairs(rangeRepairs)
			store.requireContent(store.model)
		})
	}
	if successCount == 0 {
		t.Error("no seed had damage that could be reconstructed")
	}
}

func TestStoreOpensWithoutItsMarkerFiles(t *testing.T) {
	t.Parallel()
	store := newSource(t)
	for _, namePart := range []string{"marker.manifest.", "marker.format-version.", "marker."} {
		store.write(newPut(namePart, nil))
		store.closeDurably()
		for _, path := range store.listFiles(namePart) {
			requireNoError(t, store.fs.Remove(path))
		}
		opened := openTestStore(t, store.fs)
		opened.requireContent(store.model)
		opened.model, store = store.model, opened
	}
}

func TestAdjacentBlocksAreReconstructedFromDifferentCopies(t *testing.T) {
	t.Parallel()
	const nextBlockKeyIndex = damagedKeyIndex + tableBlockBytes/scrubbedValueBytes
	replicas := newReplicas(t, 3)
	for _, replica := range replicas[:2] {
		replica.flipValueBit(replica.getRecordPath(nextBlockKeyIndex), replica.model.records[formatKey(nextBlockKeyIndex)])
	}
	store := replicas[0].openWithDamagedRecord(t)
	rangeRepairs, err := store.ReconstructDamage(t.Context(), []CandidateSource{
		store.newCandidateSource(replicas[1].reopenStore().OpenView),
		store.newCandidateSource(replicas[2].openWithDamagedRecord(t).OpenView),
	}, unpaced)
	if len(rangeRepairs) != 1 {
		t.Fatalf("the reconstruction returned %d restores and error %v; expected one range", len(rangeRepairs), err)
	}
	store.applyRangeRepairs(rangeRepairs)
	store.requireIntact(store.model)
}

// One digest cannot verify a candidate while other records are unknown. See journal/bugs/damage.md#intact-block-in-unusable-copy.
func TestReconstructionIsRefusedBesideALostBlock(t *testing.T) {
	replicas := newReplicas(t, 2)
	for _, replica := range replicas {
		replica.flipValueBit(replica.getRecordPath(damagedKeyIndex+50), replica.model.records[formatKey(damagedKeyIndex+50)])
	}
	replicas[1].closeDurably()
	store := replicas[0].openWithDamagedRecord(t)
	store.exportReadableRanges()
	_, err := store.ReconstructDamage(t.Context(),
		[]CandidateSource{store.newCandidateSource(replicas[1].supersedeStore())}, unpaced)
	requireError(t, err, errNoMatchingCandidates)
}
