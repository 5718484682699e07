package storemachine

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// acceptsChunk reports whether a receiver applies chunk: its range is not empty and is disjoint
// from coverage, and its snapshot includes every change that the receiver has skipped.
func acceptsChunk(coverage keyrange.Set, checkpoint *clusterpb.Checkpoint, chunk *clusterpb.Chunk) bool {
	return checkpoint != nil && chunk != nil && chunk.SnapshotIndex >= checkpoint.ChangesThrough &&
		!keyrange.IsEmpty(chunk.Range) && !keyrange.Overlaps(coverage, chunk.Range)
}

// acceptsChanges reports whether a receiver applies batch: it starts at the receiver's checkpoint,
// ends at or before its own snapshot, and omits no write that the receiver lacks.
func acceptsChanges(coverage keyrange.Set, checkpoint *clusterpb.Checkpoint, batch *clusterpb.ChangeBatch) bool {
	return checkpoint != nil && batch != nil && batch.From == checkpoint.ChangesThrough &&
		batch.From <= batch.Through && batch.Through <= batch.SnapshotIndex && containsOmittedWrites(coverage, checkpoint, batch)
}

// IsComparable reports whether a receiver that has the exporter's coverage must hold exactly the
// records of checkpoint.ExporterSummary.
func IsComparable(checkpoint *clusterpb.Checkpoint) bool {
	return checkpoint.GetExporterSummary() != nil && checkpoint.ChangesThrough >= checkpoint.MaxExportIndex
}

// advanceByChunk returns the coverage and checkpoint after an accepted chunk.
func advanceByChunk(
	coverage keyrange.Set, checkpoint *clusterpb.Checkpoint, chunk *clusterpb.Chunk,
) (keyrange.Set, *clusterpb.Checkpoint) {
	return keyrange.Add(coverage, chunk.Range), &clusterpb.Checkpoint{
		ChangesThrough:  checkpoint.ChangesThrough,
		MaxExportIndex:  max(checkpoint.MaxExportIndex, chunk.SnapshotIndex),
		ExporterSummary: checkpoint.ExporterSummary,
		SnapshotBounds:  getBoundsAfterChunk(coverage, checkpoint, chunk),
		MoveId:          checkpoint.MoveId,
		ChangeBytes:     checkpoint.ChangeBytes,
	}
}

// advanceByChanges returns the checkpoint after an accepted change batch.
func advanceByChanges(checkpoint *clusterpb.Checkpoint, batch *clusterpb.ChangeBatch) *clusterpb.Checkpoint {
	next := &clusterpb.Checkpoint{
		ChangesThrough: batch.Through,
		MaxExportIndex: max(checkpoint.MaxExportIndex, batch.SnapshotIndex),
		SnapshotBounds: getBoundsAfterChanges(checkpoint, batch),
		MoveId:         batch.MoveId,
		ChangeBytes:    batch.LogicalBytes,
	}
	// A cancelled reverse move leaves its checkpoint to the next one, which counts from 0.
	if batch.MoveId == checkpoint.MoveId {
		next.ChangeBytes += checkpoint.ChangeBytes
	}
	if batch.Through == batch.SnapshotIndex {
		next.ExporterSummary = batch.ExporterSummary
	}
	return next
}

// GetCheckpoint returns the checkpoint that transfers apply to, or nil if there is none.
func GetCheckpoint(state *clusterpb.StoreState) *clusterpb.Checkpoint {
	if state.Repair != nil {
		return state.Repair
	}
	return state.Move
}

func setCheckpoint(state *clusterpb.StoreState, checkpoint *clusterpb.Checkpoint) {
	if state.Repair != nil {
		state.Repair = checkpoint
	} else {
		state.Move = checkpoint
	}
}

// PlanTransfer returns the parts of transfer that a store in state accepts, and a copy of state
// after the accepted chunks. It opens no file.
func PlanTransfer(
	state *clusterpb.StoreState, transfer *clusterpb.Transfer,
) (accepted *clusterpb.Transfer, afterChunks *clusterpb.StoreState) {
	accepted, afterChunks = &clusterpb.Transfer{}, CopyState(state)
	checkpoint := GetCheckpoint(state)
	for _, chunk := range transfer.GetChunks() {
		if acceptsChunk(afterChunks.Coverage, checkpoint, chunk) && !precedesSplit(state, chunk.SnapshotIndex) {
			accepted.Chunks = append(accepted.Chunks, chunk)
			afterChunks.Coverage, checkpoint = advanceByChunk(afterChunks.Coverage, checkpoint, chunk)
			afterChunks.Summary.Add(chunk.Summary)
		}
	}
	setCheckpoint(afterChunks, checkpoint)
	if acceptsChanges(afterChunks.Coverage, checkpoint, transfer.GetChanges()) &&
		continuesResults(state.Summary.Results, transfer.Changes) && !precedesSplit(state, transfer.Changes.SnapshotIndex) {
		accepted.Changes = transfer.Changes
	}
	return accepted, afterChunks
}

// ListNeededFiles returns the staged files that a store in state opens to apply transfer.
func ListNeededFiles(state *clusterpb.StoreState, transfer *clusterpb.Transfer) []*clusterpb.File {
	accepted, _ := PlanTransfer(state, transfer)
	return accepted.ListStagedFiles()
}

// ApplyChanges advances state past a batch that PlanTransfer has accepted, whose file holds results. The host writes
// the batch's records that state.Coverage contains.
func ApplyChanges(
	state *clusterpb.StoreState,
	batch *clusterpb.ChangeBatch,
	results []StoredResult,
	storage ResultStorage,
) error {
	state.Summary.Version = batch.ExporterSummary.GetVersion()
	setCheckpoint(state, advanceByChanges(GetCheckpoint(state), batch))
	return MergeResults(state, batch.ExporterSummary.GetResults(), results, storage)
}
