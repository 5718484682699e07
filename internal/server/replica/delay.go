package replica

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/internal/server/leadership"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// stalledIndex is an applied index that has been behind its log since a time.
type stalledIndex struct {
	index uint64
	since time.Time
}

// update records that index is behind its log at now, and returns for how long it has not advanced.
func (s *stalledIndex) update(index uint64, now time.Time) time.Duration {
	if s.since.IsZero() || s.index != index {
		*s = stalledIndex{index, now}
	}
	return now.Sub(s.since)
}

// delayMeter measures what would delay a request on this replica. Only runLeadershipRule's goroutine uses it.
type delayMeter struct {
	*Replica
	cpu leadership.CPUProbe
	// commit is the catalog's applied index while this replica leads and its log has later entries.
	commit stalledIndex
	// stores has the applied index of each owned store that has commands to apply, by store ID.
	stores map[uint64]stalledIndex
}

func (m *delayMeter) takeSample(now time.Time) (sample leadership.Sample) {
	sample[leadership.LogSync] = m.syncTimer.TakeDelay()
	sample[leadership.Network] = m.getQuorumRoundTrip(now)
	// A commit waits for the log's sync, which must not count twice.
	sample[leadership.Commit] = max(0, m.measureCommitStall(now)-sample[leadership.LogSync])
	sample[leadership.Apply] = m.measureApplyStall(now)
	m.config.DiskProbe.TakeDelays(&sample)
	m.cpu.TakeDelays(&sample)
	// A request crosses the leader's link in two round trips: the client's, and that to a majority.
	sample[leadership.Network] *= 2
	// An overloaded process's round trips measure its own backlog. A link that fails still stalls its commits.
	if leadership.ComputeTimeoutFactor(m.cpu.GetPeakQueueing(), m.config.ElectionTimeout) > 1 {
		sample[leadership.Network] = 0
	}

	unflushed := m.unflushed.Load()
	sample.SetFault(leadership.LateFlush, unflushed != nil && now.Sub(unflushed.requestedAt) > stalledFlushTimeout)
	sample.SetFault(leadership.DamagedTable, m.scrubber.GetStatus().DamagedTableCount > 0)
	sample.SetFault(leadership.LaggingPartition, m.IsCatalogCurrent() && m.hasLaggingPartition())
	sample.SetFault(leadership.FullDisk, m.disk.Load().freeBytes < m.getMinFreeBytes().forWrites)
	return sample
}

// getQuorumRoundTrip returns the time in which a majority of the voters answers this replica's status
// exchanges, or 0 if no majority is live.
func (m *delayMeter) getQuorumRoundTrip(now time.Time) time.Duration {
	members := m.GetMembers()
	var roundTrips []time.Duration
	for _, member := range members {
		if member.Voter && member.NodeId == m.config.NodeID {
			roundTrips = append(roundTrips, 0)
		} else if known := m.peers.getPeer(member.NodeId); member.Voter && known.isLive {
			roundTrips = append(roundTrips, known.getRoundTrip(now))
		}
	}
	slices.Sort(roundTrips)
	if index := catalog.CountVoters(members) / 2; index < len(roundTrips) {
		return roundTrips[index]
	}
	return 0
}

func (m *delayMeter) measureCommitStall(now time.Time) time.Duration {
	appliedIndex := m.getAppliedIndex()
	if lastIndex, _ := m.log.LastIndex(); !m.GetLeadership().IsLeader || lastIndex <= appliedIndex {
		m.commit = stalledIndex{}
		return 0
	}
	return m.commit.update(appliedIndex, now)
}

// measureApplyStall returns the longest time for which an owned store has applied none of its commands, as in
// a Pebble write stall. A backlog that shrinks does not count: it follows the load, not the machine.
func (m *delayMeter) measureApplyStall(now time.Time) (longest time.Duration) {
	var lastIndexes map[uint64]uint64
	m.InspectCatalog(func(current *catalog.Catalog, _ uint64) { lastIndexes = current.GetOwnedLastIndexes() })
	previous := m.stores
	m.stores = map[uint64]stalledIndex{}
	for id, lastIndex := range lastIndexes {
		if store := partition.GetUsable(m.moves.GetCopy(id)); store != nil &&
			store.GetState().AppliedIndex < lastIndex {
			stalled := previous[id]
			longest = max(longest, stalled.update(store.GetState().AppliedIndex, now))
			m.stores[id] = stalled
		}
	}
	return longest
}
