package storemachine

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

func TestHostWithoutResultStorageAppliesPositionsAndIDs(t *testing.T) {
	state := &clusterpb.StoreState{Summary: &clusterpb.Summary{}, Coverage: keyrange.NewFull()}
	exporter := &clusterpb.ResultTable{Floor: 7, Split: 7, End: 7}
	if err := MergeResults(state, exporter, nil, nil); err != nil {
		t.Fatal(err)
	}
	_, changesRecords, err := ApplyWrite(state, 1, &clusterpb.Write{Id: &messagepb.WriteID{Position: 7}}, true, nil)
	if err != nil || !changesRecords || !state.Summary.Results.IsEqual(exporter) {
		t.Errorf("the write changes records: %t, with error %v and results {%v}; expected true and {%v}",
			changesRecords, err, state.Summary.Results, exporter)
	}
}
