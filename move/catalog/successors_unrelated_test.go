package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestIncompleteMergeHistoryExcludesOnlyOtherPartitions(t *testing.T) {
	t.Parallel()
	const successorID = 1
	current := &Catalog{state: &clusterpb.Catalog{Stores: map[uint64]*clusterpb.StoreRecord{
		successorID: {Partition: "p", CreationId: 1, Merges: &clusterpb.MergeHistory{LastIndex: 9, IsIncomplete: true}},
	}}}
	startKey := []byte("m")
	upperRange := &clusterpb.RangeDescriptor{Bounds: &messagepb.RangeBounds{StartKey: startKey}}
	for name, test := range map[string]struct {
		record   *clusterpb.StoreRecord
		expected bool
	}{
		"no record":                     {nil, false},
		"another partition":             {&clusterpb.StoreRecord{Partition: "q"}, true},
		"a range of another partition":  {&clusterpb.StoreRecord{Partition: messagepb.FormatRangeName("q", startKey), Range: upperRange}, true},
		"a range of the same partition": {&clusterpb.StoreRecord{Partition: messagepb.FormatRangeName("p", startKey), Range: upperRange}, false},
		"a range with a custom name":    {&clusterpb.StoreRecord{Partition: "m", Range: upperRange}, false},
	} {
		if actual := current.IsUnrelated(Successor{StoreID: successorID, Index: 9}, test.record); actual != test.expected {
			t.Errorf("%s: IsUnrelated returned %t; expected %t", name, actual, test.expected)
		}
	}
}
