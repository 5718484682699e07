package leadership

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// baseLatency stands for the latency of a request on a machine without delay. It is added to both sides
	// of a comparison, so that differences which requests would not notice have a ratio near 1.
	baseLatency = 8 * time.Millisecond
	// slowRatio applies to five eighths of the long window, and the others to every sample of the short one.
	// With half of the long window, chance alone makes one of three equal replicas slow every half hour.
	slowRatio     = 1.5
	degradedRatio = 3
	stalledRatio  = 8
	// roleDelayFactor is the margin on the delay that comes with the role, which varies with the load.
	roleDelayFactor = 2

	// A new leader can be replaced as Degraded after minDegradedAge samples, and as Slow after LongWindow.
	minDegradedAge = 2 * ShortWindow
	// stalledExclusion, in samples, is how long a replica that stalled as the leader for one of leaderOnlyCauses
	// gets the leadership back only from a leader that stalls too.
	stalledExclusion = 3000
	// roleDelayDecay is applied at each sample in which the leader's delay is below the role's: half in a minute.
	roleDelayDecay = 0.9988
)

// leaderOnlyCauses may not show on a follower, so their absence there is no sign of a recovery.
var leaderOnlyCauses = []string{DiskRead.String(), Commit.String(), Apply.String()}

// Verdict is the result of a comparison. A higher one is worse.
type Verdict int

const (
	// Comparable means that the replica serves about as well as the other, or better.
	Comparable Verdict = iota
	// Slow means that the other replica would serve better, by enough to pay for a planned handover.
	Slow
	// Degraded means that the handover should not wait for the other replica's cache to be warmed.
	Degraded
	// Stalled means that the other replica should take over at once, even during a freeze.
	Stalled
)

// GetExpectedDelay returns the delay to expect of a replica. It is pessimistic: a replica has to be good now,
// and to have been good for most of the long window.
func GetExpectedDelay(report *clusterpb.DelayReport) time.Duration {
	return time.Duration(max(report.GetMeanNs(), report.GetMedianNs()))
}

// Compare judges a replica against another. It is the whole rule.
func Compare(judged, other *clusterpb.DelayReport) Verdict {
	getRatio := func(delayNs int64) float64 {
		ownDelay := time.Duration(delayNs - roleDelayFactor*judged.GetRoleNs())
		return float64(baseLatency+ownDelay) / float64(baseLatency+GetExpectedDelay(other))
	}
	switch {
	case getRatio(judged.GetLeastNs()) > stalledRatio:
		return Stalled
	case getRatio(judged.GetLeastNs()) > degradedRatio:
		return Degraded
	case getRatio(min(judged.GetSustainedNs(), judged.GetMeanNs())) > slowRatio:
		return Slow
	default:
		return Comparable
	}
}

// Member is a live voter.
type Member struct {
	NodeID uint64
	Delay  *clusterpb.DelayReport
	// CanLead is true if the replica has applied the recent log and holds every partition that its group owns.
	// IsCaughtUp is true if it also holds every incoming one.
	CanLead, IsCaughtUp bool
}

// View is what one replica knows of its group at one sample.
type View struct {
	NodeID uint64
	// LeaderID is 0 during an election.
	LeaderID uint64
	// Members includes the replica itself.
	Members []Member
	// IsRequested is true if an operator or a move asked for this leader, and IsFrozen during a cutover.
	IsRequested, IsFrozen bool
}

// GetDelay returns the report of nodeID, or nil if it is not a live voter.
func (v *View) GetDelay(nodeID uint64) *clusterpb.DelayReport {
	for _, member := range v.Members {
		if member.NodeID == nodeID {
			return member.Delay
		}
	}
	return nil
}

// FindSuccessor returns the member with the least expected delay that is eligible and does not lead, or 0.
func (v *View) FindSuccessor(isEligible func(Member) bool) uint64 {
	var best Member
	for _, member := range v.Members {
		if member.NodeID != v.LeaderID && member.CanLead && isEligible(member) &&
			(best.NodeID == 0 || GetExpectedDelay(member.Delay) < GetExpectedDelay(best.Delay)) {
			best = member
		}
	}
	return best.NodeID
}

// GetElectionRank returns how many followers should stand for election before this replica if the leader fails.
// Those that are slower than another follower come last, and the node ID decides the rest. The followers agree
// on that order although they see each other's delays late, which they would not on an order by delay.
func (v *View) GetElectionRank() (rank int) {
	followers := slices.DeleteFunc(slices.Clone(v.Members), func(m Member) bool { return m.NodeID == v.LeaderID })
	isSlow := func(delay *clusterpb.DelayReport) bool {
		return slices.ContainsFunc(followers,
			func(other Member) bool { return Compare(delay, other.Delay) != Comparable })
	}
	isOwnSlow := isSlow(v.GetDelay(v.NodeID))
	for _, follower := range followers {
		if isOtherSlow := isSlow(follower.Delay); isOtherSlow == isOwnSlow && follower.NodeID < v.NodeID ||
			isOwnSlow && !isOtherSlow {
			rank++
		}
	}
	return rank
}

