package mover

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/move/transfer"
)

// A move sends its changes, even while it is paused, once they exceed 1/backlogThresholdDivisor of the
// limit of the source's change index. A trim leaves three quarters of the limit, so half of it is the margin.
const backlogThresholdDivisor = 4

// stepPaused sends no chunk, and only enough changes that the source's change index lists all the others.
// The ranges that are already copied therefore stay usable for a pause of any length.
func (m *Mover) stepPaused() {
	m.cutover.majorityCurrentAt = time.Time{}
	if !m.copy.isPaused {
		m.copy.isPaused = true
		m.session.AbandonUndelivered()
	}
	switch {
	case m.findCopyWaitReason() != "":
	case m.isBacklogOverThreshold():
		m.startChanges(0)
	case m.isBehindSourceRepair():
		m.startChanges(holdChangesInterval)
	}
}

// needsChangesDuringPause reports whether the copied ranges are at risk unless the destination gets changes.
func (m *Mover) needsChangesDuringPause() bool {
	return m.isBacklogOverThreshold() || m.isBehindSourceRepair()
}

// isBehindSourceRepair reports whether a source replica cannot list the changes after the checkpoint because of a
// repair, which empties its change index. The checkpoint must pass that repair before the other replicas have theirs.
func (m *Mover) isBehindSourceRepair() bool {
	through := m.destination.state.GetMove().GetChangesThrough()
	return through < m.sources.GetNewestReport().GetState().GetAppliedIndex() &&
		slices.ContainsFunc(m.sources.Replicas, func(replica *transfer.WatchedReplica) bool {
			state := replica.GetState()
			return state.GetChangeIndexFloor() > through || replica.IsLive && state == nil && replica.Report.CopiedBytes > 0
		})
}

// getBacklog returns the size in the source's change index of the changes after the checkpoint, and the limit
// of that index. It describes the replica with the least space left; limitBytes is 0 if none lists those changes.
func (m *Mover) getBacklog() (backlogBytes, limitBytes uint64) {
	for _, replica := range m.sources.Replicas {
		if replica.GetState() == nil || replica.Report.ChangeBacklog == nil {
			continue
		}
		indexBytes, indexLimitBytes := replica.Report.ChangeBacklog.IndexBytes, replica.Report.ChangeIndexLimitBytes
		if limitBytes == 0 || indexLimitBytes+backlogBytes < limitBytes+indexBytes {
			backlogBytes, limitBytes = indexBytes, indexLimitBytes
		}
	}
	return backlogBytes, limitBytes
}

func (m *Mover) isBacklogOverThreshold() bool {
	backlogBytes, limitBytes := m.getBacklog()
	return backlogBytes > limitBytes/backlogThresholdDivisor
}

// getPauseAllowanceMs returns the time until the source's change index loses an unsent change, if it grows by
// indexBytesPerSecond. It returns 0, for no limit, unless the destination is unable to receive changes or the
// rate limit is below the write rate. Changes that are still sent make the true time longer.
func (m *Mover) getPauseAllowanceMs(indexBytesPerSecond float64) uint64 {
	backlogBytes, limitBytes := m.getBacklog()
	if indexBytesPerSecond == 0 || m.findCopyWaitReason() == "" && !m.isRateLimitBelowWriteRate() {
		return 0
	}
	return max(1, uint64(float64(getIncrease(backlogBytes, limitBytes/4*3))/indexBytesPerSecond*1000))
}
