package storemachine

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

func TestNarrowedRepairRejectsExportsFromBeforeTheSplit(t *testing.T) {
	const splitIndex = 20
	state := &clusterpb.StoreState{AppliedIndex: 10, Summary: &clusterpb.Summary{}, Coverage: keyrange.Set{{End: []byte("c")}}}
	BeginRepair(state, 10)
	peer := &clusterpb.StoreState{AppliedIndex: splitIndex, SplitIndex: splitIndex, Bounds: &messagepb.RangeBounds{EndKey: []byte("m")}}
	if err := NarrowForRepair(state, peer); err != nil {
		t.Fatal(err)
	}
	for _, index := range []uint64{splitIndex - 1, splitIndex} {
		accepted, _ := PlanTransfer(state, &clusterpb.Transfer{
			Chunks:  []*clusterpb.Chunk{{Range: &clusterpb.KeyRange{Start: []byte("c")}, SnapshotIndex: index}},
			Changes: &clusterpb.ChangeBatch{From: 10, Through: index, SnapshotIndex: index},
		})
		if isExpected := index == splitIndex; (len(accepted.Chunks) == 1) != isExpected || (accepted.Changes != nil) != isExpected {
			t.Errorf("of the exports at index %d, {%v} is accepted", index, accepted)
		}
	}
}

func TestRepairDoesNotEndAcrossASplit(t *testing.T) {
	state := &clusterpb.StoreState{AppliedIndex: 10, Summary: &clusterpb.Summary{}, Coverage: keyrange.NewFull()}
	BeginRepair(state, 20)
	peer := &clusterpb.StoreState{AppliedIndex: 20, SplitIndex: 20, Summary: &clusterpb.Summary{ProvisionalIndex: 20}, Coverage: keyrange.NewFull()}
	if err := FinishRepair(state, peer); !errors.Is(err, ErrNotConverged) {
		t.Fatalf("the repair of a store with the keys of both parts ended with %v", err)
	}
}

func TestCloneReplacesOnlyAStoreFromBeforeItsSplit(t *testing.T) {
	parent := &clusterpb.SplitHistory_Ancestor{SplitIndex: 20}
	if !NeedsClone(nil, parent) || !NeedsClone(&clusterpb.StoreState{AppliedIndex: 19}, parent) ||
		NeedsClone(&clusterpb.StoreState{AppliedIndex: 20}, parent) {
		t.Fatal("expected a clone for a damaged store and one at index 19, and none for one at index 20")
	}
}
