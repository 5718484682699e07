package mover

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// Without a backlog, change batches are rare while chunks remain, so that hot keys coalesce and
	// the incoming store flushes few small tables.
	copyChangesInterval = 2 * time.Second
	holdChangesInterval = 200 * time.Millisecond
	// overlapChangesInterval is the least time between the starts of batches that overlap.
	overlapChangesInterval = 40 * time.Millisecond
	// A staged item whose holders lack earlier files for this long is exported again, for the other replicas.
	stagedItemTimeout = 30 * time.Second
	// A repair ends on a snapshot with no more coverage than its own, so chunks pause for a repair
	// that is nearly done, for at most repairPause in each repairPausePeriod.
	repairPause       = 5 * time.Second
	repairPausePeriod = 20 * time.Second
	// maxUncommittedChunks bounds what the next mover exports again. The rest of the session's window is for committed
	// chunks that a replica is still downloading or applying.
	maxUncommittedChunks = 8
	// A command of this size takes no more chunks. One inline record can add MaxValueBytes.
	maxIngestBytes = 8 << 20
)

// copyState is the bookkeeping of the window.
type copyState struct {
	// incompleteUntil maps a node to the index of the newest command whose file it did not stage.
	// Until it applies that index it does not count towards the majority for later files.
	incompleteUntil map[uint64]uint64
	// exclusions holds the stragglers, by address.
	exclusions  map[clusterpb.PeerAddress]exclusion
	stragglers  stragglerPolicy
	windowBlock windowBlock
	lagLimit    lagLimit
	catchUp     catchUpProgress
	// isPaused is true once a pause has ended the items in flight.
	isPaused bool
	// proposedAt holds the items in the Applying phase.
	proposedAt map[*transfer.Item]time.Time

	lastChangesAt      time.Time
	rateLimit          rateLimit
	changeEstimate     changeEstimate
	repairPauseStartAt time.Time
	// allBlockedSince is zero unless a majority is live and every replica is blocked.
	allBlockedSince time.Time
	// changesLostAt is zero unless every exporter lacks the changes after the checkpoint.
	changesLostAt time.Time
	// checkpointAheadAt is zero unless the checkpoint of a kept copy is past the source's last command.
	checkpointAheadAt time.Time
}

// stepCopy keeps the window full, and starts the cutover once the destination has caught up.
func (m *Mover) stepCopy() {
	if !m.stepWindow() {
		return
	}
	state := m.destination.state
	hasChunksLeft := !keyrange.IsFull(state.Coverage)
	if !hasChunksLeft && storemachine.IsComparable(state.Move) &&
		!state.Summary.HasSameContent(state.Move.ExporterSummary) {
		m.recoverFromMismatch(state.Move.ExporterSummary, state.Summary)
		return
	}
	m.refreshChangeEstimate()
	if m.move.Spec.Options.GetPaused() {
		m.stepPaused()
		return
	}
	if m.copy.isPaused = false; m.recoverLostChanges() || m.replaceKeptCopyIfAhead() {
		return
	}
	if m.waitReason = m.findCopyWaitReason(); m.waitReason != "" {
		return
	}
	if !hasChunksLeft {
		lag := getIncrease(state.Move.GetChangesThrough(), m.sources.GetNewestReport().GetState().GetAppliedIndex())
		m.copy.stragglers.recordLag(m.calls.Now, m.session.HasChangeBacklog(), lag)
		m.copy.catchUp.recordState(m.calls.Now, m.session.HasChangeBacklog(), m.sources.GetNewestReport().GetWrittenBytesPerSecond())
		m.stepCatchUp()
		return
	}
	m.startChanges(copyChangesInterval)
	if m.waitReason = m.pauseForRepair(); m.waitReason == "" {
		if !m.copy.windowBlock.isDraining() {
			m.startChunks()
		}
		m.excludeWindowBlockers()
	}
}

// stepWindow advances the items in flight. It returns false until the checkpoint is known.
func (m *Mover) stepWindow() bool {
	m.detectLostFile()
	state := m.destination.state
	if state.GetAppliedIndex() < m.destination.resumeIndex {
		m.waitReason = "waiting for a destination replica to apply earlier commands"
		return false
	}
	if m.copy.incompleteUntil == nil {
		m.copy.incompleteUntil, m.copy.proposedAt = map[uint64]uint64{}, map[*transfer.Item]time.Time{}
		m.copy.exclusions = map[clusterpb.PeerAddress]exclusion{}
	}
	for _, item := range m.session.Items {
		switch item.Phase {
		case transfer.Staging:
			m.abandonIfUnusable(item)
		case transfer.Applying:
			m.finishIfApplied(item)
		}
	}
	position := transfer.Position{
		ResultsEnd: state.Summary.GetResults().GetEnd(),
		Coverage:   state.Coverage, ChangesThrough: state.Move.GetChangesThrough(),
		SnapshotBounds: storemachine.ListRequestBounds(state.Coverage, state.Move),
	}
	hasChunksLeft := !keyrange.IsFull(state.Coverage)
	if !hasChunksLeft || m.isBacklogOverThreshold() {
		position.WrittenBytesPerSecond = m.sources.GetNewestReport().GetWrittenBytesPerSecond()
	}
	m.session.Forwarders, m.session.LowPriorityExporter = m.destination.listForwarders(), m.config.Address
	m.stepRateLimit()
	m.session.Step(position, m.listExporters(hasChunksLeft), m.listReceivers())
	m.proposeStagedItems()
	return true
}

