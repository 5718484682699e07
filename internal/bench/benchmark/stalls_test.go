package benchmark

import (
	"slices"
	"testing"
	"time"
)

func TestStallsAreSeededAndDriftAcrossTheirRange(t *testing.T) {
	listWindowShares := func(seed uint64) (shares []float64) {
		schedule := newStallSchedule(seed, 0.7)
		for range 500 {
			var total, stalledTotal time.Duration
			for total < 5*time.Second {
				running, stalled := schedule.drawStall()
				total, stalledTotal = total+running+stalled, stalledTotal+stalled
			}
			shares = append(shares, stalledTotal.Seconds()/total.Seconds())
		}
		return shares
	}
	shares := listWindowShares(1)
	if !slices.Equal(shares, listWindowShares(1)) || slices.Equal(shares, listWindowShares(2)) {
		t.Error("the seed does not determine the stalls")
	}
	if low, high := slices.Min(shares), slices.Max(shares); low < 0.01 || low > 0.04 || high < 0.6 || high > 0.75 {
		t.Errorf("windows of 5 s lose %.3f to %.3f of their time; expected about 0.03 to 0.7", low, high)
	}
}
