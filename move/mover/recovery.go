package mover

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// restartDelay is how long a restart of the copy waits for a source replica that is down, whose change
	// index may make it unnecessary.
	restartDelay = time.Minute
	// reportLagTimeout is how long the source leader's report may be older than the destination's.
	reportLagTimeout = 5 * time.Second
)

// recoverLostChanges returns true if no reachable source replica can list the changes that the destination
// lacks. If a change index has reached its limit, the store is unusable. Otherwise repairs have emptied the
// change indexes, and it restarts the copy.
func (m *Mover) recoverLostChanges() bool {
	exporters := m.listExporters(false)
	if len(exporters) <= len(m.sources.Replicas)/2 || !m.session.AreAllBelowFloor(exporters) {
		m.copy.changesLostAt = time.Time{}
		return false
	}
	if m.copy.changesLostAt.IsZero() {
		m.copy.changesLostAt = m.calls.Now
	}
	isDown := func(replica *transfer.WatchedReplica) bool { return !replica.IsLive }
	switch {
	case slices.ContainsFunc(m.sources.Replicas, hasFullChangeIndex):
		m.abandonStore("the source's change index no longer reaches back to index %d: "+
			"the destination could not receive changes for too long, or writes are faster than the move", m.destination.state.Move.GetChangesThrough())
	case slices.ContainsFunc(m.sources.Replicas, isDown) && m.calls.Now.Sub(m.copy.changesLostAt) < restartDelay:
		m.waitReason = "waiting for a source replica that has the older changes"
	default:
		m.restartCopy()
	}
	return true
}

// hasFullChangeIndex relies on a trim leaving three quarters of the limit, and a repair nothing.
func hasFullChangeIndex(replica *transfer.WatchedReplica) bool {
	state := replica.GetState()
	return state.GetChangeIndexAddedBytes()-state.GetChangeIndexTrimmedBytes() > replica.Report.GetChangeIndexLimitBytes()/2
}

func (m *Mover) recoverFromMismatch(source, destination *clusterpb.Summary) {
	// An exporter whose records differ from its own digest would make every later move end the same way.
	m.sources.RequestRescans()
	if source.HasSameRecords(destination) {
		m.abandonStore("digest mismatch: the source has the write results {%v} and the destination has {%v}",
			source.Results, destination.Results)
		return
	}
	m.abandonStore("digest mismatch: the source has %d keys with digest %s and the destination has %d keys with digest %s",
		source.KeyCount, source.FormatDigest(), destination.KeyCount, destination.FormatDigest())
}

// replaceKeptCopyIfAhead starts a full copy, and returns true, if a cancelled reverse move has given the kept copy
// changes that a restore of the source has abandoned since. No exporter would reach its checkpoint.
func (m *Mover) replaceKeptCopyIfAhead() bool {
	own := m.sources.Find(m.config.Address.GetNodeID())
	if !m.destination.latest.Partition.GetIncoming().GetUsesKeptStore() || own.GetState() == nil ||
		m.destination.state.Move.GetChangesThrough() <= max(own.Report.Store.GetLastIndex(), own.GetState().AppliedIndex) {
		m.copy.checkpointAheadAt = time.Time{}
		return false
	}
	if m.copy.checkpointAheadAt.IsZero() {
		m.copy.checkpointAheadAt = m.calls.Now
	}
	if m.calls.Now.Sub(m.copy.checkpointAheadAt) < reportLagTimeout {
		return false
	}
	m.restartCopy()
	return true
}

// abandonStore reacts to a destination store that cannot become equal to the source. If that store is the kept
// copy of an earlier move, the cause can be older than this move, so the partition is copied in full. Otherwise
// another copy could end the same way, and the move aborts with the formatted reason.
func (m *Mover) abandonStore(format string, arguments ...any) {
	if m.destination.latest.Partition.GetIncoming().GetUsesKeptStore() {
		m.restartCopy()
	} else {
		m.abortMove(format, arguments...)
	}
}

// restartCopy asks the destination to replace the session's store with an empty one. A kept copy stays beside it.
func (m *Mover) restartCopy() {
	source := m.sources.GetNewestReport()
	if source.GetPartition().GetState() != catalog.Serving || source.Partition.OutgoingMoveId != m.move.Spec.Id {
		return
	}
	if requiredBytes := getRequiredBytes(source); !m.abortIfTooLarge(requiredBytes) {
		m.proposeBeginIncoming(&clusterpb.BeginIncoming{
			StartIndex: source.State.AppliedIndex, ReservedBytes: requiredBytes,
			ReplacesStoreId: m.session.GetConfig().ReceiverStoreID, UnfrozenIndex: source.CatalogIndex,
		})
	}
}

// isStoreReplaced reports whether a restart, by any mover, has replaced the store that the session fills.
func (m *Mover) isStoreReplaced() bool {
	latest := m.destination.latest
	return m.session != nil && latest.CatalogIndex >= m.destination.resumeIndex && latest.Partition.GetState() == catalog.Incoming &&
		latest.Partition.StoreId != m.session.GetConfig().ReceiverStoreID
}

// detectLostFile aborts the move if the destination has given it up, or if every replica is blocked: it can neither
// apply the move nor restore its damage. The first lost file restarts the copy instead.
func (m *Mover) detectLostFile() {
	if incoming := m.destination.latest.Partition.GetIncoming(); incoming.GetId() == m.move.Spec.Id && incoming.Failure != "" {
		m.abortMove("the destination gave the move up: %s", incoming.Failure)
	}
	if m.isEveryReplicaBlocked() && !m.restartAfterLostFile() {
		m.abandonStore("no replica of group %d has been able to apply the move for %s: a staged file is lost, or a table is damaged", m.move.Spec.Destination.Id, lostFileTimeout)
	}
}

// restartAfterLostFile restarts a copy whose replicas are all blocked. It returns false if damage may be the cause, or if the
// store is not the move's first. A committed file cannot be exported again by itself, because its snapshot has ended.
func (m *Mover) restartAfterLostFile() (isRestarting bool) {
	hasDamage := func(replica *transfer.WatchedReplica) bool { return replica.Report.GetHasDamagedTable() }
	if slices.ContainsFunc(m.destination.watcher.Replicas, hasDamage) {
		return false
	}
	storeID, record := m.session.GetConfig().ReceiverStoreID, m.destination.latest.Partition
	if record.GetState() == catalog.Incoming && record.StoreId != storeID {
		return true // The reports describe the store that a restart has replaced.
	}
	if isRestarting = storeID == m.move.Spec.Id; isRestarting {
		m.restartCopy()
	}
	return isRestarting
}
