package storemachine

import (
	"bytes"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// ApplyMerge advances state past the merge at index. source is the state of the upper store after its last command. The
// host adds that store's records and deletes the change index, atomically with state and durably.
//
// The change index lists none of those keys, so it starts again, and no transfer passes a merge. The positions of the two
// result tables overlap. Both are therefore evicted, which makes every earlier write ID stale.
func ApplyMerge(state *clusterpb.StoreState, index uint64, source *clusterpb.StoreState) error {
	if err := CheckNextIndex(state, index); err != nil {
		return err
	}
	summary := state.Summary
	switch key := state.Bounds.GetEndKey(); {
	case len(key) == 0 || !bytes.Equal(key, source.Bounds.GetStartKey()):
		return fmt.Errorf("merge at index %d: the stores have the bounds %s and %s", index, state.Bounds.Format(), source.Bounds.Format())
	case !keyrange.IsFull(state.Coverage) || !keyrange.IsFull(source.Coverage):
		return fmt.Errorf("merge at index %d: %w", index, ErrNotCovered)
	case summary.IsProvisional() || source.Summary.IsProvisional() || source.Repair != nil:
		return fmt.Errorf("merge at index %d: a summary is not exact", index)
	}
	summary.Add(source.Summary)
	summary.Version = max(summary.Version, source.Summary.Version)
	position := max(summary.Results.GetEnd(), source.Summary.Results.GetEnd()) + 1
	summary.Results = &clusterpb.ResultTable{Floor: position, Split: position, End: position}
	state.Bounds = messagepb.JoinBounds(state.Bounds, source.Bounds)
	state.AppliedIndex, state.SplitIndex, state.RecordCheck, state.HasUnmergedRecords = index, index, nil, false
	state.ChangeIndexFloor, state.ChangeIndexTrimmedBytes = index, state.ChangeIndexAddedBytes
	return nil
}
