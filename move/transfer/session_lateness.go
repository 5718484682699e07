package transfer

import (
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// maxDiscardedShare is the most of an export or a download that is given up only to try another exporter.
const maxDiscardedShare = 0.25

// isLate reports whether item should no longer wait for its exporter. One that is not delivered is exported again.
// The receivers that lack a delivered chunk fetch it from the others.
func (s *Session) isLate(item *Item) bool {
	age := s.calls.Now.Sub(item.StartedAt)
	if age <= minLateDuration {
		return false
	}
	return item.IsChunk() && s.isSlowerThanFastest(age, lateFactor) && s.isSlowExporter(item.exporter) ||
		item.isPending() && s.hasLittleProgress(item) && s.shouldTryOtherExporter(item, age)
}

// shouldTryOtherExporter covers an exporter that has the only slow items of their kind, as with a partition of one
// chunk, or with change batches. Only an attempt on another exporter shows whether this one is the cause. Each attempt
// raises the duration that the next must exceed, so an item that is slow everywhere completes.
func (s *Session) shouldTryOtherExporter(item *Item, age time.Duration) bool {
	isFaster := func(address clusterpb.PeerAddress) bool {
		return age > lateFactor*s.deliveries[deliveryKey{address, item.IsChunk()}].getDuration(s.calls.Now)
	}
	isAlternative := func(address clusterpb.PeerAddress) bool {
		return address != item.exporter && (item.IsChunk() || !s.belowFloor[address]) && isFaster(address)
	}
	isSlowElsewhere := func(other *Item) bool {
		return other.isPending() && other.IsChunk() == item.IsChunk() && other.exporter != item.exporter &&
			s.calls.Now.Sub(other.StartedAt) > minSlowDuration
	}
	return isFaster(item.exporter) && slices.ContainsFunc(s.exporters, isAlternative) &&
		!slices.ContainsFunc(s.Items, isSlowElsewhere)
}

// hasLittleProgress reports whether item's present phase is below maxDiscardedShare, and the rate limit is not the cause.
func (s *Session) hasLittleProgress(item *Item) bool {
	if item.Phase == Exporting {
		expectedBytes := float64(MaxChangeFileBytes)
		if item.IsChunk() {
			expectedBytes = ChunkBytes
		}
		return float64(s.calls.GetProgress(item.exportCallID)) < maxDiscardedShare*expectedBytes
	}
	allowedBytes := float64(s.MaxBytesPerSecond) * s.calls.Now.Sub(item.ExportedAt).Seconds() / float64(len(s.Items))
	if s.MaxBytesPerSecond > 0 && allowedBytes < float64(item.GetLogicalBytes()) {
		return false
	}
	advancedCount := 0
	for _, stage := range item.stages {
		if s.getDownloadedShare(item, stage.address) >= maxDiscardedShare {
			advancedCount++
		}
	}
	return 2*advancedCount <= len(item.stages)
}

func (s *Session) abandonLateItem(item *Item) {
	s.Abandon(item)
	s.recordFailure(item.exporter, fmt.Errorf("node %d did not deliver a file within %s",
		item.exporter.GetNodeID(), s.calls.Now.Sub(item.StartedAt).Round(time.Second)))
}

// recordAbandonment counts an undelivered item at twice its age. The doubling stands for the missing part, and lets
// an item complete that is slow on every exporter. A change batch whose download fails at once counts as slow too,
// because the batches after it are lost with it.
func (s *Session) recordAbandonment(item *Item) {
	hasFailed := !item.IsChunk() && slices.ContainsFunc(item.stages, func(stage *stage) bool { return stage.hasFailed })
	if age := s.calls.Now.Sub(item.StartedAt); item.isPending() && (age > minSlowDuration || hasFailed) {
		s.recordDuration(item, max(2*age, minSlowDuration))
	}
}
