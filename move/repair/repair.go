// Package repair brings one replica's copy of a store up to date from its peers, with the same
// transfer that a move uses.
//
// Only the missing ranges and the changed keys travel. The checkpoint is in the store, so an
// interrupted repair resumes. A Repair is a pure state machine, which transfer.Run drives. Its executor must also
// perform ApplyRepairRequest calls.
package repair

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	watchInterval = 100 * time.Millisecond
	// changesInterval keeps a long repair within reach of its peers' change indexes.
	changesInterval = 5 * time.Second
	// StallTimeout ends a repair that receives no bytes, so that its host can run another. It resumes later.
	StallTimeout = 30 * time.Second
	applyBackoff = 250 * time.Millisecond
)

// Config identifies the copy to repair.
type Config struct {
	// Address is the local node. StageFile and ApplyRepair requests go to it.
	Address clusterpb.PeerAddress
	StoreID uint64
	// MaxChunkBytes lowers the size limit of a chunk's file; 0 leaves it.
	MaxChunkBytes uint64
	// QueuedDuration is how long the repair has waited for others. It shortens the wait for a peer that is down.
	QueuedDuration time.Duration
}

// Local is the local replica's state at a Step.
type Local struct {
	// Peers are the other members of the group.
	Peers *clusterpb.GroupAddress
	// State is the copy's state; nil if the copy is damaged.
	State *clusterpb.StoreState
	// RequiredIndex is the index from which the replica's queue can continue, and ReplayIndex the one from which its log can.
	RequiredIndex, ReplayIndex uint64
	// IsDigestRefuted is as in storemachine.Machine.
	IsDigestRefuted bool
	// HasSuperseded is true while the host keeps the copy that this one replaces. AvailableBytes is then the disk
	// space that this one has and can get, and otherwise the space that a second copy can get.
	HasSuperseded  bool
	AvailableBytes uint64
}

// Repair repairs one copy.
type Repair struct {
	calls   *transfer.Calls
	config  Config
	peers   *transfer.Watcher
	session *transfer.Session

	applyCallID  uint64
	applyRetryAt time.Time
	// peerState is the newest peer state seen. Coverage only grows with the log index, so it
	// contains the coverage of every older state.
	peerState *clusterpb.StoreState
	// outdatedReport is nil unless the only exporter is an outdated copy. peerState is then that copy's.
	outdatedReport *clusterpb.StoreReport
	// finishState is the snapshot of the change batch that was applied last; nil if chunks followed.
	finishState              *clusterpb.StoreState
	finishExporter           clusterpb.PeerAddress
	startedAt, lastChangesAt time.Time
	// differingPeers had another digest than the copy, and export no more. hasMinorityDigest is true from when that shows
	// the copy to be wrong until it is superseded.
	differingPeers    []clusterpb.PeerAddress
	hasMinorityDigest bool
	// changesLostAt is since when no exporter has listed the changes that the copy lacks; zero if one may.
	changesLostAt time.Time
	// hasStartedTransfer ends the check for disk space, which would count the transfer's own staged files against it.
	hasStartedTransfer bool
	// WaitReason says why the latest Step did not use the peers' copies; it is empty if nothing prevented that.
	WaitReason string
	// IsFinished is true once the copy has adopted a peer's snapshot.
	IsFinished bool
}

// New returns a repair that has not started.
func New(calls *transfer.Calls, config Config) *Repair {
	peers := transfer.NewWatcher(calls, "", config.StoreID)
	peers.Interval = watchInterval
	return &Repair{
		calls: calls, config: config, peers: peers, startedAt: calls.Now, lastChangesAt: calls.Now,
		session: transfer.NewSession(calls, transfer.SessionConfig{
			ExporterStoreID: config.StoreID, ReceiverStoreID: config.StoreID,
			Priority: clusterpb.Priority_PRIORITY_REPAIR,
		}),
	}
}

