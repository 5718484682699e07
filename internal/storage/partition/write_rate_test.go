package partition

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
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

func TestOnlyASmallBatchIsMostlyOverhead(t *testing.T) {
	for _, test := range []struct {
		writeCount, valueBytes   int
		minFraction, maxFraction float64
	}{{1, 100, 0.05, 0.2}, {500, 100, 0.95, 1}, {1, 1 << 20, 0.95, 1}} {
		write := &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{{Key: []byte("key"), Value: make([]byte, test.valueBytes)}}}
		fraction := computeMarginalFraction(slices.Repeat([]IndexedWrite{{Write: write}}, test.writeCount))
		if fraction < test.minFraction || fraction > test.maxFraction {
			t.Errorf("with %+v, the marginal fraction is %.2f", test, fraction)
		}
	}
}
