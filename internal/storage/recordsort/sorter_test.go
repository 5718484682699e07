package recordsort

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
)

func newTestSorter(t *testing.T, ctx context.Context, memoryBytes int) *Sorter {
	t.Helper()
	sorter, err := newSorter(ctx, Options{Directory: t.TempDir(), MemoryBytes: memoryBytes}, 3, 5, 3)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = sorter.Close() })
	return sorter
}

func newTask(records [][2]string) Task {
	return func(add func(key, value []byte) error) error {
		for _, record := range records {
			if err := add([]byte(record[0]), []byte(record[1])); err != nil {
				return err
			}
		}
		return nil
	}
}

// generateRecords makes keys that are repeated, are prefixes of each other, and end in zeros.
func generateRecords(random *rand.Rand, count int, prefix string) [][2]string {
	records := make([][2]string, count)
	for index := range records {
		key := make([]byte, 1+random.IntN(10))
		for position := range key {
			key[position] = "\x00a\xff"[random.IntN(3)]
		}
		value := fmt.Sprint(random.Uint64())
		if random.IntN(200) == 0 {
			value += strings.Repeat("v", maxInlineValueBytes-20+random.IntN(3))
		}
		records[index] = [2]string{prefix + string(key), value}
	}
	return records
}

func TestSorterKeepsTheLatestRecordOfEachKeyInOrder(t *testing.T) {
	for seed, test := range []struct{ recordCount, prefixBytes, memoryBytes int }{
		{0, 0, 1 << 20}, {1, 0, 1 << 20}, {60000, 0, 64 << 10}, {60000, 7, 8 << 20}, {3000, 4000, 1 << 20}, {300, 16000, 1},
	} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		records := generateRecords(random, test.recordCount, strings.Repeat("p", test.prefixBytes))
		sorter := newTestSorter(t, t.Context(), test.memoryBytes)
		tasks := slices.Collect(slices.Chunk(records, 1000))
		for _, index := range random.Perm(len(tasks)) {
			if err := sorter.Submit(uint64(index)*1000, 1, newTask(tasks[index])); err != nil {
				t.Fatal(err)
			}
		}
		if err := sorter.Finish(); err != nil {
			t.Fatal(err)
		}
		expected := map[string]string{}
		for _, record := range records {
			expected[record[0]] = record[1]
		}
		ranges := sorter.GetRanges(7, 1)
		if len(ranges) > 7 || test.recordCount > 1000 && len(ranges) < 4 {
			t.Errorf("%+v gave %d ranges, expected about 7", test, len(ranges))
		}
		var keys []string
		var previousEnd []byte
		for _, keyRange := range ranges {
			if !bytes.Equal(keyRange.Start, previousEnd) {
				t.Fatalf("%+v: a range starts at %q, expected %q", test, keyRange.Start, previousEnd)
			}
			previousEnd = keyRange.End
			if err := keyRange.VisitRecords(t.Context(), func(key, value []byte) error {
				if keys = append(keys, string(key)); expected[string(key)] != string(value) {
					return fmt.Errorf("key %.40q has value %.30q, expected %.30q", key, value, expected[string(key)])
				}
				return nil
			}); err != nil {
				t.Fatalf("%+v: %v", test, err)
			}
		}
		if previousEnd != nil || !slices.Equal(keys, slices.Sorted(maps.Keys(expected))) {
			t.Errorf("%+v gave %d keys up to %q, expected %d in order", test, len(keys), previousEnd, len(expected))
		}
		if files, err := os.ReadDir(sorter.options.Directory); err != nil || len(files) > 0 {
			t.Errorf("the directory has %v, %v; expected no file", files, err)
		}
	}
}

func TestSorterReportsTheEarliestFailure(t *testing.T) {
	sorter := newTestSorter(t, t.Context(), 1<<20)
	earlyError, hasLaterFailed := errors.New("early"), make(chan struct{})
	_ = sorter.Submit(1, 1, func(func(_, _ []byte) error) error { <-hasLaterFailed; return earlyError })
	for sequence := uint64(2); sorter.Submit(sequence, 1, func(func(_, _ []byte) error) error { return errors.New("late") }) == nil; {
		sequence++
	}
	close(hasLaterFailed)
	if err := sorter.Finish(); !errors.Is(err, earlyError) {
		t.Errorf("Finish gave %v, expected %v", err, earlyError)
	}
}

func TestCanceledSorterDoesNotFinish(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	sorter := newTestSorter(t, ctx, 1<<20)
	_ = sorter.Submit(0, 1, newTask([][2]string{{"a", "b"}}))
	cancel()
	if err := sorter.Finish(); !errors.Is(err, context.Canceled) {
		t.Errorf("Finish gave %v, expected the cancellation", err)
	}
}

func TestSorterNoticesADamagedFile(t *testing.T) {
	for _, test := range []struct{ valueBytes, offset int }{{100, 2}, {100, 20}, {2 * maxInlineValueBytes, 20}} {
		sorter := newTestSorter(t, t.Context(), 1<<20)
		if err := errors.Join(sorter.Submit(0, 1, newTask([][2]string{{"a", strings.Repeat("v", test.valueBytes)}})), sorter.Finish()); err != nil {
			t.Fatal(err)
		}
		file := sorter.levels[0][0].file
		if test.valueBytes > maxInlineValueBytes {
			file = sorter.values.file
		}
		if _, err := file.WriteAt([]byte{0xEE}, int64(test.offset)); err != nil {
			t.Fatal(err)
		}
		err := sorter.GetRanges(1, 1)[0].VisitRecords(t.Context(), func(_, _ []byte) error { return nil })
		if !errors.Is(err, errDamagedFile) {
			t.Errorf("%+v gave %v, expected %v", test, err, errDamagedFile)
		}
	}
}