// Judge is one replica's memory of its group's leaders. The zero value is ready to use.
type Judge struct {
	// KeepsSlowLeader is for a group whose handover costs more than its latency is worth. Its leader is replaced only
	// once it is Degraded.
	KeepsSlowLeader bool

	sampleCount int
	// leaderID is the latest known leader, and leaderSince the sampleCount at which it was first seen.
	leaderID    uint64
	leaderSince int
	// leaderDelay and ownDelay are the load-dependent delays of the leader and this replica, at the latest
	// sample in which another replica led. predecessorID is that leader.
	predecessorID         uint64
	leaderDelay, ownDelay int64
	// roleDelay is 0 unless this replica leads.
	roleDelay int64
	// requestedDelay is nil, or the lasting delay that the leader had when it was requested.
	requestedDelay *clusterpb.DelayReport
	// stalledAt has the latest sampleCount at which a node was a leader that stalled for one of leaderOnlyCauses.
	stalledAt map[uint64]int
}

// Decide is called once for each sample. It sets RoleNs in the report of view.NodeID, and returns the member that
// should replace the leader and why, or 0 and Comparable.
func (j *Judge) Decide(view *View) (successorID uint64, verdict Verdict) {
	j.sampleCount++
	if view.LeaderID == 0 {
		return 0, Comparable
	}
	if view.LeaderID != j.leaderID {
		j.leaderID, j.leaderSince = view.LeaderID, j.sampleCount
	}
	j.updateRoleDelay(view)
	leader := view.GetDelay(view.LeaderID)
	if !view.IsRequested {
		j.requestedDelay = nil
	} else if j.requestedDelay == nil && leader != nil {
		// The mean would include a burst, or a delay that began while the request was on its way.
		j.requestedDelay = &clusterpb.DelayReport{MeanNs: leader.GetLeastNs(), MedianNs: leader.GetMedianNs()}
	}
	successorID = view.FindSuccessor(func(m Member) bool { return Compare(leader, m.Delay) == Stalled })
	if successorID != 0 {
		if j.stalledAt == nil {
			j.stalledAt = map[uint64]int{}
		}
		if slices.Contains(leaderOnlyCauses, leader.GetCause()) {
			j.stalledAt[view.LeaderID] = j.sampleCount
		}
		return successorID, Stalled
	}
	age := j.sampleCount - j.leaderSince
	if view.IsFrozen || age <= minDegradedAge {
		return 0, Comparable
	}
	minVerdict := Slow
	if age <= LongWindow || j.KeepsSlowLeader {
		minVerdict = Degraded
	}
	// A request accepts the delay that the leader had at that time, and so stands until that has degraded.
	if view.IsRequested {
		if minVerdict = Degraded; Compare(leader, j.requestedDelay) < Degraded {
			return 0, Comparable
		}
	}
	successorID = view.FindSuccessor(func(m Member) bool {
		stalledAt, hasStalled := j.stalledAt[m.NodeID]
		isExcluded := hasStalled && j.sampleCount-stalledAt < stalledExclusion
		return m.IsCaughtUp && !isExcluded && Compare(leader, m.Delay) >= minVerdict
	})
	if successorID == 0 {
		return 0, Comparable
	}
	return successorID, Compare(leader, view.GetDelay(successorID))
}

// updateRoleDelay measures the delay that came with the leadership, as in an overloaded group: what the
// predecessor lost at the change and this replica gained. Another handover would only pass that delay on.
func (j *Judge) updateRoleDelay(view *View) {
	own := view.GetDelay(view.NodeID)
	ownDelay, age := own.GetLoadDependentNs(), j.sampleCount-j.leaderSince
	switch {
	case view.LeaderID != view.NodeID:
		j.predecessorID, j.leaderDelay = view.LeaderID, view.GetDelay(view.LeaderID).GetLoadDependentNs()
		j.ownDelay, j.roleDelay = ownDelay, 0
	case age < LongWindow:
		// The predecessor's report still covers its time as the leader.
		j.roleDelay = max(0, min(j.leaderDelay, ownDelay-j.ownDelay))
	case age == LongWindow:
		lostDelay := j.leaderDelay - view.GetDelay(j.predecessorID).GetLoadDependentNs()
		j.roleDelay = max(0, min(lostDelay, ownDelay-j.ownDelay))
	case ownDelay < j.roleDelay:
		j.roleDelay = int64(float64(j.roleDelay) * roleDelayDecay)
	}
	if own != nil {
		own.RoleNs = j.roleDelay
	}
}
