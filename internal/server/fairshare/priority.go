package fairshare

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A partition keeps its low priority for priorityTimeout. At most maxLowPriorityCount have one, which bounds a leader's report.
const priorityTimeout, maxLowPriorityCount = time.Second, 16

// updatePriority ends the interval of o, and reports whether the partition has a low priority. That begins before its
// window is full, because it costs the partition no throughput.
func (s *share) updatePriority(now time.Time, o *observation, decided *decision) (isLow bool) {
	hasDominatedNeighbor := decided.hasDominatedNeighbor || s.scheduler.hasLightNeighborAtLeader(s)
	if o.isLimited || hasDominatedNeighbor && !o.isDominated(decided.maxUsage) && !s.isHarmless() {
		s.lowPriorityUntil = now.Add(priorityTimeout)
	}
	return now.Before(s.lowPriorityUntil)
}

// HasLowPriority reports whether the partition's reads and applies should let the node's other work go first. It takes
// no lock.
func (s *Scheduler) HasLowPriority(rangeName string) bool {
	own, atLeader := *s.lowPriorityNames.Load(), s.leaderReport.Load().GetLowPriorityPartitions()
	if len(own)+len(atLeader) == 0 {
		return false
	}
	name := messagepb.GetPartitionName(rangeName)
	return slices.Contains(own, name) || slices.Contains(atLeader, name)
}
