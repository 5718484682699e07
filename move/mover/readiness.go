package mover

import (
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// minorityTimeout is how long a cutover waits for the other destination replicas once a majority is current.
	minorityTimeout = 10 * time.Second
	// A replica is expected to catch up at no more than maxCatchUpFactor times the best rate of the copy.
	maxCatchUpFactor = 1.25
)

// findReplicaWaitReason returns which destination replica the cutover must wait for, or "". It needs the leader
// and a majority. It waits up to minorityTimeout for any other member that answers, whether or not that member
// knows the leader: after a handover, a lagging one learns of it last. It does not wait for one that cannot finish in that time.
func (m *Mover) findReplicaWaitReason() string {
	c := &m.cutover
	if m.isCurrent(m.destination.getLeader()) && m.destination.hasMajority(m.isCurrent) {
		if c.majorityCurrentAt.IsZero() {
			c.majorityCurrentAt = m.calls.Now
		}
		if m.calls.Now.Sub(c.majorityCurrentAt) >= minorityTimeout || m.isMinorityTooFarBehind() {
			// The window must stop waiting too, or a slow download would make every batch too slow for a freeze.
			m.copy.stragglers.isStrict = true
			return ""
		}
	}
	for _, id := range m.listLaggingNodeIDs() {
		if replica := m.destination.watcher.Find(id); replica.IsLive && replica.Report.HasDamagedTable {
			return fmt.Sprintf("node %d: damaged table", id)
		} else if replica.IsLive {
			return fmt.Sprintf("node %d: catching up", id)
		}
	}
	return ""
}

// isMinorityTooFarBehind reports whether a live replica lags, and each such replica lacks more than it can receive in minorityTimeout.
func (m *Mover) isMinorityTooFarBehind() (isTooFar bool) {
	source := m.sources.GetNewestReport()
	// The operator's limit lowers the rate of the copy, but not that of a repair.
	if m.session == nil || source == nil || m.move.Spec.Options.GetMaxRate() > 0 {
		return false
	}
	compressionFactor := max(float64(source.State.Summary.EstimateLogicalBytes())/float64(max(source.StoredBytes, 1)), 1)
	maxLagBytes := maxCatchUpFactor * compressionFactor * m.session.GetPeakDownloadRate() * minorityTimeout.Seconds()
	for _, id := range m.listLaggingNodeIDs() {
		if replica := m.destination.watcher.Find(id); replica.IsLive {
			// A replica that is still opening its store reports no bytes.
			if maxLagBytes == 0 || replica.Report.CopiedBytes == 0 || float64(m.destination.getLagBytes(replica)) <= maxLagBytes {
				return false
			}
			isTooFar = true
		}
	}
	return isTooFar
}

// listLaggingNodeIDs returns the destination's members that are down or not current.
func (m *Mover) listLaggingNodeIDs() (ids []uint64) {
	for _, member := range m.destination.latest.GetMembers() {
		if !m.isCurrent(m.destination.watcher.Find(member.NodeId)) {
			ids = append(ids, member.NodeId)
		}
	}
	return ids
}

// isCurrent reports whether a destination replica has every chunk intact, and lacks at most the latest change batch.
func (m *Mover) isCurrent(replica *transfer.WatchedReplica) bool {
	state := m.destination.getIntactState(replica)
	return keyrange.IsFull(state.GetCoverage()) && state.AppliedIndex >= max(m.cutover.previousBatchIndex, m.destination.resumeIndex)
}
