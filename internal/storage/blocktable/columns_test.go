package blocktable

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

func encodeColumn(t *testing.T, column colblk.ColumnWriter, rowCount int, start uint32) []byte {
	output := crbytes.AllocAligned(int(column.Size(rowCount, start)) + 1)
	for index := range output {
		output[index] = 0xa5 // An encoder's buffer holds the previous block.
	}
	if end := column.Finish(0, rowCount, start, output); int(end) != len(output)-1 {
		t.Fatalf("the %v column ends at %d, but its size is %d", column.DataType(0), end, len(output)-1)
	}
	return output
}

func TestColumnsHaveTheBytesOfPebblesBuilders(t *testing.T) {
	var keys prefixColumn
	var values bytesColumn
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawBytes := func(minLength, maxLength int) []byte {
			content := make([]byte, minLength+random.IntN(maxLength+1))
			for index := range content {
				content[index] = byte(random.IntN(2))
			}
			return content
		}
		// The lengths give offsets of each width, and keys that are prefixes of others.
		lengths := []int{0, 2, 9, 40, 3000}
		prefix, keyBytes, valueBytes := drawBytes(0, 3), lengths[random.IntN(5)], lengths[random.IntN(5)]
		sortedKeys := make([][]byte, 1+random.IntN(70))
		for index := range sortedKeys {
			sortedKeys[index] = slices.Concat(prefix, drawBytes(1, keyBytes))
		}
		slices.SortFunc(sortedKeys, bytes.Compare)
		sortedKeys = slices.CompactFunc(sortedKeys, bytes.Equal)

		var expectedKeys colblk.PrefixBytesBuilder
		var expectedValues colblk.RawBytesBuilder
		expectedKeys.Init(keyBundleSize)
		expectedValues.Init()
		keys.startKeys()
		values.startSlices()
		var previousKey []byte
		for _, key := range sortedKeys {
			value, sharedBytes := drawBytes(0, valueBytes), crbytes.CommonPrefix(previousKey, key)
			expectedKeys.Put(key, sharedBytes)
			expectedValues.Put(value)
			keys.appendKey(key, sharedBytes)
			values.appendSlice(value)
			previousKey = key
		}
		keys.packKeys()
		start := uint32(random.IntN(9))
		for _, pair := range [][2]colblk.ColumnWriter{{&keys, &expectedKeys}, {&values, &expectedValues}} {
			actual, expected := encodeColumn(t, pair[0], len(sortedKeys), start), encodeColumn(t, pair[1], len(sortedKeys), start)
			if !bytes.Equal(actual, expected) || pair[0].DataType(0) != pair[1].DataType(0) {
				t.Fatalf("seed %d: the %v column is %.80x; expected %.80x", seed, pair[1].DataType(0), actual, expected)
			}
		}
	}
}
