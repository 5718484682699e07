package partition

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestScrubReadsEachBlockOnceFromClusterVersion5(t *testing.T) {
	t.Parallel()
	source, random := newSource(t), newRandom(1)
	for keyIndex := range 1000 {
		source.write(newPut(formatKey(keyIndex), generateBytes(random, 8<<10)))
	}
	source.compactAll()
	for isVolatile, expectedReadCount := range map[bool]float64{false: 1, true: 2} {
		var counter byteCounter
		options := *testRecordCheck
		options.IsVolatile = isVolatile
		for isRunning := true; isRunning; isRunning = source.GetScrubProgress().Running.StartIndex != 0 {
			requireNoError(t, source.AdvanceScrub(t.Context(), 0, &options, &counter))
		}
		if readCount := float64(counter.byteCount) / float64(source.GetStoredBytes()); readCount < expectedReadCount*0.98 || readCount > expectedReadCount+0.2 {
			t.Errorf("with IsVolatile %t, a pass has read the store %.2f times; expected %.0f", isVolatile, readCount, expectedReadCount)
		}
	}
}

// Each case ends or shortens the record check, which would have read the damaged block.
func TestScrubReadsTheDeferredBlocksThatItsRecordCheckOmits(t *testing.T) {
	t.Parallel()
	source, damagedKey := newScrubbedSource(t), encodeDataKey([]byte(formatKey(scrubbedRecordCount/2)))
	for name, edit := range map[string]func(*clusterpb.StoreState){
		"pending rescan": func(state *clusterpb.StoreState) { state.PendingRescanCount++ },
		"sums of another pass": func(state *clusterpb.StoreState) {
			state.RecordCheck = &clusterpb.RecordCheck{
				PassStartIndex: state.AppliedIndex, CheckedEnd: []byte(formatKey(scrubbedRecordCount)),
				Checked: state.Summary, StepChange: &clusterpb.Summary{},
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := newDestination(source).receiveTables(source)
			requireNoError(t, store.UpdateState(func(state *clusterpb.StoreState) error { edit(state); return nil }))
			damageFile(t, store.fs, store.getTablePath(store.findOldestTable(damagedKey)), damages["middle-byte"])
			requireError(t, store.runScrubPass(unpaced), ErrRangeDamaged)
		})
	}
}
