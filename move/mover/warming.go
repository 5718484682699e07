package mover

import (
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// warmingTimeout is how long a cutover waits for the cache of the destination's leader, once a majority is current.
const warmingTimeout = 5 * time.Second

// IncomingCopy is a destination replica's copy of a moving partition.
type IncomingCopy struct {
	Address clusterpb.PeerAddress
	StoreID uint64
	// Coverage is the key ranges that have arrived. It must not be modified.
	Coverage keyrange.Set
	// IsEnding is true once all other ranges are in flight. The cutover then waits for any delay of the warming.
	IsEnding bool
}

// FindCopyToWarm returns the copy on the destination's leader while the move is heading for a cutover, or else nil.
// Followers serve no reads, and a handover warms the one that it chooses.
func (m *Mover) FindCopyToWarm() *IncomingCopy {
	leader := m.destination.getLeader()
	if m.move.Decision != catalog.Undecided || m.move.Spec.Options.GetPaused() || leader == nil {
		return nil
	}
	// The latest report counts even if it is old, so that a missed poll does not start the warming again.
	report := leader.Report
	if report.GetState() == nil || report.Partition.GetIncoming().GetId() != m.move.Spec.Id {
		return nil
	}
	return &IncomingCopy{
		Address:  leader.Address,
		StoreID:  report.Partition.StoreId,
		Coverage: report.State.Coverage,
		IsEnding: m.session != nil && m.session.HasStartedEveryRange(),
	}
}

// findWarmingWaitReason returns why the destination's leader should not serve the partition yet, or "".
func (m *Mover) findWarmingWaitReason() string {
	leaderID, currentAt := m.destination.getLeader().NodeID, m.cutover.majorityCurrentAt
	if m.IsWarm == nil || m.IsWarm(leaderID) || currentAt.IsZero() || m.calls.Now.Sub(currentAt) >= warmingTimeout {
		return ""
	}
	return fmt.Sprintf("node %d: warming its cache", leaderID)
}
