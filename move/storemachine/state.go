package storemachine

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

var (
	// ErrNotCovered means that the store does not hold the whole of a key range.
	ErrNotCovered = errors.New("key range is outside the store's coverage")
	// ErrUnderRepair means that the store matches no log index, so it cannot apply or export.
	ErrUnderRepair = errors.New("store is under repair")
	// ErrNoRepair means that a step of a repair was requested outside one.
	ErrNoRepair = errors.New("store is not under repair")
	// ErrNotConverged means that a repair needs more chunks or changes to match the peer's state.
	ErrNotConverged = errors.New("repair has not converged")
	// ErrDigestMismatch means that the store holds other records than its repair's peer or its move's source.
	ErrDigestMismatch = errors.New("record digest differs from the peer's")
)

// CopyState returns a state whose scalar fields, summary and record check may be modified. Its coverage, bounds, history and
// checkpoints are shared with state, so they may only be replaced.
func CopyState(state *clusterpb.StoreState) *clusterpb.StoreState {
	summary := &clusterpb.Summary{Version: state.Summary.Version, ProvisionalIndex: state.Summary.ProvisionalIndex}
	summary.Add(state.Summary)
	if table := state.Summary.Results; table != nil {
		summary.Results = &clusterpb.ResultTable{
			Floor:         table.Floor,
			Split:         table.Split,
			End:           table.End,
			OlderChecksum: table.OlderChecksum,
			NewerChecksum: table.NewerChecksum,
		}
	}
	return &clusterpb.StoreState{
		FormatVersion:           state.FormatVersion,
		AppliedIndex:            state.AppliedIndex,
		Summary:                 summary,
		Coverage:                state.Coverage,
		Move:                    state.Move,
		Repair:                  state.Repair,
		ChangeIndexFloor:        state.ChangeIndexFloor,
		ChangeIndexAddedBytes:   state.ChangeIndexAddedBytes,
		ChangeIndexTrimmedBytes: state.ChangeIndexTrimmedBytes,
		IsSummaryUnknown:        state.IsSummaryUnknown,
		History:                 state.History,
		PendingRescanCount:      state.PendingRescanCount,
		HasWrongRecords:         state.HasWrongRecords,
		IsDisputed:              state.IsDisputed,
		RecordCheck:             copyRecordCheck(state),
		Bounds:                  state.Bounds,
		SplitIndex:              state.SplitIndex,
		HasUnmergedRecords:      state.HasUnmergedRecords,
	}
}

// copyRecordCheck returns nil while a rescan is pending. The events that request one replace records without reading
// the previous ones, which invalidates the sums.
func copyRecordCheck(state *clusterpb.StoreState) *clusterpb.RecordCheck {
	check := state.RecordCheck
	if check == nil || state.PendingRescanCount > 0 {
		return nil
	}
	copied := &clusterpb.RecordCheck{
		PassStartIndex: check.PassStartIndex, CheckedEnd: check.CheckedEnd, Checked: &clusterpb.Summary{},
		StepEnd: check.StepEnd, StepChange: &clusterpb.Summary{}, IsVolatile: check.IsVolatile,
	}
	copied.Checked.Add(check.Checked)
	copied.StepChange.Add(check.StepChange)
	return copied
}

// CheckNextIndex returns an error unless a store in state may apply the log entry at index.
func CheckNextIndex(state *clusterpb.StoreState, index uint64) error {
	if state.Repair != nil {
		return fmt.Errorf("apply index %d: %w", index, ErrUnderRepair)
	}
	if index <= state.AppliedIndex {
		return fmt.Errorf("index %d is not above the applied index %d", index, state.AppliedIndex)
	}
	return nil
}

// ApplyStateCommand advances state past the command at index, which changes no record.
func ApplyStateCommand(state *clusterpb.StoreState, index uint64, command *clusterpb.Command) error {
	if err := CheckNextIndex(state, index); err != nil {
		return err
	}
	switch kind := command.GetKind().(type) {
	case *clusterpb.Command_CreatePartition:
		if len(state.Coverage) > 0 {
			return fmt.Errorf(
				"create at index %d: the store already has coverage at index %d",
				index,
				state.AppliedIndex,
			)
		}
		state.Coverage = keyrange.NewFull()
		if position := kind.CreatePartition.GetWritePosition(); position != 0 {
			state.Summary.Results = &clusterpb.ResultTable{Floor: position, Split: position, End: position}
		}
	case *clusterpb.Command_BeginIncoming:
		// The store keeps its records and coverage, which are the base of a reverse move.
		state.Move = &clusterpb.Checkpoint{ChangesThrough: kind.BeginIncoming.StartIndex}
		state.Bounds = kind.BeginIncoming.Range.GetBounds()
	case *clusterpb.Command_Activate:
		if !hasCommittedSummary(state, kind.Activate.Summary) {
			return fmt.Errorf("activate at index %d: %w", index, ErrDigestMismatch)
		}
	case *clusterpb.Command_VerifyPartition:
		if kind.VerifyPartition.GetEvictsResults() {
			// Skipping one position makes the receiver of a move adopt the new table.
			position := state.Summary.Results.GetEnd() + 1
			state.Summary.Results = &clusterpb.ResultTable{Floor: position, Split: position, End: position}
		}
	default:
		return fmt.Errorf("the command at index %d is a %T, which no store applies", index, kind)
	}
	state.AppliedIndex = index
	return nil
}

