package partition

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The strides make a scan resolve all, some or none of a batch's keys.
func TestBatchesOfAnyDensityKeepTheDigest(t *testing.T) {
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