// getPosition returns the checkpoint of a copy. One that is not under repair yet is exact at its
// applied index.
func getPosition(local Local) transfer.Position {
	checkpoint := local.State.GetRepair()
	if checkpoint == nil {
		checkpoint = &clusterpb.Checkpoint{ChangesThrough: local.State.GetAppliedIndex()}
	}
	return transfer.Position{
		Coverage:       local.State.GetCoverage(),
		ChangesThrough: checkpoint.ChangesThrough,
		ResultsEnd:     local.State.GetSummary().GetResults().GetEnd(),
		SnapshotBounds: storemachine.ListRequestBounds(local.State.GetCoverage(), checkpoint),
		MinIndex:       max(local.RequiredIndex, checkpoint.MaxExportIndex, checkpoint.ChangesThrough),
	}
}

// Step reacts to the results delivered since the previous Step. It returns true once the repair has
// finished or stalled.
func (r *Repair) Step(local Local) (isDone bool) {
	if r.IsFinished || min(r.calls.Now.Sub(r.startedAt),
		r.calls.Now.Sub(r.calls.GetLatestProgressTime())) > StallTimeout {
		return true
	}
	r.peers.Step(local.Peers.ListAddresses())
	position := getPosition(local)
	exporters := r.listExporters(local.RequiredIndex, position.MinIndex)
	position.MinIndex = max(position.MinIndex, r.peerState.GetAppliedIndex())
	var outdatedPeer *transfer.WatchedReplica
	outdatedPeer, r.WaitReason = r.selectOutdatedPeer(local.ReplayIndex)
	if r.useOutdatedPeer(outdatedPeer); outdatedPeer != nil {
		exporters, position.MinIndex = []clusterpb.PeerAddress{outdatedPeer.Address}, r.peerState.AppliedIndex
	}
	if r.isCovered(position) || r.isNearFloor(position) {
		position.WrittenBytesPerSecond = r.peers.GetNewestReport().GetWrittenBytesPerSecond()
	}
	r.session.LowPriorityExporter = r.selectSparedExporter(position)
	r.session.Step(position, exporters, []clusterpb.PeerAddress{r.config.Address})
	isApplying := r.calls.IsOutstanding(r.applyCallID)
	switch {
	case r.calls.Now.Before(r.applyRetryAt):
	case isApplying && len(r.session.Items) == 0:
	case !isApplying && r.canFinish(local):
		r.startApply(&clusterpb.ApplyRepairRequest{Kind: &clusterpb.ApplyRepairRequest_Finish{Finish: r.finishState}},
			func(err error) {
				r.IsFinished, r.finishState = err == nil, nil
				if errors.Is(err, storemachine.ErrDigestMismatch) {
					r.recordMismatch(local, r.finishExporter)
				}
			})
	case len(exporters) == 0 && len(r.differingPeers) > 0:
		r.WaitReason = "the only usable peer has another digest, and either copy can be the wrong one"
	case len(exporters) == 0:
	case r.stepReplacement(local, exporters):
	default:
		if !isApplying {
			r.applyStagedItems(local.State.GetSplitIndex())
		}
		r.startItems(position)
	}
	return false
}

// listExporters returns the peers that can export a snapshot at or past minIndex, the leader last.
// A report can be older than the exports of the same peer, so a peer that is applying its log
// qualifies from requiredIndex on.
func (r *Repair) listExporters(requiredIndex, minIndex uint64) []clusterpb.PeerAddress {
	var followers, leaders []clusterpb.PeerAddress
	for _, peer := range r.peers.Replicas {
		state := peer.GetState()
		if state == nil || state.AppliedIndex < max(requiredIndex, 1) || slices.Contains(r.differingPeers, peer.Address) {
			continue
		}
		if state.AppliedIndex < minIndex && (peer.Report.WaitingForFile || peer.Report.LeaderNodeId == 0) {
			continue
		}
		r.observePeerState(state)
		if peer.Report.LeaderNodeId == peer.NodeID {
			leaders = append(leaders, peer.Address)
		} else {
			followers = append(followers, peer.Address)
		}
	}
	return append(followers, leaders...)
}

