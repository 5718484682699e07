package partition

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/keyrange"
)

var errNoRepair = errors.New("store is not under repair")

// checkNextIndex returns an error unless a store in state may apply the log entry at index.
func checkNextIndex(state *clusterpb.StoreState, index uint64) error {
	if state.Repair != nil {
		return fmt.Errorf("apply index %d: %w", index, ErrUnderRepair)
	}
	if index <= state.AppliedIndex {
		return fmt.Errorf("index %d is not above the applied index %d", index, state.AppliedIndex)
	}
	return nil
}

// applyStateChange applies the log entry at index, which changes no record.
func (s *Store) applyStateChange(index uint64, change func(state *clusterpb.StoreState) error) error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		if err := checkNextIndex(state, index); err != nil {
			return err
		}
		if err := change(state); err != nil {
			return err
		}
		state.AppliedIndex = index
		return s.commitState(state)
	})
}

// ApplyCommand applies the store command at index. It waits for no file and discards a write's result.
func (s *Store) ApplyCommand(index uint64, command *clusterpb.Command, path PathFunc) error {
	switch kind := command.GetKind().(type) {
	case *clusterpb.Command_Write:
		_, err := s.ApplyWrites([]IndexedWrite{{Index: index, Write: kind.Write}})
		return err
	case *clusterpb.Command_CreatePartition:
		return s.Create(index)
	case *clusterpb.Command_BeginIncoming:
		return s.BeginMove(index, kind.BeginIncoming.StartIndex)
	case *clusterpb.Command_Ingest:
		return s.ApplyTransfer(index, kind.Ingest.Transfer, path)
	case *clusterpb.Command_VerifyPartition:
		return s.Advance(index)
	default:
		return fmt.Errorf("the command at index %d is a %T, which no store applies", index, kind)
	}
}

// Create makes a store without coverage an empty partition with full coverage.
func (s *Store) Create(index uint64) error {
	return s.applyStateChange(index, func(state *clusterpb.StoreState) error {
		if len(state.Coverage) > 0 {
			return fmt.Errorf("create at index %d: the store already has coverage at index %d", index, state.AppliedIndex)
		}
		state.Coverage = keyrange.NewFull()
		return nil
	})
}

// BeginMove starts a move whose changes begin after startIndex of the exporting group. The store
// keeps its records and coverage.
func (s *Store) BeginMove(index, startIndex uint64) error {
	return s.applyStateChange(index, func(state *clusterpb.StoreState) error {
		state.Move = &clusterpb.Checkpoint{ChangesThrough: startIndex}
		return nil
	})
}

// Advance raises the applied index to index and changes nothing else.
func (s *Store) Advance(index uint64) error {
	return s.applyStateChange(index, func(*clusterpb.StoreState) error { return nil })
}

// BeginRepair starts a repair whose changes begin after changesThrough. The store keeps its records
// and coverage, and applies no log entry until FinishRepair.
func (s *Store) BeginRepair(changesThrough uint64) error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		state.Repair = &clusterpb.Checkpoint{
			ChangesThrough: changesThrough,
			MaxExportIndex: max(state.AppliedIndex, state.Repair.GetMaxExportIndex()),
		}
		return s.commitState(state)
	})
}

// FinishRepair ends the repair at the peer's state, and is durable on return. The change index
// restarts at the peer's applied index, because a repair does not record the keys that it writes.
func (s *Store) FinishRepair(peer *clusterpb.StoreState) error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		if err := CheckRepairResult(state, peer); err != nil {
			return err
		}
		state.AppliedIndex = peer.GetAppliedIndex()
		if state.IsSummaryUnknown {
			state.Summary, state.IsSummaryUnknown = proto.CloneOf(peer.GetSummary()), false
		}
		state.Summary.Version = peer.GetSummary().GetVersion()
		state.Move = peer.GetMove()
		state.Repair = nil
		batch := s.database.NewBatch()
		defer batch.Close()
		if err := raiseChangeIndexFloor(batch, state, state.AppliedIndex, state.ChangeIndexAddedBytes); err != nil {
			return err
		}
		if err := s.commitBatch(batch, state); err != nil {
			return err
		}
		return s.flushDatabase()
	})
}

func CheckRepairResult(state, peer *clusterpb.StoreState) error {
	repair, peerIndex := state.Repair, peer.GetAppliedIndex()
	switch {
	case repair == nil:
		return errNoRepair
	case peer.GetRepair() != nil:
		return fmt.Errorf("%w: the peer is under repair", ErrNotConverged)
	case repair.ChangesThrough != peerIndex || peerIndex < repair.MaxExportIndex:
		return fmt.Errorf("%w: changes through index %d, data from index %d, peer at index %d",
			ErrNotConverged, repair.ChangesThrough, repair.MaxExportIndex, peerIndex)
	case !keyrange.Contains(state.Coverage, peer.GetCoverage()...) || !keyrange.Contains(peer.GetCoverage(), state.Coverage...):
		return fmt.Errorf("%w: coverage differs from the peer's at index %d", ErrNotConverged, peerIndex)
	case !state.IsSummaryUnknown && !state.Summary.HasSameRecords(peer.GetSummary()):
		return fmt.Errorf("%w at index %d: %s with %d keys, expected %s with %d keys", ErrDigestMismatch, peerIndex,
			state.Summary.FormatDigest(), state.Summary.KeyCount, peer.GetSummary().FormatDigest(), peer.GetSummary().GetKeyCount())
	}
	return nil
}
