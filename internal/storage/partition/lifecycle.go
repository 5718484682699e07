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
		return s.runMutation(func(state *clusterpb.StoreState) error {
			if err := storemachine.ApplyStateCommand(state, index, command); err != nil {
				return err
			}
			return s.commitState(state)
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

// BeginRepair starts a repair whose changes begin after changesThrough. The store keeps its records
// and coverage, and applies no log entry until FinishRepair.
func (s *Store) BeginRepair(changesThrough uint64) error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		storemachine.BeginRepair(state, changesThrough)
		return s.commitState(state)
	})
}

// FinishRepair ends the repair at the peer's state, and is durable on return. The change index
// restarts at the peer's applied index, because a repair does not record the keys that it writes.
func (s *Store) FinishRepair(peer *clusterpb.StoreState) error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		if err := storemachine.FinishRepair(state, peer); err != nil {
			return err
		}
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
