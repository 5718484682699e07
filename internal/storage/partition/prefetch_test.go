package partition

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The strides make a scan resolve all, some or none of a batch's keys.
func TestBatchesOfAnyDensityKeepTheDigest(t *testing.T) {
	t.Parallel()
	const keyCount = 40_000
	store, random := newSource(t), newRandom(1)
	var initial []*bulkmoverpb.Mutation
	for keyIndex := range keyCount {
		if random.IntN(4) > 0 {
			initial = append(initial, newPut(formatKey(keyIndex), generateBytes(random, 20)))
		}
	}
	store.write(initial...)
	for _, strides := range [][2]int{{1, 1}, {8, 8}, {1, 300}, {300, 1}, {200, 200}} {
		var mutations []*bulkmoverpb.Mutation
		for position, keyIndex := 0, 0; position < 2*minScanKeys; position++ {
			keyIndex += strides[position/minScanKeys]
			mutation := newPut(formatKey(keyIndex), generateBytes(random, 30))
			if random.IntN(5) == 0 {
				mutation = newDelete(formatKey(keyIndex))
			}
			mutations = append(mutations, mutation)
		}
		store.write(mutations...)
		store.requireContent(store.model)
	}
}

func TestEachDenseRunOfABatchIsScanned(t *testing.T) {
	const runCount, runKeyCount, runDistance = 4, 200, 10_000
	store := newSource(t)
	var initial []*bulkmoverpb.Mutation
	for keyIndex := range runCount * runDistance {
		initial = append(initial, newPut(formatKey(keyIndex), nil))
	}
	store.write(initial...)
	var records []*trackedRecord
	for position := range runCount * runKeyCount {
		keyIndex := position/runKeyCount*runDistance + position%runKeyCount
		records = append(records, &trackedRecord{key: []byte(formatKey(keyIndex))})
	}
	costBytes, err := store.readSortedRecords(records)
	requireNoError(t, err)
	if maxCostBytes := runCount * maxScanGapBytes; costBytes > maxCostBytes {
		t.Errorf("the reads cost %d bytes, expected at most %d", costBytes, maxCostBytes)
	}
	for _, record := range records {
		if record.digest.IsAbsent() {
			t.Fatalf("key %s was not found", record.key)
		}
	}
}
