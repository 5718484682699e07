package cli

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestExportOmitsNoRangeThatIsServed(t *testing.T) {
	partition := &bulkmoverpb.Partition{Name: "p", Ranges: []*bulkmoverpb.Partition{
		{Name: "served", Group: 1, Bounds: &bulkmoverpb.RangeBounds{EndKey: []byte("b")}},
		{Name: "restored", Group: 2, Bounds: &bulkmoverpb.RangeBounds{StartKey: []byte("b"), EndKey: []byte("c")}},
		{Name: "lost", Group: 2, Bounds: &bulkmoverpb.RangeBounds{StartKey: []byte("c"), EndKey: []byte("d")}, UnavailableReason: "missing", IsLost: true},
		{Name: "silent", Group: 3, Bounds: &bulkmoverpb.RangeBounds{StartKey: []byte("d")}, UnavailableReason: "no leader"},
	}}
	for exceptedGroup, expected := range map[uint64]string{0: "served restored silent", 2: "served restored silent", 3: "served restored lost"} {
		selected, _, err := selectIntactRanges(partition, exceptedGroup)
		if actual := strings.Join(mapSlice(selected, (*bulkmoverpb.Partition).GetName), " "); err != nil || actual != expected {
			t.Errorf("exceptedGroup %d selects %q, with error %v; expected %q", exceptedGroup, actual, err, expected)
		}
	}
	partition.Ranges[1].Bounds.EndKey = []byte("bb")
	if _, _, err := selectIntactRanges(partition, 0); err == nil {
		t.Error("a list with a gap between its ranges was accepted")
	}
}
