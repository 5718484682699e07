package partition

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// BeginMove applies a BeginIncoming command whose changes begin after startIndex of the exporting group.
func (s *Store) BeginMove(index, startIndex uint64) error {
	begin := &clusterpb.BeginIncoming{StartIndex: startIndex}
	return s.ApplyCommand(index, &clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}}, nil)
}

// BeginRepair starts a repair whose changes begin after changesThrough. The store keeps its records
// and coverage, and applies no log entry until FinishRepair.
func (s *Store) BeginRepair(changesThrough uint64) error {
	return s.runMutation(func(state *clusterpb.StoreState) error {
		storemachine.BeginRepair(state, changesThrough)
		return s.commitState(state)
	})
}

// ListNeededFiles returns the staged files that applying transfer now would open.
func (s *Store) ListNeededFiles(transfer *clusterpb.Transfer) []*clusterpb.File {
	return storemachine.ListNeededFiles(s.GetState(), transfer)
}

// ApplyRepair applies transfer to the repair's checkpoint.
func (s *Store) ApplyRepair(transfer *clusterpb.Transfer, path move.PathFunc) error {
	return s.ApplyTransfer(s.GetState().AppliedIndex, transfer, path)
}
