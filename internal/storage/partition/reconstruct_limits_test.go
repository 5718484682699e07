package partition

import (
	"bytes"
	"maps"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestStoreWithoutAnyManifestSuppliesRecords(t *testing.T) {
	t.Parallel()
	replicas := newReplicas(t, 2)
	for _, replica := range replicas {
		for seed := range uint64(2) {
			replica.write(newDelete(formatKey(damagedKeyIndex-1)), newDelete(formatKey(damagedKeyIndex+1)),
				newPut(formatKey(damagedKeyIndex), generateBytes(newRandom(100+seed), scrubbedValueBytes)))
			requireNoError(t, replica.Flush())
		}
	}
	older := replicas[1]
	older.closeDurably()
	for _, path := range append(older.listFiles(manifestCopyPrefix), older.listFiles(manifestPrefix)...) {
		requireNoError(t, older.fs.Remove(path))
	}
	replicas[0].compactAll()
	store := replicas[0].openWithDamagedRecord(t)
	rangeRepairs, err := store.ReconstructDamage(t.Context(), []CandidateSource{store.newCandidateSource(older.supersedeStore())}, unpaced)
	requireNoError(t, err)
	store.applyRangeRepairs(rangeRepairs)
	store.requireIntact(store.model)
}

func TestCandidatesAreLimitedOnlyByTheFreeDiskSpace(t *testing.T) {
	t.Parallel()
	store := newScrubbedSource(t)
	view, err := store.NewExportView()
	requireNoError(t, err)
	defer view.Close()
	const earlierCandidateBytes = 10 << 30
	for freeBytes, expected := range map[uint64]error{earlierCandidateBytes: errCandidatesTooLarge, 1 << 40: nil} {
		store.engine.spareDiskBytes.Store(freeBytes)
		r := newReconstruction(view, &pacingMeter{ctx: t.Context(), pacer: unpaced})
		r.candidateBytes = earlierCandidateBytes
		rangeRepair := store.NewRangeRepair(newRange(formatKey(0), formatKey(10)))
		_, err := r.buildCandidate(rangeRepair, store.newCandidateSource(store.OpenView), nil)
		rangeRepair.Close()
		requireError(t, err, expected)
	}
}

func TestMergedChunksHoldTheNewestVersionOfEachKey(t *testing.T) {
	t.Parallel()
	const maxBytes = 2 << 10
	engine, random := newSource(t).engine, newRandom(1)
	keys, versions, expected := make([]string, 1000), make([]mergedRecord, 1000), map[string][]byte{}
	for position := range keys {
		keys[position] = formatKey(random.IntN(300))
		versions[position] = mergedRecord{generateBytes(random, 1+random.IntN(200)), random.IntN(4) == 0, uint64(position)}
		if expected[keys[position]] = versions[position].value; versions[position].isDeleted {
			delete(expected, keys[position])
		}
	}
	actual := map[string][]byte{}
	for start, hasMore := []byte(nil), true; hasMore; hasMore = len(start) > 0 {
		merger := newRecordMerger(&clusterpb.KeyRange{Start: start}, maxBytes)
		for _, position := range random.Perm(len(keys)) {
			if merger.addRecord([]byte(keys[position]), versions[position]); merger.sizeBytes > 2*maxBytes {
				t.Fatalf("the merger holds %d bytes; expected at most %d", merger.sizeBytes, 2*maxBytes)
			}
		}
		builder := engine.newTableBuilder()
		_, err := merger.writeRecords(builder.writer)
		requireNoError(t, err)
		_, buffer, err := builder.finish()
		requireNoError(t, err)
		requireNoError(t, engine.scanTable(buffer, buffer.Size(), func(key, value []byte, _ bool) {
			actual[string(key)] = append(actual[string(key)], value...)
		}))
		buffer.Release()
		start = merger.keyRange.End
	}
	if !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Errorf("the chunks hold %d records, which differ from the expected %d", len(actual), len(expected))
	}
}
