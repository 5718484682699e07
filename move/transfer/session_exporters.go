package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// Each item goes to the exporter that is expected to deliver it first, judged by how long that node's items of the
// same kind take. That covers a slow disk, CPU, link or apply alike. See journal/slow-node-trials.md.
const (
	// Durations up to minDeliveryDuration count as equal, so that healthy exporters share the work.
	minDeliveryDuration = 250 * time.Millisecond
	// A measured duration falls by its age divided by retryFactor, so a slow exporter is tried again, for about that
	// share of the time.
	retryFactor = 20

	// Pacing can slow every exporter, which is no reason to use the spared one. Its change batches therefore count as
	// at least this slow. Without a backlog the duration is shorter, because a longer export rules out a cutover.
	sparedBatchDuration, sparedBacklogBatchDuration = 500 * time.Millisecond, time.Second

	// An exporter whose chunks take slowFactor times as long as another's is slow. A chunk
	// that takes lateFactor times as long is exported again. Each also takes a least duration, which a short stall
	// does not reach.
	slowFactor, lateFactor           = 2, 3
	minSlowDuration, minLateDuration = 3 * time.Second, 6 * time.Second
)

// deliveryKey names one exporter's chunks, or its change batches.
type deliveryKey struct {
	exporter clusterpb.PeerAddress
	isChunk  bool
}

// delivery is the duration of the latest item that was delivered, or was given up as late.
type delivery struct {
	duration time.Duration
	// downloadDuration is the part after the export; 0 unless the item was delivered.
	downloadDuration time.Duration
	endedAt          time.Time
	// startedChunkCount is the session's at endedAt.
	startedChunkCount int
}

func (d delivery) getDuration(now time.Time) time.Duration {
	return max(0, d.duration-now.Sub(d.endedAt)/retryFactor)
}

// recordDelivery ends the measurement of item. It is called once most receivers have the item, so that the
// exporter's link counts.
func (s *Session) recordDelivery(item *Item) {
	if !item.isDelivered {
		item.isDelivered, item.chunkNumber = true, max(item.chunkNumber, s.startedChunkCount-WindowChunks)
		s.recordDuration(item, s.calls.Now.Sub(item.StartedAt))
	}
}

func (s *Session) recordDuration(item *Item, duration time.Duration) {
	key := deliveryKey{item.exporter, item.IsChunk()}
	if item.IsChunk() {
		// The remainder of a range can be a small chunk, which is quick on any exporter.
		duration = max(duration, s.deliveries[key].getDuration(s.calls.Now)*3/4)
	}
	latest := delivery{duration: duration, endedAt: s.calls.Now, startedChunkCount: s.startedChunkCount}
	if item.isStagedByMajority() {
		latest.downloadDuration = s.calls.Now.Sub(item.ExportedAt)
	}
	s.deliveries[key] = latest
}

// estimateDuration returns how long key's items take now, and how many of them are not delivered yet. The duration
// is 0 if nothing is known.
func (s *Session) estimateDuration(key deliveryKey) (duration time.Duration, pendingCount int) {
	if latest, isKnown := s.deliveries[key]; isKnown {
		duration = max(latest.getDuration(s.calls.Now), minDeliveryDuration)
	}
	for _, item := range s.Items {
		if item.isPending() && key == (deliveryKey{item.exporter, item.IsChunk()}) {
			duration, pendingCount = max(duration, s.calls.Now.Sub(item.StartedAt), minDeliveryDuration), pendingCount+1
		}
	}
	return duration, pendingCount
}

// estimateFastestChunk returns the least duration of an exporter that has delivered a chunk, or 0. It ignores one
// that has been idle while other chunks started, because the rate may have fallen since.
func (s *Session) estimateFastestChunk() (fastest time.Duration) {
	for _, address := range s.exporters {
		key := deliveryKey{address, true}
		latest, isKnown := s.deliveries[key]
		duration, pendingCount := s.estimateDuration(key)
		if isKnown && (pendingCount > 0 || latest.startedChunkCount == s.startedChunkCount) {
			fastest = min(cmp.Or(fastest, duration), duration)
		}
	}
	return fastest
}

// isSlowerThanFastest reports whether a chunk of that duration takes over factor times as long as elsewhere.
func (s *Session) isSlowerThanFastest(duration, factor time.Duration) bool {
	if duration <= minSlowDuration {
		return false
	}
	fastest := s.estimateFastestChunk()
	return fastest > 0 && duration > factor*fastest
}

