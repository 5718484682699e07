package storemachine

import (
	"fmt"
	"math/bits"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// A store is narrowed by a split: it loses its records outside the new bounds, and keeps its coverage. Exports and
// transfers therefore need no bounds. The change index does not list those keys, so a repair that passes a split narrows
// its store too. Before either, the host clones the store for each one that the split has created.

// Millionths is the SplitPartition.UpperMillionths of an upper part that has every record.
const Millionths = 1_000_000

// ApplySplit advances state, that of store storeID, past the split at index. The store is the lower one, or the clone
// that becomes the upper one. The host removes the records outside state.Bounds, atomically with state.
//
// Both keep the version and the write results. Their summaries become provisional, and sum to the previous one.
func ApplySplit(state *clusterpb.StoreState, storeID, index uint64, split *clusterpb.SplitPartition) error {
	if err := CheckNextIndex(state, index); err != nil {
		return err
	}
	summary := state.Summary
	upper := &clusterpb.Summary{
		KeyCount:     scaleByMillionths(summary.EstimateKeyCount(), split.UpperMillionths),
		LogicalBytes: scaleByMillionths(summary.EstimateLogicalBytes(), split.UpperMillionths),
	}
	// The lower store can have the ID of a replayed split only if that is the ID of its owning operation.
	if storeID == clusterpb.DeriveStoreID(index) || storeID == split.Id && split.Id != split.ParentOperationId {
		state.Bounds = &messagepb.RangeBounds{StartKey: split.Key, EndKey: state.Bounds.GetEndKey()}
		summary.KeyCount, summary.LogicalBytes, summary.DigestHigh, summary.DigestLow = upper.KeyCount, upper.LogicalBytes, 0, 0
	} else {
		state.Bounds = &messagepb.RangeBounds{StartKey: state.Bounds.GetStartKey(), EndKey: split.Key}
		summary.Subtract(upper)
	}
	state.AppliedIndex, state.SplitIndex, summary.ProvisionalIndex, state.RecordCheck = index, index, index, nil
	return nil
}

func scaleByMillionths(value uint64, millionths uint32) uint64 {
	high, low := bits.Mul64(value, uint64(min(millionths, Millionths)))
	quotient, _ := bits.Div64(high, low, Millionths)
	return quotient
}

// ApplyAdjustDigest advances state, that of store storeID, past the command at index.
func ApplyAdjustDigest(state *clusterpb.StoreState, storeID, index uint64, command *clusterpb.AdjustDigest) error {
	if err := CheckNextIndex(state, index); err != nil {
		return err
	}
	state.AppliedIndex = index
	if storeID == command.StoreId {
		state.Summary.Add(command.Correction.GetDifference())
	} else if state.Summary.Subtract(command.Correction.GetDifference()); !command.IsCounterpartExact {
		state.Summary.ProvisionalIndex = index
		return nil
	}
	state.Summary.ProvisionalIndex, state.RecordCheck = 0, nil
	return nil
}

// NewDigestCorrection returns the correction of a store whose records, at a snapshot in state, have the summary scanned.
func NewDigestCorrection(state *clusterpb.StoreState, scanned *clusterpb.Summary) *clusterpb.DigestCorrection {
	difference := &clusterpb.Summary{}
	difference.Add(scanned)
	difference.Subtract(state.Summary)
	return &clusterpb.DigestCorrection{ProvisionalIndex: state.Summary.ProvisionalIndex, Difference: difference}
}

// NarrowForRepair gives state, which is under repair, the bounds of a peer that has applied a later split. The host
// removes the records outside them, atomically with state.
func NarrowForRepair(state, peer *clusterpb.StoreState) error {
	if state.Repair == nil {
		return ErrNoRepair
	}
	if peer.GetSplitIndex() <= state.SplitIndex {
		return fmt.Errorf("the peer's split index %d is not above %d", peer.GetSplitIndex(), state.SplitIndex)
	}
	state.Repair = &clusterpb.Checkpoint{
		ChangesThrough: state.Repair.ChangesThrough, MaxExportIndex: max(state.Repair.MaxExportIndex, peer.SplitIndex),
		SnapshotBounds: state.Repair.SnapshotBounds,
	}
	state.Bounds, state.SplitIndex, state.RecordCheck = peer.Bounds, peer.SplitIndex, nil
	state.IsSummaryUnknown = state.IsSummaryUnknown || len(state.Coverage) > 0
	return nil
}

// NeedsClone reports whether a clone should replace the store that was split off from parent. own is that store's state,
// or nil if it is damaged. A store that is past the split has writes and results that the clone lacks.
func NeedsClone(own *clusterpb.StoreState, parent *clusterpb.SplitHistory_Ancestor) bool {
	return own.GetAppliedIndex() < parent.SplitIndex
}

// precedesSplit reports whether a repair's export at snapshotIndex can have records outside the bounds of state.
func precedesSplit(state *clusterpb.StoreState, snapshotIndex uint64) bool {
	return state.Repair != nil && snapshotIndex < state.SplitIndex
}

// HaveSameKeys reports whether stores of one ID, in states a and b, differ within keyRange only by their writes.
func HaveSameKeys(a, b *clusterpb.StoreState, keyRange *clusterpb.KeyRange) bool {
	hasRange := func(bounds *messagepb.RangeBounds) bool {
		return keyrange.Contains(keyrange.Set{{Start: bounds.GetStartKey(), End: bounds.GetEndKey()}}, keyRange)
	}
	return a.GetSplitIndex() == b.GetSplitIndex() || hasRange(a.GetBounds()) && hasRange(b.GetBounds())
}
