package mover

import "testing"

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
