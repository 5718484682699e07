package partition

import (
	"errors"
	"fmt"
	"testing"
)

func TestSummariesThatDamageFailsReadTheStoreAboutTwiceInTotal(t *testing.T) {
	t.Parallel()
	const recordCount, valueBytes, damageStride = 200, 32 << 10, 20
	source, random := newSource(t), newRandom(1)
	for keyIndex := range recordCount {
		source.write(newPut(formatKey(keyIndex), generateBytes(random, valueBytes)))
	}
	store, peer := newDestination(source).receiveTables(source), newDestination(source).receiveTables(source)
	for keyIndex := damageStride / 2; keyIndex < recordCount; keyIndex += damageStride {
		store.flipValueBit(store.getRecordPath(keyIndex), store.model.records[formatKey(keyIndex)])
	}
	store = store.reopenStore()
	counter := &byteCounter{}
	for err := ErrRangeDamaged; errors.Is(err, ErrRangeDamaged); store.repairKnownDamage(peer) {
		view := store.openView()
		summary, scanErr := view.computeSummary(t.Context(), counter, 4*valueBytes, nil)
		if view.Close(); scanErr == nil {
			requireEqualMessages(t, summary, source.model.computeSummary())
		} else {
			requireError(t, scanErr, ErrRangeDamaged)
		}
		err = scanErr
	}
	if maxBytes := 5 * recordCount * valueBytes / 2; counter.byteCount > maxBytes {
		t.Errorf("the scans read %d bytes; expected at most %d", counter.byteCount, maxBytes)
	}
}

func TestSummariesCountEachRecordOnceFromAnyStart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := newRandom(seed)
			original, paths := newLayeredStore(t, random)
			if seed > 0 {
				damageFile(t, original.fs, paths[random.IntN(len(paths))],
					func(content []byte) []byte { return flipBit(content, random.IntN(len(content)/2)) })
			}
			store := openLayeredStore(t, original.fs)
			view, err := store.NewExportView()
			requireNoError(t, err)
			defer view.Close()
			expected, err := view.ComputeReadableSummary(t.Context(), unpaced)
			requireNoError(t, err)
			for keyIndex := 0; keyIndex <= 7*layeredKeyCount; keyIndex += 75 {
				store.summaryStart.Store(new([]byte(formatKey(keyIndex))))
				actual, err := view.ComputeReadableSummary(t.Context(), unpaced)
				requireNoError(t, err)
				if requireEqualMessages(t, actual, expected); seed == 0 {
					store.summaryStart.Store(new([]byte(formatKey(keyIndex))))
					actual, err = view.ComputeSummary(t.Context(), unpaced)
					requireNoError(t, err)
					requireEqualMessages(t, actual, original.model.computeSummary())
				}
			}
		})
	}
}
