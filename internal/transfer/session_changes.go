package transfer

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// WindowChangeBatches is the most change batches that a session has between export and apply. Each
// starts where the previous one ends, so their exports are serial and the later phases overlap.
const WindowChangeBatches = 4

// An exporter that is behind its log, or paced, delays every later batch. After a batch that took
// slowChangesTimeout it gets none for slowExporterBackoff, unless it is the first that is usable.
const (
	slowChangesTimeout  = 250 * time.Millisecond
	slowExporterBackoff = 5 * time.Second
)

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
func (s *Session) AreAllBelowFloor(exporters []string) bool {
	return !slices.ContainsFunc(exporters, func(address string) bool { return !s.belowFloor[address] })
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

// selectChangesExporter returns the first usable exporter, or an idler one if the batch is paced.
func (s *Session) selectChangesExporter(priority clusterpb.Priority) string {
	var candidates []string
	for _, address := range s.exporters {
		canShareLoad := priority != clusterpb.Priority_PRIORITY_CUTOVER && !s.calls.Now.Before(s.slowUntil[address])
		if !s.belowFloor[address] && !s.calls.Now.Before(s.exporterRetryAt[address]) && (len(candidates) == 0 || canShareLoad) {
			candidates = append(candidates, address)
		}
	}
	return s.selectExporter(candidates)
}

// StartChanges starts the export of the changes after the checkpoint and the batches in flight, from a
// snapshot at or past minIndex. It returns nil if it cannot now. The batch ends at or before the
// snapshot of each chunk in flight, so that the receiver does not reject those chunks.
func (s *Session) StartChanges(minIndex uint64, priority clusterpb.Priority) *Item {
	changes := &clusterpb.ExportRequest_Changes{From: s.abandonUnreachableChanges()}
	exporter, batches := s.selectChangesExporter(priority), s.ListChanges()
	if exporter == "" || len(batches) >= WindowChangeBatches || len(batches) > 0 && batches[len(batches)-1].Phase == Exporting {
		return nil
	}
	s.latestIndex = max(s.latestIndex, minIndex)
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
	return s.startExport(item, &clusterpb.ExportRequest{Kind: &clusterpb.ExportRequest_Changes_{Changes: changes}})
}
