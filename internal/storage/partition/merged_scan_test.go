package partition

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/storage/blocktable"
)

// requireMergedScan requires that merges alone yield the records of expected in [start, end), and returns their number.
func requireMergedScan(t *testing.T, view *View, expected *model, start, end string) (mergeCount int) {
	t.Helper()
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected.records)), func(key string) bool { return key < start || end != "" && key >= end })
	visit := func(dataKey, value []byte) (bool, error) {
		if key := string(decodeDataKey(dataKey)); len(keys) == 0 || key != keys[0] || !bytes.Equal(value, expected.records[key]) {
			t.Fatalf("the merge has yielded key %q with %d bytes, expected the record of %q", key, len(value), keys[:min(len(keys), 1)])
		}
		keys = keys[1:]
		return true, nil
	}
	bounds := newDataBounds([]byte(start), []byte(end))
	for position := bounds.LowerBound; !bytes.Equal(position, bounds.UpperBound); mergeCount++ {
		scan := &mergedScan{
			view: view, meter: &pacingMeter{ctx: t.Context(), pacer: unpaced}, visitor: blocktable.Visitor{VisitRecord: visit},
			start: position, end: bounds.UpperBound,
		}
		if !scan.mergeFirstTables() {
			t.Fatalf("the merge has ended at key %q with %v", scan.start, scan.err)
		}
		position = scan.start
	}
	if len(keys) > 0 {
		t.Fatalf("the merge has omitted the keys %q", keys)
	}
	return mergeCount
}

// The views outlive writes, flushes and compactions, so their tables have newer keys and several versions of a key.
func TestMergedScanMatchesTheModelAtEachSnapshot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			store, random := newSource(t), newRandom(seed)
			if store.writeRandom(random, 30); seed%2 == 1 {
				store = newDestination(store).receiveTables(store)
			}
			views := map[*View]*model{}
			for step := range 40 {
				switch store.writeRandom(random, random.IntN(6)); random.IntN(8) {
				case 0:
					store.compactAll()
				case 1, 2, 3:
					requireNoError(t, store.Flush())
				}
				if step%8 == 0 {
					view, err := store.NewExportView()
					requireNoError(t, err)
					t.Cleanup(view.Close)
					views[view] = store.model.clone()
				}
				bounds := []string{string(generateKey(random)), string(generateKey(random))}
				slices.Sort(bounds)
				for view, expected := range views {
					if step%3 == 0 {
						requireNoError(t, view.releaseReplacedTables())
					}
					requireMergedScan(t, view, expected, "", "")
					requireMergedScan(t, view, expected, bounds[0], bounds[1])
				}
			}
		})
	}
}

func TestMergedScanListsOnlyTheFirstTables(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	for keyIndex := range 2 * maxMergedTableCount {
		source.write(newPut(formatKey(keyIndex), []byte("value")))
	}
	store := newDestination(source)
	for keyIndex := range 2 * maxMergedTableCount {
		store.receive(source.exportChunk(newRange(formatKey(keyIndex), formatKey(keyIndex+1)), 1<<20))
	}
	view := store.openView()
	defer view.Close()
	if mergeCount := requireMergedScan(t, view, source.model, "", ""); mergeCount < 2 {
		t.Errorf("the scan has taken %d merge; expected several", mergeCount)
	}
}
