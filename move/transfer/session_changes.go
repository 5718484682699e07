package transfer

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// WindowChangeBatches is the most change batches that a session has between export and apply. Each
// starts where the previous one ends, so their exports are serial and the later phases overlap.
const WindowChangeBatches = 4

// A transfer never ends while pacing holds it below the store's write rate, although the receiver takes those writes
// unpaced afterwards. A catch-up therefore asks for minCatchUpFactor times that rate. See journal/catch-up.md.
const minCatchUpFactor = 1.5

// An exporter holds a file in memory until its download ends, and other transfers can be waiting for that memory. Under
// a rate limit, a batch therefore has the bytes of one second, and at least minLimitedBatchBytes.
const minLimitedBatchBytes = 1 << 20

// ListChanges returns the change batches in flight, in the order in which they must be applied.
func (s *Session) ListChanges() []*Item {
	var batches []*Item
	for _, item := range s.Items {
		if !item.IsChunk() && item.Phase != Done {
			batches = append(batches, item)
		}
	}
	return batches
}

// GetNextChanges returns the oldest change batch that has not been submitted, or nil.
func (s *Session) GetNextChanges() *Item {
	for _, item := range s.ListChanges() {
		if item.Phase != Applying {
			return item
		}
	}
	return nil
}

// HasChangeBacklog reports whether the latest change batch left changes out because of its size limit.
func (s *Session) HasChangeBacklog() bool { return s.hasChangeBacklog }

// AreAllBelowFloor reports whether each of exporters lacks the changes after the checkpoint.
func (s *Session) AreAllBelowFloor(exporters []clusterpb.PeerAddress) bool {
	return !slices.ContainsFunc(exporters, func(address clusterpb.PeerAddress) bool { return !s.belowFloor[address] })
}

// abandonUnreachableChanges ends the unsubmitted batches whose predecessor was lost. It returns the
// receiver's checkpoint once it has applied the others.
func (s *Session) abandonUnreachableChanges() (changesThrough uint64) {
	changesThrough = s.position.ChangesThrough
	for _, item := range s.ListChanges() {
		switch {
		case item.changes.From > changesThrough && item.Phase != Applying:
			s.Abandon(item)
		case item.changes.From == changesThrough && item.Phase != Exporting:
			changesThrough = item.Transfer.Changes.Through
		}
	}
	return changesThrough
}

// StartChanges starts the export of the changes after the checkpoint and the batches in flight, from a
// snapshot at or past minIndex. It returns nil if it cannot now. The batch ends at or before the
// snapshot of each chunk in flight, so that the receiver does not reject those chunks.
func (s *Session) StartChanges(minIndex uint64, priority clusterpb.Priority) *Item {
	changes := &clusterpb.ExportRequest_Changes{From: s.abandonUnreachableChanges(), SnapshotBounds: s.position.SnapshotBounds}
	exporter, batches := s.selectChangesExporter(priority), s.ListChanges()
	if exporter.IsZero() || len(batches) >= WindowChangeBatches || len(batches) > 0 && batches[len(batches)-1].Phase == Exporting {
		return nil
	}
	changes.ResultsFrom = s.position.ResultsEnd
	var heldBytes uint64
	for _, item := range batches {
		heldBytes += item.heldFile.GetSize()
		// If the receiver misses one of these batches, it rejects the new one.
		changes.ResultsFrom = max(changes.ResultsFrom, item.Transfer.GetChanges().GetExporterSummary().GetResults().GetEnd())
	}
	request := &clusterpb.ExportRequest{Kind: &clusterpb.ExportRequest_Changes_{Changes: changes}}
	if s.MaxBytesPerSecond > 0 && priority != clusterpb.Priority_PRIORITY_CUTOVER {
		// One large log entry can take a batch past its size limit.
		request.MaxChunkBytes = max(s.MaxBytesPerSecond, minLimitedBatchBytes)
		if heldBytes/WindowChangeBatches >= s.MaxBytesPerSecond {
			return nil
		}
	}
	s.latestIndex = max(s.latestIndex, minIndex)
	// No chunk starts during an export that has no limit, and with a backlog one export follows another.
	if s.hasChangeBacklog && !keyrange.IsFull(s.position.Coverage) && s.latestIndex > changes.From {
		changes.MaxThrough = s.latestIndex
	}
	for _, item := range s.Items {
		if item.IsChunk() && item.Phase != Done {
			if item.minIndex <= changes.From {
				return nil
			}
			if changes.MaxThrough == 0 || item.minIndex < changes.MaxThrough {
				changes.MaxThrough = item.minIndex
			}
		}
	}
	item := &Item{changes: changes, exporter: exporter, Priority: priority}
	item.MinBytesPerSecond = uint64(minCatchUpFactor * float64(s.position.WrittenBytesPerSecond))
	return s.startExport(item, request)
}
