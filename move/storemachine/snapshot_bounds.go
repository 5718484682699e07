package storemachine

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// NewSnapshotBoundLimit returns the limit that this binary puts in the chunks that it exports. It can be tuned,
// because a receiver obeys the limit in the chunk. A missing bound only makes batches larger.
func NewSnapshotBoundLimit() *clusterpb.SnapshotBoundLimit {
	return &clusterpb.SnapshotBoundLimit{MaxBytes: 128 << 10, OverheadBytes: 1 << 10}
}

// protocol2BoundLimit is the limit of a chunk that names none. It is part of the log's format: with any other
// value, a replay of such a chunk gives a checkpoint that the other replicas lack.
var protocol2BoundLimit = &clusterpb.SnapshotBoundLimit{MaxBytes: 128 << 10, OverheadBytes: 1 << 10}

// SnapshotBounds tells which writes a receiver's chunks already contain, so that change batches can omit them.
// Its start keys ascend, and its indexes do not descend. No method modifies it.
type SnapshotBounds []*clusterpb.SnapshotBound

// ListRequestBounds returns the bounds for a request for changes. The last has no limit: the requester
// must end the batch at or before the snapshot of every chunk that is applied before it.
func ListRequestBounds(coverage keyrange.Set, checkpoint *clusterpb.Checkpoint) SnapshotBounds {
	return appendUncoveredBound(coverage, checkpoint, NewSnapshotBoundLimit())
}

// appendUncoveredBound returns the checkpoint's bounds and, within limit, one for the keys past coverage.
func appendUncoveredBound(
	coverage keyrange.Set, checkpoint *clusterpb.Checkpoint, limit *clusterpb.SnapshotBoundLimit,
) SnapshotBounds {
	bounds := SnapshotBounds(checkpoint.GetSnapshotBounds())
	var sizeBytes uint64
	for _, bound := range bounds {
		sizeBytes += uint64(len(bound.StartKey)) + limit.OverheadBytes
	}
	uncovered := &clusterpb.SnapshotBound{Index: math.MaxUint64}
	if len(coverage) > 0 {
		uncovered.StartKey = coverage[len(coverage)-1].End
	}
	if sizeBytes >= limit.MaxBytes || len(coverage) > 0 && len(uncovered.StartKey) == 0 {
		return bounds
	}
	return append(slices.Clip(bounds), uncovered)
}

// findBound returns the position of the first bound at or past the log index, or -1.
func (b SnapshotBounds) findBound(index uint64) int {
	return slices.IndexFunc(b, func(bound *clusterpb.SnapshotBound) bool { return bound.Index >= index })
}

// ContainsWrite reports whether a write at index, of key or any later key, needs no change batch.
func (b SnapshotBounds) ContainsWrite(key []byte, index uint64) bool {
	position := b.findBound(index)
	return position >= 0 && bytes.Compare(key, b[position].StartKey) >= 0
}

// SelectForBatch returns the bounds that can omit a write in (from, through].
func (b SnapshotBounds) SelectForBatch(from, through uint64) SnapshotBounds {
	if position := b.findBound(through); position >= 0 {
		b = b[:position+1]
	}
	return b.lowerIndexes(through, from, func(*clusterpb.SnapshotBound) bool { return true })
}

// lowerIndexes limits the affected bounds to maxIndex, and omits every bound at or below changesThrough.
func (b SnapshotBounds) lowerIndexes(maxIndex, changesThrough uint64, isAffected func(*clusterpb.SnapshotBound) bool) (lowered SnapshotBounds) {
	for _, bound := range b {
		if bound.Index > maxIndex && isAffected(bound) {
			bound = &clusterpb.SnapshotBound{StartKey: bound.StartKey, Index: maxIndex}
		}
		if bound.Index > changesThrough {
			lowered = append(lowered, bound)
		}
	}
	return lowered
}

// containsOmittedWrites reports whether a receiver's chunks contain every write that batch omits for its bounds.
func containsOmittedWrites(coverage keyrange.Set, checkpoint *clusterpb.Checkpoint, batch *clusterpb.ChangeBatch) bool {
	return !slices.ContainsFunc(batch.SnapshotBounds, func(bound *clusterpb.SnapshotBound) bool {
		return keyrange.Overlaps(coverage, &clusterpb.KeyRange{Start: bound.StartKey}) &&
			!SnapshotBounds(checkpoint.SnapshotBounds).ContainsWrite(bound.StartKey, bound.Index)
	})
}

// getBoundsAfterChunk takes the coverage and the checkpoint before an accepted chunk.
func getBoundsAfterChunk(coverage keyrange.Set, checkpoint *clusterpb.Checkpoint, chunk *clusterpb.Chunk) SnapshotBounds {
	bounds := SnapshotBounds(checkpoint.SnapshotBounds)
	if chunk.AddsSnapshotBound {
		bounds = appendUncoveredBound(coverage, checkpoint, cmp.Or(chunk.SnapshotBoundLimit, protocol2BoundLimit))
	}
	bounds = bounds.lowerIndexes(chunk.SnapshotIndex, checkpoint.ChangesThrough, func(bound *clusterpb.SnapshotBound) bool {
		return keyrange.Overlaps(keyrange.Set{chunk.Range}, &clusterpb.KeyRange{Start: bound.StartKey})
	})
	return slices.DeleteFunc(bounds, func(bound *clusterpb.SnapshotBound) bool { return bound.Index == math.MaxUint64 })
}

// getBoundsAfterChanges takes the checkpoint before an accepted batch, whose values can replace a chunk's newer ones.
func getBoundsAfterChanges(checkpoint *clusterpb.Checkpoint, batch *clusterpb.ChangeBatch) SnapshotBounds {
	return SnapshotBounds(checkpoint.SnapshotBounds).lowerIndexes(batch.SnapshotIndex, batch.Through, func(bound *clusterpb.SnapshotBound) bool {
		return !SnapshotBounds(batch.SnapshotBounds).ContainsWrite(bound.StartKey, batch.Through)
	})
}
