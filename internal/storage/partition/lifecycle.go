package partition

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// ApplyCommand applies the store command at index. It waits for no file and discards a write's result.
func (s *Store) ApplyCommand(index uint64, command *clusterpb.Command, path move.PathFunc) error {
	switch kind := command.GetKind().(type) {
	case *clusterpb.Command_Write:
		_, err := s.ApplyWrites([]IndexedWrite{{Index: index, Write: kind.Write}})
		return err
	case *clusterpb.Command_Ingest:
		return s.ApplyTransfer(index, kind.Ingest.Transfer, path)
	default:
		return s.UpdateState(func(state *clusterpb.StoreState) error {
			return storemachine.ApplyStateCommand(state, index, command)
		})
	}
}

// Create applies a CreatePartition command.
func (s *Store) Create(index uint64) error {
	return s.ApplyCommand(index, &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{}}, nil)
}

// Advance applies a VerifyPartition command, which changes only the applied index.
func (s *Store) Advance(index uint64) error {
	return s.ApplyCommand(index, &clusterpb.Command{Kind: &clusterpb.Command_VerifyPartition{}}, nil)
}

// FinishRepair ends the repair at the peer's state, and is durable on return.
func (s *Store) FinishRepair(peer *clusterpb.StoreState) error {
	err := s.UpdateState(func(state *clusterpb.StoreState) error { return storemachine.FinishRepair(state, peer) })
	if err != nil {
		return err
	}
	return s.Flush()
}

// UpdateState implements move.Store.
func (s *Store) UpdateState(update func(state *clusterpb.StoreState) error) error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		if err := update(state); err != nil {
			return err
		}
		batch, previous := s.database.NewBatch(), storemachine.CopyState(s.GetState())
		defer batch.Close()
		err := raiseChangeIndexFloor(batch, previous, state.ChangeIndexFloor, state.ChangeIndexTrimmedBytes)
		if err != nil {
			return err
		}
		return s.commitBatch(batch, state)
	})
}

// FillReport implements move.Store.
func (s *Store) FillReport(request *clusterpb.WatchStoreRequest, report *clusterpb.StoreReport) {
	report.StoredBytes, report.HasDamagedTable = s.GetStoredBytes(), s.GetDamagedTableCount() > 0
	report.IsRestoring = report.HasDamagedTable && !s.damagedTables.isRangeRepairFailing.Load()
	if !report.HasDamagedTable {
		report.ReadBackIndex = s.GetScrubProgress().Completed.StartIndex
	}
	if report.State == nil {
		return
	}
	report.WrittenBytesPerSecond, report.ChangeIndexLimitBytes = s.GetWriteRate(), s.getRetainedChangeIndexLimit()
	if request.GetChangesAfter() != 0 {
		// A store that cannot be read lists no changes. It has recorded the damage itself, and is repaired.
		report.ChangeBacklog, _ = s.MeasureChangeBacklog(request.ChangesAfter, request.EstimateWrittenBytes)
	}
}
