package mover

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestWritesPerEntryOutlastsTheWrites(t *testing.T) {
	var sampled meter
	sampled.appendSample(sample{})
	for range 2 * sampleCount {
		sampled.appendSample(sample{sourceIndex: 200, sourceVersion: 100})
	}
	if sampled.writesPerEntry != 0.5 {
		t.Errorf("writesPerEntry is %g after 100 writes in 200 entries and an idle period, expected 0.5", sampled.writesPerEntry)
	}
}

func TestLagIncludesTheWritesThatABatchLeftOut(t *testing.T) {
	source := &clusterpb.StoreState{AppliedIndex: 2100, Summary: &clusterpb.Summary{Version: 1050}}
	for changesThrough, expected := range map[uint64]uint64{2000: 50, 1000: 550} {
		destination := &clusterpb.StoreState{
			Summary: &clusterpb.Summary{Version: 1000}, Move: &clusterpb.Checkpoint{ChangesThrough: changesThrough, MaxExportIndex: 2000},
		}
		if actual := estimateLagWrites(source, destination, 0.5); actual != expected {
			t.Errorf("the lag at changes_through %d is %d writes; expected %d", changesThrough, actual, expected)
		}
	}
}
