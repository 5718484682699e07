package fairshare

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// A busy partition's percentage of follower reads rises by followerPercentIncrease a second, and otherwise falls by
	// followerPercentDecrease.
	followerPercentIncrease, followerPercentDecrease = 150, 5
	// It rises to maxFollowerPercent without writes, and further with them. The leader needs a sample of the reads.
	maxFollowerPercent, maxFollowerPercentWithWrites = 75, 94
	// A write costs its leader about leaderWriteFactor times its measured work more than it costs a follower.
	leaderWriteFactor = 1
	// A shorter backlog than minBusyTime, as after a cutover or a stall, is not worth the followers' cold caches.
	minBusyTime = 400 * time.Millisecond
	// Followers relieve a partition only if reads are minReadFraction of its work.
	minReadFraction = 0.2
	// A node is busy while its partitions together have busyWindowCount windows in progress. So is then each partition
	// with busyUsageFraction of the highest usage.
	busyWindowCount, busyUsageFraction = 2, 0.25
)

// isBusy is false for a partition that only catches up at the rate that its neighbors' calls allow it.
func (o *observation) isBusy(maxUsage float64, isNodeBusy bool, equalUsage float64) bool {
	if o.isHeavy && o.usage <= neighborRateFactor*equalUsage {
		return false
	}
	return o.isHeavy || isNodeBusy && o.usage >= busyUsageFraction*maxUsage
}

// selectFollowerPercent returns the percentage at which the leader and two followers have about equal work, or 0 if
// followers would not relieve the partition. The leader has observed its own reads, beside currentPercent at followers.
func (o *observation) selectFollowerPercent(currentPercent float64) float64 {
	readUsage, writeUsage := o.readUsage/(1-currentPercent/100), o.usage-o.readUsage
	if readUsage <= minReadFraction*(readUsage+writeUsage) {
		return 0
	}
	return min(max(100*2.0/3*(1+leaderWriteFactor*writeUsage/readUsage), maxFollowerPercent), maxFollowerPercentWithWrites)
}

// updateFollowerPercent ends an interval of length elapsed, which o describes.
func (s *share) updateFollowerPercent(o *observation, isBusy bool, elapsed time.Duration) {
	targetPercent := o.selectFollowerPercent(s.exactFollowerPercent)
	isBusy = isBusy && targetPercent > 0
	// An interval is long if the process was stalled.
	busyElapsed := min(elapsed, 2*updateInterval)
	if isBusy {
		s.busyTime = min(s.busyTime+busyElapsed, minBusyTime)
	} else {
		s.busyTime = max(s.busyTime-elapsed, 0)
	}
	if isBusy && (s.busyTime == minBusyTime || s.exactFollowerPercent > 0) && s.exactFollowerPercent <= targetPercent {
		s.exactFollowerPercent = min(s.exactFollowerPercent+followerPercentIncrease*busyElapsed.Seconds(), targetPercent)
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
	report := &clusterpb.FollowerReadReport{
		OrdinaryWindowNs: int64(current.ordinary), HeavyWindowNs: int64(current.heavy), Slowdown: s.slowdown.Load(),
		LowPriorityPartitions: *s.lowPriorityNames.Load(),
	}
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
func (s *Scheduler) SetLeaderReport(now time.Time, report *clusterpb.FollowerReadReport) {
	s.leaderReport.Store(report)
	// A former leader serves no call that would end its own decisions.
	if len(*s.lowPriorityNames.Load()) > 0 {
		s.updateIfOlder(now, maxUpdateAge)
	}
}

func (s *Scheduler) getWindows() windows {
	if report := s.leaderReport.Load(); report.GetOrdinaryWindowNs() > 0 {
		return windows{heavy: time.Duration(report.HeavyWindowNs), ordinary: time.Duration(report.OrdinaryWindowNs)}
	}
	return *s.windows.Load()
}

func (s *Scheduler) getNeighborSlowdown() slowdown {
	return min(slowdown(max(s.slowdown.Load(), s.leaderReport.Load().GetSlowdown())), slowdownGeneral)
}

func (s *Scheduler) hasLightNeighborAtLeader(own *share) bool {
	report := s.leaderReport.Load()
	return own != nil && report.GetLightPartitionCount() > 0 && report.LightPartition != own.name
}
