package partition

import (
	"bytes"
	"errors"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

// The allocations of the process measure the work, so the test is not parallel.
func TestReconstructionWorkPerBlockIsBounded(t *testing.T) {
	// Only the list of one table's damaged blocks is copied for each of them. A table has about 2,000 blocks at most.
	const maxFactor = 4
	smallCount, largeCount := countAllocationsPerBlock(t, 40), countAllocationsPerBlock(t, 400)
	if t.Logf("allocations per block: %d and %d", smallCount, largeCount); largeCount > maxFactor*smallCount {
		t.Errorf("each of 400 blocks took %d allocations, and each of 40 took %d; expected at most %d times as many",
			largeCount, smallCount, maxFactor)
	}
}

// newStoreOfSingleRecordBlocks returns a closed store with one table of records.
func newStoreOfSingleRecordBlocks(t *testing.T, recordCount int) *testStore {
	store, random := openLayeredStore(t, vfs.NewCrashableMem()), newRandom(1)
	requireNoError(t, store.Create(1))
	for keyIndex := range recordCount {
		store.write(newPut(formatKey(keyIndex), generateBytes(random, 1100)))
	}
	store.compactAll()
	store.closeDurably()
	return store
}

// openDamagedClone opens a copy of the closed store, in which the records that isDamaged selects have a flipped bit.
func (s *testStore) openDamagedClone(t *testing.T, isDamaged func(keyIndex int) bool) *testStore {
	fs := s.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	for _, path := range s.listFiles(tableSuffix) {
		damageFile(t, fs, path, func(content []byte) []byte {
			for keyIndex := range len(s.model.records) {
				if offset := bytes.Index(content, s.model.records[formatKey(keyIndex)][100:132]); offset >= 0 && isDamaged(keyIndex) {
					content[offset] ^= 1
				}
			}
			return content
		})
	}
	return openLayeredStore(t, fs)
}

// countAllocationsPerBlock reconstructs a store of 2*blockCount blocks, of which every second one is damaged.
func countAllocationsPerBlock(t *testing.T, blockCount int) uint64 {
	intact := newStoreOfSingleRecordBlocks(t, 2*blockCount)
	store := intact.openDamagedClone(t, func(keyIndex int) bool { return keyIndex%2 == 1 })
	peer := openLayeredStore(t, intact.fs)
	requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	rangeRepairs, err := store.ReconstructDamage(t.Context(), []CandidateSource{store.newCandidateSource(peer.OpenView)}, unpaced)
	runtime.ReadMemStats(&after)
	for _, rangeRepair := range rangeRepairs {
		rangeRepair.Close()
	}
	if len(rangeRepairs) != blockCount {
		t.Fatalf("the reconstruction returned %d restores and error %v; expected %d", len(rangeRepairs), err, blockCount)
	}
	return (after.Mallocs - before.Mallocs) / uint64(blockCount)
}

func TestOneExportPassesConsecutiveDamagedBlocks(t *testing.T) {
	t.Parallel()
	const firstIndex, endIndex = 10, 90
	intact := newStoreOfSingleRecordBlocks(t, 100)
	store := intact.openDamagedClone(t, func(keyIndex int) bool { return firstIndex <= keyIndex && keyIndex < endIndex })
	view, err := store.NewExportView()
	requireNoError(t, err)
	defer view.Close()
	_, _, err = view.ExportChunk(t.Context(), &clusterpb.KeyRange{Start: []byte(formatKey(firstIndex))}, 1<<20, unpaced)
	unreadable, isUnreadable := errors.AsType[*move.UnreadableKeyError](err)
	if !isUnreadable || string(unreadable.NextKey) <= formatKey(endIndex-1) || string(unreadable.NextKey) > formatKey(endIndex) {
		t.Fatalf("the export returned %#v; expected the next key to be that of record %d", err, endIndex)
	}
	view.OmitDamage()
	chunk, buffer, err := view.ExportChunk(t.Context(), &clusterpb.KeyRange{}, 1<<20, unpaced)
	requireNoError(t, err)
	if buffer.Release(); len(chunk.Range.End) > 0 || chunk.Summary.KeyCount != 100-(endIndex-firstIndex) {
		t.Errorf("the export that omits damage returned %v; expected all the intact records", chunk)
	}
}
