package replacement

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestStatusForecastsWhichSpareReplacesANodeAndWhen(t *testing.T) {
	for _, test := range []struct{ spareZones, expected []string }{
		{nil, []string{"", "", "", ""}},
		{[]string{"c"}, []string{
			"", "node 6 is due for replacement in 50s, but no spare is available",
			"spare 101 will replace node 9 in 30s, unless that node returns", "",
		}},
	} {
		planner, snapshot := newPlanner(), newSnapshot(test.spareZones...)
		snapshot.setDownMs(10_000, 6, 12)
		snapshot.setDownMs(30_000, 9)
		worker := Worker{Limits: planner.Limits}
		worker.latestPlan.Store(new(planner.Decide(snapshot)))
		snapshot.setDownMs(0, 12)
		status := &messagepb.ClusterStatus{Groups: snapshot.Groups}
		worker.AddToStatus(status)
		var actual []string
		for _, group := range status.Groups {
			actual = append(actual, group.ReplacementForecast)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("with spares in %q, the forecasts are %q; expected %q", test.spareZones, actual, test.expected)
		}
	}
}
