package recordsort

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// generateSegmentedKey returns a key that shares long parts with others, and ends anywhere in a fragment or a column.
func generateSegmentedKey(random *rand.Rand) string {
	var key strings.Builder
	for range 1 + random.IntN(4) {
		key.WriteString([]string{"\x00", "\xff", "/catalog/items/", "\x00\x00\x00\x00\x00\x00"}[random.IntN(4)])
		key.WriteByte(byte(random.IntN([]int{2, 256}[random.IntN(2)])))
	}
	return key.String()[:key.Len()-random.IntN(2)]
}

func TestSorterOrdersSegmentedKeysWithAnyNumberOfRuns(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		sorter, err := newSorter(t.Context(), Options{Directory: t.TempDir(), MemoryBytes: 2 << 10 << (seed % 8)}, 1, maxLevelRuns, mergedRunCount)
		if err != nil {
			t.Fatal(err)
		}
		records, expected := make([][2]string, 2000+random.IntN(2000)), map[string]string{}
		for index := range records {
			records[index] = [2]string{generateSegmentedKey(random), fmt.Sprint(index)}
			expected[records[index][0]] = records[index][1]
		}
		var keys []string
		err = errors.Join(sorter.Submit(0, 1, newTask(records)), sorter.Finish())
		for _, keyRange := range sorter.GetRanges(3, 1) {
			err = errors.Join(err, keyRange.VisitRecords(t.Context(), func(key, value []byte) error {
				if keys = append(keys, string(key)); expected[string(key)] != string(value) {
					return fmt.Errorf("key %q has value %q, expected %q", key, value, expected[string(key)])
				}
				return nil
			}))
		}
		if err := errors.Join(err, sorter.Close()); err != nil || !slices.Equal(keys, slices.Sorted(maps.Keys(expected))) {
			t.Errorf("seed %d gave %d keys and error %v; expected %d in order", seed, len(keys), err, len(expected))
		}
	}
}

// BenchmarkSort writes 40 runs on one core, and merges them.
func BenchmarkSort(b *testing.B) {
	const recordCount = 8 << 20
	for name, prefix := range map[string]string{"edges": "", "urls": "https://shop.example.com/catalog/"} {
		addRecords := func(add func(key, value []byte) error) (err error) {
			random, key, value := rand.New(rand.NewPCG(1, 1)), []byte(prefix+"vertex0/target00"), make([]byte, 48-len(prefix))
			for index := 0; index < recordCount && err == nil; index++ {
				for digitIndex, number := 0, random.Uint64(); digitIndex < 16; digitIndex++ {
					key[len(prefix)+digitIndex] = "0123456789abcdef"[number>>(4*digitIndex)%16]
				}
				err = add(key, value)
			}
			return err
		}
		writeRuns := func(b *testing.B) *Sorter {
			sorter, err := newSorter(b.Context(), Options{Directory: b.TempDir(), MemoryBytes: 18 << 20}, 1, maxLevelRuns, mergedRunCount)
			if err == nil {
				b.Cleanup(func() { _ = sorter.Close() })
				err = errors.Join(sorter.Submit(0, 1, addRecords), sorter.Finish())
			}
			if err != nil {
				b.Fatal(err)
			}
			return sorter
		}
		b.Run(name+"/runs", func(b *testing.B) {
			b.SetBytes(64 * recordCount)
			for b.Loop() {
				writeRuns(b)
			}
		})
		b.Run(name+"/merge", func(b *testing.B) {
			b.SetBytes(64 * recordCount)
			for sorter := writeRuns(b); b.Loop(); {
				if err := sorter.GetRanges(1, 1)[0].VisitRecords(b.Context(), func(_, _ []byte) error { return nil }); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
