package mover

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/catalog"
	"github.com/porchester-graph/bulkmover/internal/partition"
	"github.com/porchester-graph/bulkmover/internal/transfer"
)

const (
	// lostFileTimeout is how long every replica may be unable to apply before the move aborts.
	lostFileTimeout = time.Minute
	// restartDelay is how long a restart of the copy waits for a source replica that is down, whose change
	// index may make it unnecessary.
	restartDelay = time.Minute
)

// recoverLostChanges returns true if no reachable source replica can list the changes that the destination
// lacks. If a change index has reached its limit it aborts the move, since another copy would end the same
// way. Otherwise repairs have emptied the change indexes, and it restarts the copy.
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
	switch source := m.sources.GetNewestReport(); {
	case slices.ContainsFunc(m.sources.Replicas, hasFullChangeIndex):
		m.abortMove("the source's change index no longer reaches back to index %d: the move was paused too long, or writes are faster than it",
			m.destination.state.Move.GetChangesThrough())
	case slices.ContainsFunc(m.sources.Replicas, isDown) && m.calls.Now.Sub(m.copy.changesLostAt) < restartDelay:
		m.waitReason = "waiting for a source replica that has the older changes"
	case m.abortIfTooLarge(getRequiredBytes(source)):
	case source.Partition.GetState() == catalog.Serving && source.Partition.OutgoingMoveId == m.move.Spec.Id:
		m.proposeBeginIncoming(&clusterpb.BeginIncoming{
			StartIndex: source.State.AppliedIndex, ReservedBytes: getRequiredBytes(source),
			ReplacesStoreId: m.session.GetConfig().ReceiverStoreID, UnfrozenIndex: source.CatalogIndex,
		})
	}
	return true
}

// hasFullChangeIndex relies on a trim leaving three quarters of the limit, and a repair nothing.
func hasFullChangeIndex(replica *transfer.WatchedReplica) bool {
	state := replica.GetState()
	return state.GetChangeIndexAddedBytes()-state.GetChangeIndexTrimmedBytes() > partition.RetainedChangeIndexBytes/2
}

// isStoreReplaced reports whether a restart, by any mover, has replaced the store that the session fills.
func (m *Mover) isStoreReplaced() bool {
	latest := m.destination.latest
	return m.session != nil && latest.CatalogIndex >= m.destination.resumeIndex && latest.Partition.GetState() == catalog.Incoming &&
		latest.Partition.StoreId != m.session.GetConfig().ReceiverStoreID
}

// detectLostFile aborts the move if the destination has given it up, or if no replica can apply it.
func (m *Mover) detectLostFile() {
	if incoming := m.destination.latest.Partition.GetIncoming(); incoming.GetId() == m.move.Spec.Id && incoming.Failure != "" {
		m.abortMove("the destination gave the move up: %s", incoming.Failure)
	}
	// A replica that is down is not waited for: one that was wiped cannot rejoin while the others lag.
	canApply := func(replica *transfer.WatchedReplica) bool {
		return replica.GetState() != nil && !replica.Report.WaitingForFile
	}
	switch {
	case slices.ContainsFunc(m.destination.watcher.Replicas, canApply),
		!m.destination.hasMajority(func(replica *transfer.WatchedReplica) bool { return replica.IsLive }):
		m.copy.allBlockedSince = time.Time{}
	case m.copy.allBlockedSince.IsZero():
		m.copy.allBlockedSince = m.calls.Now
	case m.calls.Now.Sub(m.copy.allBlockedSince) > lostFileTimeout:
		m.abortMove("no replica of group %d has been able to apply the move for %s: a staged file is lost", m.move.Spec.Destination.Id, lostFileTimeout)
	}
}