// countUncommittedChunks returns the number of chunks in flight whose Ingest command is not known to be committed.
func (m *Mover) countUncommittedChunks() (chunkCount int) {
	for _, item := range m.session.Items {
		isCommitted := item.Phase == transfer.Applying && item.Index != 0
		if item.IsChunk() && item.Phase != transfer.Done && !isCommitted {
			chunkCount++
		}
	}
	return chunkCount
}

// listReceivers returns the destination replicas that are sent new files.
func (m *Mover) listReceivers() []clusterpb.PeerAddress {
	var addresses []clusterpb.PeerAddress
	for _, replica := range m.destination.watcher.Replicas {
		excluded := m.copy.exclusions[replica.Address]
		if m.destination.hasApplied(replica, excluded.index) && !replica.Report.DiskLow && !m.calls.Now.Before(excluded.endsAt) &&
			m.destination.getLagBytes(replica) <= m.copy.lagLimit.getLogicalBytes() {
			addresses = append(addresses, replica.Address)
		}
	}
	return addresses
}

// hasEveryProposedFile reports whether replica holds every proposed file, staged or applied.
func (m *Mover) hasEveryProposedFile(replica *transfer.WatchedReplica) bool {
	if !m.destination.hasApplied(replica, max(m.destination.resumeIndex, m.copy.incompleteUntil[replica.NodeID])) {
		return false
	}
	return !slices.ContainsFunc(m.session.Items, func(item *transfer.Item) bool {
		return item.Phase == transfer.Applying && !item.IsHeldBy(replica.Address) &&
			!m.destination.hasApplied(replica, item.Index)
	})
}

func (m *Mover) abandonIfUnusable(item *transfer.Item) {
	if len(m.session.ListDownloaders(item)) > 0 {
		return
	}
	isHeld := m.destination.hasMajority(func(replica *transfer.WatchedReplica) bool {
		return item.IsHeldBy(replica.Address)
	})
	if !isHeld || m.calls.Now.Sub(item.ExportedAt) > stagedItemTimeout && m.destination.proposer.isIdle() &&
		!m.isProposable(item) {
		m.session.Abandon(item)
	}
}

// isProposable reports whether one majority of replicas each hold the items and all earlier files.
func (m *Mover) isProposable(items ...*transfer.Item) bool {
	return m.destination.hasMajority(func(replica *transfer.WatchedReplica) bool {
		return m.hasEveryProposedFile(replica) &&
			!slices.ContainsFunc(items, func(item *transfer.Item) bool { return !item.IsHeldBy(replica.Address) })
	})
}

// proposeStagedItems proposes the next change batch alone, or else every chunk that is ready.
func (m *Mover) proposeStagedItems() {
	if !m.destination.proposer.isIdle() {
		return
	}
	ingest := &clusterpb.Ingest{
		MoveId: m.move.Spec.Id, Partition: m.move.Spec.Partition, StoreId: m.session.GetConfig().ReceiverStoreID,
		Transfer: &clusterpb.Transfer{},
	}
	var items []*transfer.Item
	if item := m.session.GetNextChanges(); item != nil && item.Phase == transfer.Staging &&
		m.isProposable(item) && !m.isAheadOfRateLimit(item) {
		items, ingest.Transfer = append(items, item), item.Transfer
		item.Transfer.Changes.MoveId = m.move.Spec.Id
		ingest.PrepareAttempt, ingest.MinBytesPerSecond =
			m.cutover.getAttemptPreparedBy(item.Transfer.Changes), item.MinBytesPerSecond
	} else {
		for _, item := range m.session.Items {
			if proto.Size(ingest) >= maxIngestBytes {
				break
			}
			if item.IsChunk() && item.Phase == transfer.Staging &&
				m.isProposable(append(slices.Clone(items), item)...) {
				items, ingest.Transfer.Chunks =
					append(items, item), append(ingest.Transfer.Chunks, item.Transfer.Chunks...)
			}
		}
	}
	if len(items) == 0 {
		return
	}
	isSent := m.proposeAtDestination(&clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}},
		func(response *clusterpb.ProposeResponse, err error) {
			for _, item := range items {
				if item.Index = response.GetIndex(); err != nil {
					item.Phase = transfer.Staging
					delete(m.copy.proposedAt, item)
				}
			}
			if err == nil {
				m.cutover.recordPrepare(ingest, response.Index)
				m.copy.lagLimit.recordChunks(ingest.Transfer.Chunks)
			}
		})
	if isSent {
		for _, item := range items {
			item.Phase, m.copy.proposedAt[item] = transfer.Applying, m.calls.Now
		}
	}
}