// ApplyWrite advances state past the write at index. If changesRecords, the host writes the mutations and updates
// the summary's records. A repeated write changes nothing, and has the result of its first application. A host
// that keeps no results passes a nil storage, here and to ApplyChanges, and the write's ID is then ignored.
func ApplyWrite(
	state *clusterpb.StoreState, index uint64, write *clusterpb.Write, isConditionMet bool, storage ResultStorage,
) (result WriteResult, changesRecords bool, err error) {
	if err := CheckNextIndex(state, index); err != nil {
		return WriteResult{}, false, err
	}
	if !keyrange.IsFull(state.Coverage) {
		return WriteResult{}, false, fmt.Errorf("write at index %d: %w", index, ErrNotCovered)
	}
	state.AppliedIndex = index
	hasID := write.GetId() != nil && storage != nil
	if hasID {
		earlier, isFound, err := findEarlierResult(state.Summary.Results, NewWriteID(write.Id), storage)
		if earlier.Bounds = state.Bounds; isFound || err != nil || write.IsResultLookup {
			return earlier, false, err
		}
	}
	if isConditionMet = isConditionMet && write.GetRedirect() == 0; isConditionMet {
		state.Summary.Version++
	}
	// An unmet condition is recorded too: a delayed attempt could otherwise meet it after the caller was told it had
	// not.
	outcome := Outcome{Applied: isConditionMet, Version: state.Summary.Version}
	if write.GetRedirect() != 0 {
		outcome.Version = redirectBit | write.Redirect&MaxRedirect
	}
	if hasID {
		err = recordResult(editResults(state), NewWriteID(write.Id), outcome, write.GenerationSize, storage)
	}
	return WriteResult{
		Applied:  outcome.Applied,
		Version:  outcome.Version,
		Position: state.Summary.Results.GetEnd(),
		Bounds:   state.Bounds,
	}, isConditionMet, err
}

// BeginRepair starts a repair whose changes begin after changesThrough. The store keeps its records and coverage.
func BeginRepair(state *clusterpb.StoreState, changesThrough uint64) {
	state.Repair = &clusterpb.Checkpoint{
		ChangesThrough: changesThrough,
		MaxExportIndex: max(state.AppliedIndex, state.Repair.GetMaxExportIndex()),
	}
}

// FinishRepair ends the repair at the peer's state. The change index restarts at the applied index, because a
// repair does not list the keys that it writes.
func FinishRepair(state, peer *clusterpb.StoreState) error {
	if err := checkRepairResult(state, peer); err != nil {
		return err
	}
	if adoptsPeerSummary(state, peer) {
		state.Summary, state.IsSummaryUnknown = proto.CloneOf(peer.GetSummary()), false
		state.PendingRescanCount++
	}
	state.AppliedIndex, state.Summary.Version = peer.GetAppliedIndex(), peer.GetSummary().GetVersion()
	state.Move, state.Repair, state.IsDisputed = peer.GetMove(), nil, peer.GetIsDisputed()
	state.Bounds = peer.GetBounds()
	state.ChangeIndexFloor, state.ChangeIndexTrimmedBytes = state.AppliedIndex, state.ChangeIndexAddedBytes
	return nil
}

// adoptsPeerSummary reports whether the summary of state says nothing about its equality with peer. A rescan then checks that.
func adoptsPeerSummary(state, peer *clusterpb.StoreState) bool {
	return state.IsSummaryUnknown || state.Summary.ProvisionalIndex != peer.GetSummary().GetProvisionalIndex()
}

func checkRepairResult(state, peer *clusterpb.StoreState) error {
	repair, peerIndex := state.Repair, peer.GetAppliedIndex()
	switch {
	case repair == nil:
		return ErrNoRepair
	case peer.GetRepair() != nil:
		return fmt.Errorf("%w: the peer is under repair", ErrNotConverged)
	case repair.ChangesThrough != peerIndex || peerIndex < repair.MaxExportIndex:
		return fmt.Errorf("%w: changes through index %d, data from index %d, peer at index %d",
			ErrNotConverged, repair.ChangesThrough, repair.MaxExportIndex, peerIndex)
	case !keyrange.Contains(state.Coverage, peer.GetCoverage()...) ||
		!keyrange.Contains(peer.GetCoverage(), state.Coverage...):
		return fmt.Errorf("%w: coverage differs from the peer's at index %d", ErrNotConverged, peerIndex)
	case state.SplitIndex != peer.GetSplitIndex():
		return fmt.Errorf("%w: split at index %d, and the peer at index %d", ErrNotConverged, state.SplitIndex, peer.GetSplitIndex())
	case !adoptsPeerSummary(state, peer) && !state.Summary.HasSameRecords(peer.GetSummary()):
		return fmt.Errorf("%w at index %d: %s with %d keys, expected %s with %d keys", ErrDigestMismatch, peerIndex,
			state.Summary.FormatDigest(), state.Summary.KeyCount,
			peer.GetSummary().FormatDigest(), peer.GetSummary().GetKeyCount())
	case !state.Summary.Results.IsEqual(peer.GetSummary().GetResults()):
		return fmt.Errorf("%w at index %d: write results {%v}, expected {%v}", ErrDigestMismatch, peerIndex,
			state.Summary.Results, peer.GetSummary().GetResults())
	}
	return nil
}
