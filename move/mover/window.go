package mover

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// A staged item whose holders lack earlier files for this long is exported again, for the other replicas.
	stagedItemTimeout = 30 * time.Second
	// A repair ends on a snapshot with no more coverage than its own, so chunks pause for a repair
	// that is nearly done, for at most repairPause in each repairPausePeriod.
	repairPause       = 5 * time.Second
	repairPausePeriod = 20 * time.Second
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

// window stages exported files at a destination group, and proposes each once a majority holds it and all earlier
// ones. It does not know where the files come from: its owner, a Mover or a Restorer, names the exporters.
type window struct {
	calls  *transfer.Calls
	config Config
	move   *clusterpb.OutgoingMove
	// hasUploadedChunks is true if a destination replica computes each chunk's summary when it receives the upload.
	hasUploadedChunks bool

	destination destination
	// session is nil until the destination has begun the move.
	session *transfer.Session
	copy    copyState
	cutover cutoverState

	// abortReason, once set, makes the owner end the move.
	abortReason string
	// waitReason says why the latest Step started no work; it is empty if nothing prevented it.
	waitReason string
}

func newWindow(calls *transfer.Calls, config Config, move *clusterpb.OutgoingMove) window {
	return window{calls: calls, config: config, move: move, destination: newDestination(calls, move.Spec)}
}

// startSession begins to fill the destination's store storeID, whose latest command is at lastIndex.
func (w *window) startSession(storeID, lastIndex uint64) {
	w.endSession()
	w.destination.resumeIndex = lastIndex
	w.session = transfer.NewSession(w.calls, transfer.SessionConfig{
		ExporterStoreID: w.move.StoreId, ReceiverStoreID: storeID, Priority: clusterpb.Priority_PRIORITY_MOVE,
		InlineChunkCount: w.config.LogChunkCount, IsDirect: w.config.IsDirect, ExportersCheckChunks: w.hasUploadedChunks,
	})
	w.session.OnExport = w.chargeRateLimit
}

// endFinishedItems ends the items that are applied or unusable. It returns false until the checkpoint is known.
func (w *window) endFinishedItems() bool {
	if w.destination.state.GetAppliedIndex() < w.destination.resumeIndex {
		w.waitReason = "waiting for a destination replica to apply earlier commands"
		return false
	}
	if w.copy.incompleteUntil == nil {
		w.copy.incompleteUntil, w.copy.proposedAt = map[uint64]uint64{}, map[*transfer.Item]time.Time{}
		w.copy.exclusions = map[clusterpb.PeerAddress]exclusion{}
	}
	for _, item := range w.session.Items {
		switch item.Phase {
		case transfer.Staging:
			w.abandonIfUnusable(item)
		case transfer.Applying:
			w.finishIfApplied(item)
		}
	}
	return true
}

// stepSession follows endFinishedItems. It gives the session the checkpoint, and proposes the items that are staged.
func (w *window) stepSession(
	exporters []clusterpb.PeerAddress, lowPriorityExporter clusterpb.PeerAddress, writtenBytesPerSecond uint64,
) {
	state := w.destination.state
	position := transfer.Position{
		ResultsEnd: state.Summary.GetResults().GetEnd(),
		Coverage:   state.Coverage, ChangesThrough: state.Move.GetChangesThrough(),
		SnapshotBounds:        storemachine.ListRequestBounds(state.Coverage, state.Move),
		WrittenBytesPerSecond: writtenBytesPerSecond,
	}
	w.session.Forwarders, w.session.LowPriorityExporter = w.destination.listForwarders(), lowPriorityExporter
	if leader := w.destination.getLeader(); leader != nil {
		w.session.ReceivingLeader = leader.Address
	}
	w.stepRateLimit()
	w.session.Step(position, exporters, w.listReceivers())
	w.proposeStagedItems()
}

// fillWindow starts chunks, unless a repair or a measurement of the rate needs a pause. storedBytes is as in startChunks.
func (w *window) fillWindow(storedBytes uint64, getCopiedAndTotalBytes func() (copiedBytes, totalBytes uint64)) {
	if w.waitReason = w.pauseForRepair(); w.waitReason == "" {
		if !w.copy.windowBlock.isDraining() {
			w.startChunks(storedBytes)
		}
		w.excludeWindowBlockers(getCopiedAndTotalBytes())
	}
}