func (s *Session) isSlowExporter(address clusterpb.PeerAddress) bool {
	duration, _ := s.estimateDuration(deliveryKey{address, true})
	return s.isSlowerThanFastest(duration, slowFactor)
}

// selectChunkExporter returns the zero address if no exporter is usable. The spared exporter takes chunks only without
// two other fast ones.
func (s *Session) selectChunkExporter() clusterpb.PeerAddress {
	usable, fastCount := slices.DeleteFunc(slices.Clone(s.exporters), s.isInBackoff), 0
	for _, address := range usable {
		if address != s.LowPriorityExporter && !s.isSlowExporter(address) {
			fastCount++
		}
	}
	if fastCount >= 2 && !s.config.IsDirect {
		usable = slices.DeleteFunc(usable,
			func(address clusterpb.PeerAddress) bool { return address == s.LowPriorityExporter })
	}
	fastest := s.estimateFastestChunk()
	return s.selectExporter(usable, func(address clusterpb.PeerAddress) time.Duration {
		duration, pendingCount := s.estimateDuration(deliveryKey{address, true})
		expected := max(duration, fastest, minDeliveryDuration) * time.Duration(pendingCount+1)
		if address == s.LowPriorityExporter && !s.config.IsDirect {
			// That gives it about one of the uncommitted chunks, and more while the others limit the rate.
			return time.Duration(s.SelectUncommittedChunkCount()) * expected
		}
		return expected
	})
}

// selectChangesExporter returns the zero address if no exporter is usable. Batches are exported one at a time, so
// none waits for another. A cutover takes the first usable exporter, unless that is spared.
func (s *Session) selectChangesExporter(priority clusterpb.Priority) clusterpb.PeerAddress {
	usable := slices.DeleteFunc(slices.Clone(s.exporters), func(address clusterpb.PeerAddress) bool {
		return s.belowFloor[address] || s.isInBackoff(address)
	})
	getMinDuration := func(address clusterpb.PeerAddress) time.Duration {
		switch {
		case address == s.LowPriorityExporter && s.hasChangeBacklog:
			return sparedBacklogBatchDuration + s.estimateCommonDownload(usable)
		case address == s.LowPriorityExporter && s.hasStagedChanges:
			return sparedBatchDuration
		}
		return minDeliveryDuration
	}
	if priority == clusterpb.Priority_PRIORITY_CUTOVER && len(usable) > 0 &&
		getMinDuration(usable[0]) == minDeliveryDuration {
		return usable[0]
	}
	return s.selectExporter(usable, func(address clusterpb.PeerAddress) time.Duration {
		duration, _ := s.estimateDuration(deliveryKey{address, false})
		return max(duration, getMinDuration(address))
	})
}

// estimateCommonDownload returns how long a batch takes to download from each of at least two exporters that are not
// spared, up to minSlowDuration. Pacing or the receivers cause that time, so the spared exporter would not save it.
func (s *Session) estimateCommonDownload(exporters []clusterpb.PeerAddress) time.Duration {
	duration, exporterCount := minSlowDuration, 0
	for _, address := range exporters {
		if address != s.LowPriorityExporter {
			duration = min(duration, s.deliveries[deliveryKey{address, false}].downloadDuration)
			exporterCount++
		}
	}
	if exporterCount < 2 {
		return 0
	}
	return duration
}

// selectExporter returns the candidate with the least expected time, or the zero address if there is none. On a tie
// it takes the one with the fewest unfinished exports, and then the earliest listed.
func (s *Session) selectExporter(
	candidates []clusterpb.PeerAddress, getExpectedTime func(clusterpb.PeerAddress) time.Duration,
) clusterpb.PeerAddress {
	if len(candidates) == 0 {
		return clusterpb.PeerAddress{}
	}
	exportCounts := map[clusterpb.PeerAddress]int{}
	for _, item := range s.Items {
		if item.Phase == Exporting || item.heldFile != nil {
			exportCounts[item.exporter]++
		}
	}
	return slices.MinFunc(candidates, func(a, b clusterpb.PeerAddress) int {
		return cmp.Or(cmp.Compare(getExpectedTime(a), getExpectedTime(b)),
			cmp.Compare(exportCounts[a], exportCounts[b]))
	})
}

func (s *Session) isInBackoff(exporter clusterpb.PeerAddress) bool {
	return s.calls.Now.Before(s.exporterRetryAt[exporter])
}

func (s *Session) recordFailure(exporter clusterpb.PeerAddress, err error) {
	s.LastError = err
	s.exporterRetryAt[exporter] = s.calls.Now.Add(exporterBackoff)
}
