package fairshare

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// A busy partition's percentage of follower reads rises by followerPercentIncrease a second, and otherwise falls by
	// followerPercentDecrease. The leader also takes the writes, so it keeps under a third of the reads.
	maxFollowerPercent, followerPercentIncrease, followerPercentDecrease = 75, 150, 5
	// A shorter backlog than minBusyTime, as after a cutover or a stall, is not worth the followers' cold caches.
	minBusyTime = 400 * time.Millisecond
	// Followers relieve a partition only if reads are minReadFraction of its work.
	minReadFraction = 0.2
	// A node is busy while its partitions together have busyWindowCount windows in progress. So is then each partition
	// with busyUsageFraction of the highest usage.
	busyWindowCount, busyUsageFraction = 2, 0.25
)

// isBusyWithReads is false for a partition that only catches up at the rate that its neighbors' calls allow it.
func (o *observation) isBusyWithReads(maxUsage float64, isNodeBusy bool, equalUsage float64) bool {
	if o.isHeavy && o.usage <= neighborRateFactor*equalUsage {
		return false
	}
	return (o.isHeavy || isNodeBusy && o.usage >= busyUsageFraction*maxUsage) && o.readUsage > minReadFraction*o.usage
}

// updateFollowerPercent ends an interval of length elapsed.
func (s *share) updateFollowerPercent(isBusy bool, elapsed time.Duration) {
	// An interval is long if the process was stalled.
	busyElapsed := min(elapsed, 2*updateInterval)
	if isBusy {
		s.busyTime = min(s.busyTime+busyElapsed, minBusyTime)
	} else {
		s.busyTime = max(s.busyTime-elapsed, 0)
	}
	if isBusy && (s.busyTime == minBusyTime || s.exactFollowerPercent > 0) {
		s.exactFollowerPercent = min(s.exactFollowerPercent+followerPercentIncrease*busyElapsed.Seconds(), maxFollowerPercent)
	} else {
		s.exactFollowerPercent = max(s.exactFollowerPercent-followerPercentDecrease*elapsed.Seconds(), 0)
	}
	s.followerPercent.Store(uint32(s.exactFollowerPercent))
}

// GetFollowerReadPercent returns the part of the partition's reads that its callers should send to followers.
func (s *Scheduler) GetFollowerReadPercent(rangeName string) uint32 {
	if !s.hasFollowerReads.Load() {
		return 0
	}
	if found := s.getShare(rangeName); found != nil {
		return found.followerPercent.Load()
	}
	return 0
}

// GetLeaderReport returns what a leader's followers pass to SetLeaderReport.
func (s *Scheduler) GetLeaderReport(now time.Time) *clusterpb.FollowerReadReport {
	s.updateIfOlder(now, maxUpdateAge)
	current := s.windows.Load()
	report := &clusterpb.FollowerReadReport{OrdinaryWindowNs: int64(current.ordinary), HeavyWindowNs: int64(current.heavy)}
	for _, value := range s.shares.Range {
		if found := value.(*share); found.isLight.Load() {
			report.LightPartitionCount, report.LightPartition = report.LightPartitionCount+1, found.name
		}
	}
	if report.LightPartitionCount > 1 {
		report.LightPartition = ""
	}
	return report
}

// SetLeaderReport makes the light partitions of this follower's leader count as its own, with that leader's windows.
// report is nil at a leader, and while none is known.
func (s *Scheduler) SetLeaderReport(report *clusterpb.FollowerReadReport) {
	s.leaderReport.Store(report)
}

func (s *Scheduler) getWindows() windows {
	if report := s.leaderReport.Load(); report.GetOrdinaryWindowNs() > 0 {
		return windows{heavy: time.Duration(report.HeavyWindowNs), ordinary: time.Duration(report.OrdinaryWindowNs)}
	}
	return *s.windows.Load()
}

func (s *Scheduler) hasLightNeighborAtLeader(own *share) bool {
	report := s.leaderReport.Load()
	return own != nil && report.GetLightPartitionCount() > 0 && report.LightPartition != own.name
}