// countUncommittedChunks returns the number of chunks in flight whose Ingest command is not known to be committed.
func (w *window) countUncommittedChunks() (chunkCount int) {
	for _, item := range w.session.Items {
		isCommitted := item.Phase == transfer.Applying && item.Index != 0
		if item.IsChunk() && item.Phase != transfer.Done && !isCommitted {
			chunkCount++
		}
	}
	return chunkCount
}

// listReceivers returns the destination replicas that are sent new files.
func (w *window) listReceivers() []clusterpb.PeerAddress {
	var addresses []clusterpb.PeerAddress
	for _, replica := range w.destination.watcher.Replicas {
		excluded := w.copy.exclusions[replica.Address]
		if w.destination.hasApplied(replica, excluded.index) && !replica.Report.DiskLow && !w.calls.Now.Before(excluded.endsAt) &&
			w.destination.getLagBytes(replica) <= w.copy.lagLimit.getLogicalBytes() {
			addresses = append(addresses, replica.Address)
		}
	}
	return addresses
}

// hasEveryProposedFile reports whether replica holds every proposed file, staged or applied.
func (w *window) hasEveryProposedFile(replica *transfer.WatchedReplica) bool {
	if !w.destination.hasApplied(replica, max(w.destination.resumeIndex, w.copy.incompleteUntil[replica.NodeID])) {
		return false
	}
	return !slices.ContainsFunc(w.session.Items, func(item *transfer.Item) bool {
		return item.Phase == transfer.Applying && !item.IsHeldBy(replica.Address) &&
			!w.destination.hasApplied(replica, item.Index)
	})
}

func (w *window) abandonIfUnusable(item *transfer.Item) {
	if len(w.session.ListDownloaders(item)) > 0 {
		return
	}
	isHeld := w.destination.hasMajority(func(replica *transfer.WatchedReplica) bool {
		return item.IsHeldBy(replica.Address)
	})
	if !isHeld || w.calls.Now.Sub(item.ExportedAt) > stagedItemTimeout && w.destination.proposer.isIdle() &&
		!w.isProposable(item) {
		w.session.Abandon(item)
	}
}

// isProposable reports whether one majority of replicas each hold the items and all earlier files.
func (w *window) isProposable(items ...*transfer.Item) bool {
	return w.destination.hasMajority(func(replica *transfer.WatchedReplica) bool {
		return w.hasEveryProposedFile(replica) &&
			!slices.ContainsFunc(items, func(item *transfer.Item) bool { return !item.IsHeldBy(replica.Address) })
	})
}

// proposeStagedItems proposes the next change batch alone, or else every chunk that is ready.
func (w *window) proposeStagedItems() {
	if !w.destination.proposer.isIdle() {
		return
	}
	ingest := &clusterpb.Ingest{
		MoveId: w.move.Spec.Id, Partition: w.move.Spec.Partition, StoreId: w.session.GetConfig().ReceiverStoreID,
		Transfer: &clusterpb.Transfer{},
	}
	var items []*transfer.Item
	if item := w.session.GetNextChanges(); item != nil && item.Phase == transfer.Staging &&
		w.isProposable(item) && !w.isAheadOfRateLimit(item) {
		items, ingest.Transfer = append(items, item), item.Transfer
		item.Transfer.Changes.MoveId = w.move.Spec.Id
		ingest.PrepareAttempt, ingest.MinBytesPerSecond =
			w.cutover.getAttemptPreparedBy(item.Transfer.Changes), item.MinBytesPerSecond
	} else {
		for _, item := range w.session.Items {
			if proto.Size(ingest) >= maxIngestBytes {
				break
			}
			if item.IsChunk() && item.Phase == transfer.Staging &&
				w.isProposable(append(slices.Clone(items), item)...) {
				items, ingest.Transfer.Chunks =
					append(items, item), append(ingest.Transfer.Chunks, item.Transfer.Chunks...)
			}
		}
	}
	if len(items) == 0 {
		return
	}
	isSent := w.proposeAtDestination(&clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}},
		func(response *clusterpb.ProposeResponse, err error) {
			for _, item := range items {
				if item.Index = response.GetIndex(); err != nil {
					item.Phase = transfer.Staging
					delete(w.copy.proposedAt, item)
				}
			}
			if err == nil {
				w.cutover.recordPrepare(ingest, response.Index)
				w.copy.lagLimit.recordChunks(ingest.Transfer.Chunks)
			}
		})
	if isSent {
		for _, item := range items {
			item.Phase, w.copy.proposedAt[item] = transfer.Applying, w.calls.Now
		}
	}
}

