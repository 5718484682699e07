package partition

import (
	"bytes"
	"slices"
	"testing"
)

func TestSortPositionsByKeyMatchesComparisonSort(t *testing.T) {
	for seed := range uint64(200) {
		random := newRandom(seed)
		// Keys of up to 20 bytes from a small alphabet repeat, are prefixes of each other, and share their first words.
		commonPrefix, maxPartCount := generateBytes(random, random.IntN(12)), 1+random.IntN(5)
		keys := make([][]byte, random.IntN(1<<random.IntN(12)))
		for position := range keys {
			keys[position] = slices.Clone(commonPrefix)
			for range random.IntN(maxPartCount + 1) {
				keys[position] = append(keys[position], generateKey(random)...)
			}
		}
		var actual [][]byte
		isListed := map[uint64]bool{}
		for _, position := range sortPositionsByKey(keys) {
			actual, isListed[position] = append(actual, keys[position]), true
		}
		expected := slices.SortedFunc(slices.Values(keys), bytes.Compare)
		if len(isListed) != len(keys) || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("seed %d: %d distinct positions give the order %x, expected %x",
				seed, len(isListed), actual, expected)
		}
	}
}
