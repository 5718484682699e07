package mover

import (
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/internal/catalog"
	"github.com/porchester-graph/bulkmover/internal/warming"
)

// warmingTimeout is how long a cutover waits for the cache of the destination's leader, once a majority is current.
const warmingTimeout = 5 * time.Second

// ListCopiesToWarm returns the destination's copies while the move is heading for a cutover.
func (m *Mover) ListCopiesToWarm() (copies []warming.IncomingCopy) {
	if m.move.Decision != catalog.Undecided || m.move.Spec.Options.GetPaused() {
		return nil
	}
	for _, replica := range m.destination.watcher.Replicas {
		// The latest report counts even if it is old, so that a missed poll does not start the warming again.
		if report := replica.Report; report.GetState() != nil && report.Partition.GetIncoming().GetId() == m.move.Spec.Id {
			copies = append(copies, warming.IncomingCopy{
				Address: replica.Address, StoreID: report.Partition.StoreId, Coverage: report.State.Coverage,
			})
		}
	}
	return copies
}

// findWarmingWaitReason returns why the destination's leader should not serve the partition yet, or "".
func (m *Mover) findWarmingWaitReason() string {
	leaderID, currentAt := m.destination.getLeader().NodeID, m.cutover.majorityCurrentAt
	if m.IsWarm == nil || m.IsWarm(leaderID) || currentAt.IsZero() || m.calls.Now.Sub(currentAt) >= warmingTimeout {
		return ""
	}
	return fmt.Sprintf("node %d: warming its cache", leaderID)
}