// finishIfApplied ends a committed item once a majority has applied it and no replica is still staging it.
func (w *window) finishIfApplied(item *transfer.Item) {
	if item.Index == 0 {
		return
	}
	if downloaders := w.session.ListDownloaders(item); len(downloaders) > 0 {
		proposedAt := w.copy.proposedAt[item]
		lateness, majorityDuration := w.calls.Now.Sub(proposedAt), proposedAt.Sub(item.ExportedAt)
		for _, address := range downloaders {
			if w.copy.stragglers.isStraggler(lateness, majorityDuration, w.session.GetReceiverSlowness(address)) {
				w.excludeReceiver(address)
			}
		}
		return
	}
	if !w.destination.hasMajority(func(replica *transfer.WatchedReplica) bool {
		return w.destination.hasApplied(replica, item.Index)
	}) {
		return
	}
	for _, replica := range w.destination.watcher.Replicas {
		if !item.IsHeldBy(replica.Address) {
			w.copy.incompleteUntil[replica.NodeID] = max(w.copy.incompleteUntil[replica.NodeID], item.Index)
		}
	}
	item.Phase = transfer.Done
	delete(w.copy.proposedAt, item)
	if !item.IsChunk() {
		w.cutover.recordChanges(item, w.calls.Now)
		w.copy.catchUp.sentBytes += float64(item.GetLogicalBytes())
	}
}

// findCopyWaitReason returns why no new item may start, or "".
func (w *window) findCopyWaitReason() string {
	if replica := w.findBlockingLowDisk(); replica != nil {
		return fmt.Sprintf("node %d: disk space", replica.NodeID)
	}
	if !w.hasReceivingMajority() {
		return fmt.Sprintf("waiting for a current majority of group %d", w.move.Spec.Destination.Id)
	}
	return ""
}

func (w *window) hasReceivingMajority() bool {
	receivers := w.listReceivers()
	return w.destination.hasMajority(func(replica *transfer.WatchedReplica) bool {
		return slices.Contains(receivers, replica.Address)
	})
}

// findBlockingLowDisk returns a replica with a low disk if the others are no majority, or if it would fetch their files.
// Otherwise such a replica is left behind, like one that is down.
func (w *window) findBlockingLowDisk() *transfer.WatchedReplica {
	for _, replica := range w.destination.listLiveMembers() {
		if replica.Report.DiskLow && (!replica.Report.KeepsDiskMargin || !w.hasReceivingMajority()) {
			return replica
		}
	}
	return nil
}

// pauseForRepair returns a reason if chunks should pause so that a replica's repair can end.
func (w *window) pauseForRepair() string {
	for _, replica := range w.destination.listLiveMembers() {
		if replica.Report.State != nil || replica.Report.CopiedBytes == 0 ||
			w.destination.getLagBytes(replica) > w.copy.lagLimit.getLogicalBytes() {
			continue
		}
		if w.calls.Now.Sub(w.copy.repairPauseStartAt) > repairPausePeriod {
			w.copy.repairPauseStartAt = w.calls.Now
		}
		if w.calls.Now.Sub(w.copy.repairPauseStartAt) < repairPause {
			return fmt.Sprintf("node %d: repair", replica.NodeID)
		}
	}
	return ""
}

func (w *window) abortMove(format string, arguments ...any) {
	if w.abortReason == "" {
		w.abortReason = fmt.Sprintf(format, arguments...)
	}
}

// proposeAtDestination aborts the move if the destination's catalog rejects command.
func (w *window) proposeAtDestination(command *clusterpb.Command, handle proposalHandler) bool {
	return w.destination.proposeCommand(command, func(response *clusterpb.ProposeResponse, err error) {
		if isRejection(err) {
			w.abortMove("%s", err)
		}
		handle(response, err)
	})
}

// endSession abandons the window and any cutover attempt, which concern only the session's store.
func (w *window) endSession() {
	if w.session != nil {
		w.session.AbandonAll()
		w.session, w.copy, w.cutover = nil, copyState{}, cutoverState{}
	}
}