// selectSparedExporter returns the leader once only changes are left, and otherwise the zero address. One peer at a time
// exports those, with many scattered reads, and the leader serves the clients.
func (r *Repair) selectSparedExporter(position transfer.Position) clusterpb.PeerAddress {
	for _, peer := range r.peers.Replicas {
		if peer.IsLive && peer.Report.LeaderNodeId == peer.NodeID && r.isCovered(position) {
			return peer.Address
		}
	}
	return clusterpb.PeerAddress{}
}

func (r *Repair) observePeerState(state *clusterpb.StoreState) {
	if state.GetAppliedIndex() > r.peerState.GetAppliedIndex() {
		r.peerState = state
	}
}

func (r *Repair) canFinish(local Local) bool {
	checkpoint, peer := local.State.GetRepair(), r.finishState
	return peer != nil && checkpoint != nil && storemachine.IsComparable(checkpoint) &&
		checkpoint.ChangesThrough == peer.AppliedIndex &&
		keyrange.Contains(local.State.Coverage, peer.Coverage...)
}

func (r *Repair) startApply(request *clusterpb.ApplyRepairRequest, handle func(error)) {
	r.applyCallID = transfer.StartCall(r.calls, r.config.Address, request, 0, func(_ proto.Message, err error) {
		if err != nil {
			r.applyRetryAt = r.calls.Now.Add(applyBackoff)
		}
		handle(err)
	})
}

// applyStagedItems applies every staged chunk in one step, or else the next change batch. splitIndex is the copy's.
func (r *Repair) applyStagedItems(splitIndex uint64) {
	var items []*transfer.Item
	combined := &clusterpb.Transfer{}
	for _, item := range r.session.Items {
		switch {
		case item.Phase != transfer.Staging || len(r.session.ListDownloaders(item)) > 0:
		case !item.IsHeldBy(r.config.Address):
			r.session.Abandon(item)
		case item.IsChunk() && combined.Changes == nil:
			items, combined.Chunks = append(items, item), append(combined.Chunks, item.Transfer.Chunks...)
		case len(items) == 0 && item == r.session.GetNextChanges():
			items, combined.Changes = append(items, item), item.Transfer.Changes
		}
	}
	if len(items) == 0 {
		return
	}
	request := &clusterpb.ApplyRepairRequest{Kind: &clusterpb.ApplyRepairRequest_Transfer{Transfer: combined}}
	for _, item := range items {
		item.Phase = transfer.Applying
		r.observePeerState(item.ExporterState)
		if item.ExporterState.GetSplitIndex() > splitIndex {
			request.SplitState, splitIndex = item.ExporterState, item.ExporterState.SplitIndex
		}
	}
	r.startApply(request,
		func(err error) {
			r.finishState = nil
			for _, item := range items {
				item.Phase = transfer.Done
				if err == nil && !item.IsChunk() {
					r.finishState, r.finishExporter = item.ExporterState, item.GetExporter()
				}
			}
		})
}

func (r *Repair) isCovered(position transfer.Position) bool {
	return keyrange.Contains(position.Coverage, r.peerState.GetCoverage()...)
}

// isNearFloor reports whether a backlog has left the checkpoint in the older half of the peers' change index.
// Changes then replace chunks, as in a catch-up: below the floor, the repair would start over.
func (r *Repair) isNearFloor(position transfer.Position) bool {
	return r.session.HasChangeBacklog() &&
		position.ChangesThrough < (r.peerState.GetChangeIndexFloor()+r.peerState.GetAppliedIndex())/2
}

// startItems requests the missing ranges, and the changes when they are due or nothing else is left.
func (r *Repair) startItems(position transfer.Position) {
	isDue := r.isCovered(position) || r.calls.Now.Sub(r.lastChangesAt) >= changesInterval
	if r.session.HasChangeBacklog() || isDue && len(r.session.ListChanges()) == 0 {
		if r.session.StartChanges(0, clusterpb.Priority_PRIORITY_REPAIR) != nil {
			r.lastChangesAt = r.calls.Now
		}
	}
	for !r.isNearFloor(position) && r.session.StartChunk(r.peerState.Coverage, r.config.MaxChunkBytes) != nil {
	}
}
