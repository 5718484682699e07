package transfer

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// An exporter is slow once another builds chunks slowExporterFactor times as fast.
const slowExporterFactor = 4

// recordExportedBytes adds the progress of a chunk's export, which has now read totalBytes, to its exporter's speed.
func (s *Session) recordExportedBytes(item *Item, totalBytes uint64) {
	if item.IsChunk() {
		s.exportSpeeds.recordProgress(item.exporter, &item.exportedBytes, totalBytes)
	}
}

// measureExporters takes the time since the previous step.
func (s *Session) measureExporters(elapsed time.Duration) {
	for _, address := range s.exporters {
		s.exportSpeeds.recordTime(address, s.calls.Now, elapsed, slices.ContainsFunc(s.Items, func(item *Item) bool {
			return item.exporter == address && item.IsChunk() && item.Phase == Exporting
		}))
	}
}

// isSlowExporter reports whether the chunks of address are better exported elsewhere. The fastest is never slow.
func (s *Session) isSlowExporter(address clusterpb.PeerAddress) bool {
	return s.exportSpeeds.countFaster(address, s.exporters, slowExporterFactor) > 0
}

// selectChunkExporter returns the zero address if no exporter is usable.
func (s *Session) selectChunkExporter() clusterpb.PeerAddress {
	usable := slices.DeleteFunc(slices.Clone(s.exporters), func(address clusterpb.PeerAddress) bool {
		return s.isInBackoff(address) || s.isSlowExporter(address)
	})
	others := slices.DeleteFunc(slices.Clone(usable), func(address clusterpb.PeerAddress) bool { return address == s.SparedExporter })
	if len(others) >= 2 && !s.config.IsDirect {
		return s.selectExporter(others)
	}
	return s.selectExporter(usable)
}

// selectExporter returns the usable one of exporters with the fewest unfinished exports, the earliest
// listed on a tie, or the zero address if there is none. A node that pacing slows therefore gets fewer items.
func (s *Session) selectExporter(exporters []clusterpb.PeerAddress) clusterpb.PeerAddress {
	selected, selectedCount := clusterpb.PeerAddress{}, 0
	for _, address := range exporters {
		if s.isInBackoff(address) {
			continue
		}
		count := 0
		for _, item := range s.Items {
			if item.exporter == address && (item.Phase == Exporting || item.heldFile != nil) {
				count++
			}
		}
		if selected.IsZero() || count < selectedCount {
			selected, selectedCount = address, count
		}
	}
	return selected
}

func (s *Session) isInBackoff(exporter clusterpb.PeerAddress) bool {
	return s.calls.Now.Before(s.exporterRetryAt[exporter])
}

func (s *Session) recordFailure(exporter clusterpb.PeerAddress, err error) {
	s.LastError = err
	s.exporterRetryAt[exporter] = s.calls.Now.Add(exporterBackoff)
}
