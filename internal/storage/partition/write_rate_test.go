package partition

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWriteRateFollowsTheWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rate writeRate
		for _, expected := range []float64{30e6, 1e6} {
			for range 3000 {
				time.Sleep(10 * time.Millisecond)
				rate.addBytes(int(expected / 100))
			}
			if actual := rate.addBytes(0); actual < 0.99*expected || actual > 1.01*expected {
				t.Errorf("the rate is %.0f bytes per second; expected %.0f", actual, expected)
			}
		}
	})
}

func TestWriteRateCountsChangesButNotChunks(t *testing.T) {
	source := newSource(t)
	source.write(newPut("first", generateBytes(newRandom(1), 1<<20)))
	destination := newDestination(source)
	if destination.catchUp(source); source.GetWriteRate() == 0 || destination.GetWriteRate() != 0 {
		t.Errorf("after the chunk the rates are %d and %d; expected only the source's to be positive",
			source.GetWriteRate(), destination.GetWriteRate())
	}
	source.write(newPut("second", make([]byte, 1<<20)))
	if destination.catchUp(source); destination.GetWriteRate() == 0 {
		t.Error("the destination's rate is 0 after a change batch")
	}
}
