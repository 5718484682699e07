package mover

import (
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// minorityTimeout is how long a cutover waits for the other destination replicas once a majority is current.
const minorityTimeout = 10 * time.Second

// findReplicaWaitReason returns which destination replica the cutover must wait for, or "". It needs the leader
// and a majority. It waits up to minorityTimeout for any other member that answers, whether or not that member
// knows the leader: after a handover, a lagging one learns of it last.
func (m *Mover) findReplicaWaitReason() string {
	c := &m.cutover
	if m.isCurrent(m.destination.getLeader()) && m.destination.hasMajority(m.isCurrent) {
		if c.majorityCurrentAt.IsZero() {
			c.majorityCurrentAt = m.calls.Now
		}
		if m.calls.Now.Sub(c.majorityCurrentAt) >= minorityTimeout {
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
