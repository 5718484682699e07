package cli

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestScrubSummaryNamesTheMostUrgentState(t *testing.T) {
	for expected, status := range map[string]*bulkmoverpb.ScrubStatus{
		"-":                                    nil,
		"3 ranges restored":                    {RestoredRangeCount: 3},
		formatByteCount(5e9) + " to read back": {RestoredRangeCount: 3, ReadBackPendingBytes: 5e9},
		"2 damaged tables":                     {ReadBackPendingBytes: 5e9, DamagedTableCount: 2},
	} {
		if actual := newScrubView(status).formatSummary(); actual != expected {
			t.Errorf("the summary of %v is %q; expected %q", status, actual, expected)
		}
	}
}