// finishIfApplied ends a committed item once a majority has applied it and no replica is still staging it.
func (m *Mover) finishIfApplied(item *transfer.Item) {
	if item.Index == 0 {
		return
	}
	if downloaders := m.session.ListDownloaders(item); len(downloaders) > 0 {
		proposedAt := m.copy.proposedAt[item]
		lateness, majorityDuration := m.calls.Now.Sub(proposedAt), proposedAt.Sub(item.ExportedAt)
		for _, address := range downloaders {
			if m.copy.stragglers.isStraggler(lateness, majorityDuration, m.session.GetReceiverSlowness(address)) {
				m.excludeReceiver(address)
			}
		}
		return
	}
	if !m.destination.hasMajority(func(replica *transfer.WatchedReplica) bool {
		return m.destination.hasApplied(replica, item.Index)
	}) {
		return
	}
	for _, replica := range m.destination.watcher.Replicas {
		if !item.IsHeldBy(replica.Address) {
			m.copy.incompleteUntil[replica.NodeID] = max(m.copy.incompleteUntil[replica.NodeID], item.Index)
		}
	}
	item.Phase = transfer.Done
	delete(m.copy.proposedAt, item)
	if !item.IsChunk() {
		m.cutover.recordChanges(item, m.calls.Now)
		m.copy.catchUp.sentBytes += float64(item.GetLogicalBytes())
	}
}

// findCopyWaitReason returns why no new item may start, or "".
func (m *Mover) findCopyWaitReason() string {
	if replica := m.findBlockingLowDisk(); replica != nil {
		return fmt.Sprintf("node %d: disk space", replica.NodeID)
	}
	if !m.hasReceivingMajority() {
		return fmt.Sprintf("waiting for a current majority of group %d", m.move.Spec.Destination.Id)
	}
	return ""
}

func (m *Mover) hasReceivingMajority() bool {
	receivers := m.listReceivers()
	return m.destination.hasMajority(func(replica *transfer.WatchedReplica) bool {
		return slices.Contains(receivers, replica.Address)
	})
}

// findBlockingLowDisk returns a replica with a low disk if the others are no majority, or if it would fetch their files.
// Otherwise such a replica is left behind, like one that is down.
func (m *Mover) findBlockingLowDisk() *transfer.WatchedReplica {
	for _, replica := range m.destination.listLiveMembers() {
		if replica.Report.DiskLow && (!replica.Report.KeepsDiskMargin || !m.hasReceivingMajority()) {
			return replica
		}
	}
	return nil
}

// pauseForRepair returns a reason if chunks should pause so that a replica's repair can end.
func (m *Mover) pauseForRepair() string {
	for _, replica := range m.destination.listLiveMembers() {
		if replica.Report.State != nil || replica.Report.CopiedBytes == 0 ||
			m.destination.getLagBytes(replica) > m.copy.lagLimit.getLogicalBytes() {
			continue
		}
		if m.calls.Now.Sub(m.copy.repairPauseStartAt) > repairPausePeriod {
			m.copy.repairPauseStartAt = m.calls.Now
		}
		if m.calls.Now.Sub(m.copy.repairPauseStartAt) < repairPause {
			return fmt.Sprintf("node %d: repair", replica.NodeID)
		}
	}
	return ""
}

// startChanges starts a batch at once if there is a backlog, and otherwise interval after the previous
// one. Inline batches do not overlap: they have no staging to hide, and the final batch would queue
// behind their proposals.
func (m *Mover) startChanges(interval time.Duration) {
	if m.hasInlineDebt() {
		return
	}
	if batches := m.session.ListChanges(); !m.session.HasChangeBacklog() {
		if len(batches) > 0 {
			interval = max(interval, overlapChangesInterval)
		}
		isStaged := func(item *transfer.Item) bool { return len(item.Transfer.ListStagedFiles()) > 0 }
		if m.calls.Now.Sub(m.copy.lastChangesAt) < interval ||
			len(batches) > 0 && !slices.ContainsFunc(batches, isStaged) {
			return
		}
	}
	var minIndex uint64
	if !m.session.HasChangeBacklog() && keyrange.IsFull(m.destination.state.Coverage) {
		// An exporter that applies late then has a slow batch, instead of delaying only the final one.
		minIndex = m.sources.GetNewestReport().GetState().GetAppliedIndex()
	}
	if m.session.StartChanges(minIndex, clusterpb.Priority_PRIORITY_MOVE_CHANGES) != nil {
		m.copy.lastChangesAt = m.calls.Now
	}
}
