package transfer

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// An exporter is slow once another is slowExporterFactor times as fast, measured over at least minMeasuredTime.
	slowExporterFactor = 4
	minMeasuredTime    = 3 * time.Second
	// A speed describes about the latest speedWindow of exporting, and is forgotten after speedLifetime
	// without an export. A slow exporter is then tried again.
	speedWindow   = 2 * minMeasuredTime
	speedLifetime = 30 * time.Second
)

// exportSpeed measures one exporter during the time in which it has a chunk to build.
type exportSpeed struct {
	logicalBytes float64
	busyTime     time.Duration
	measuredAt   time.Time
}

func (e exportSpeed) getBytesPerSecond() float64 {
	if e.busyTime == 0 {
		return 0
	}
	return e.logicalBytes / e.busyTime.Seconds()
}

// recordExportedBytes adds the progress of a chunk's export, which has now read totalBytes, to its exporter's speed.
func (s *Session) recordExportedBytes(item *Item, totalBytes uint64) {
	if item.IsChunk() && totalBytes > item.exportedBytes {
		speed := s.speeds[item.exporter]
		speed.logicalBytes += float64(totalBytes - item.exportedBytes)
		s.speeds[item.exporter], item.exportedBytes = speed, totalBytes
	}
}

// measureExporters adds the time since the previous step to the speed of each exporter that is building a chunk.
func (s *Session) measureExporters(elapsed time.Duration) {
	for _, address := range s.exporters {
		speed := s.speeds[address]
		isBusy := slices.ContainsFunc(s.Items, func(item *Item) bool {
			return item.exporter == address && item.IsChunk() && item.Phase == Exporting
		})
		switch {
		case isBusy:
			speed.busyTime, speed.measuredAt = speed.busyTime+elapsed, s.calls.Now
			if speed.busyTime > speedWindow {
				speed.logicalBytes, speed.busyTime = speed.logicalBytes/2, speed.busyTime/2
			}
			s.speeds[address] = speed
		case s.calls.Now.Sub(speed.measuredAt) > speedLifetime:
			delete(s.speeds, address)
		}
	}
}

// isSlowExporter reports whether the chunks of address are better exported elsewhere. The fastest is never slow.
func (s *Session) isSlowExporter(address clusterpb.PeerAddress) bool {
	own := s.speeds[address]
	return own.busyTime >= minMeasuredTime && slices.ContainsFunc(s.exporters, func(other clusterpb.PeerAddress) bool {
		return s.speeds[other].getBytesPerSecond() > slowExporterFactor*own.getBytesPerSecond()
	})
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
