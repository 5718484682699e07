// Package mover is the move protocol.
//
// A Mover runs on the source group's leader, and carries commands, never data. It keeps no durable
// state: the source's catalog holds the decision, the destination's store holds the checkpoint, and
// each group checks every command against its own state. A new leader's Mover therefore resumes the
// move, and a stale one is harmless. A Resolver runs on the destination's leader and learns the
// decision when the Mover cannot deliver it. Both are pure state machines; move.Replica runs them.
package mover

import (
	"fmt"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	sourceWatchInterval = 100 * time.Millisecond
	idleWatchInterval   = 250 * time.Millisecond
	// For up to activationWatchTime after a cutover, the destination is watched without an interval.
	activationWatchTime = time.Second
	// A copy that only waits for the end of its retention can do so for days, beside hundreds of others.
	keptStepInterval, keptWatchInterval = time.Second, 5 * time.Second
)

// Config is the same for every move of a node.
type Config struct {
	// Address is that of the node that runs the mover.
	Address clusterpb.PeerAddress
	// FreezeTimeout is how long a cutover attempt may refuse writes before it is aborted, unless
	// selectFreezeTimeout extends it.
	FreezeTimeout time.Duration
	// MaxChunkBytes lowers the size limit of a chunk's file; 0 leaves it.
	MaxChunkBytes uint64
	// LogChunkCount, unless it is 0, sends the data through the destination's Raft log, with this many
	// chunks of 1 MiB in flight. It gains a baseline to measure staged files against. It is off
	// because the destination writes each byte several times, and its other partitions' writes queue
	// behind the chunks. Turn it on only for that comparison. See journal/transfer.md.
	LogChunkCount int
	// IsDirect makes all source replicas export, and send each chunk to every destination replica. It uses more
	// links, which gains rate where one pair of machines is slower than half of the move. It is off because the
	// source's leader, which serves the hot partition, then does a third of the work. See journal/bulk-transport.md.
	IsDirect bool
	// CanRebuildGroups must be set if a destination can lose its catalog, and then run again under its ID. After a later
	// operation on the partition, the mover then releases the source's copy only if catalog.AccountsForAllKeys holds. The
	// host must propose ReleaseSource in the other cases, once every key is served or dropped.
	CanRebuildGroups bool
}

// Mover drives one outgoing move until its record is finished.
type Mover struct {
	// IsWarm reports whether the cache of a destination node is ready for the cutover. If it is nil, all are.
	IsWarm func(nodeID uint64) bool

	window

	// sourceGroup and window.move are the local catalog's content at the latest Step.
	sourceGroup *clusterpb.GroupAddress

	sources        *transfer.Watcher
	sourceProposer proposer
	leaderRequests leaderRequests
	sourceHandover sourceHandover
	decisionRelay  decisionRelay
	meter          meter

	// isKeptCopyGone makes a reverse move begin as an ordinary one.
	isKeptCopyGone bool
}

// New returns a mover for move.
func New(calls *transfer.Calls, config Config, move *clusterpb.OutgoingMove) *Mover {
	m := &Mover{
		window:         newWindow(calls, config, move),
		sources:        transfer.NewWatcher(calls, move.Spec.Partition, move.StoreId),
		sourceProposer: proposer{calls: calls},
	}
	m.sources.Interval = sourceWatchInterval
	return m
}

// Step reacts to the results delivered since the previous Step, to the time, and to the local
// catalog's record of the move and of the group. It returns true when nothing is left to do.
func (m *Mover) Step(move *clusterpb.OutgoingMove, sourceGroup *clusterpb.GroupAddress) (isDone bool) {
	if move == nil || move.Finished {
		return true
	}
	m.move, m.sourceGroup, m.waitReason, m.calls.IdleStepInterval = move, sourceGroup, "", 0
	if m.destination.forgetAbandonedHistory() {
		m.endSession()
	}
	m.destination.step(move.Spec.Destination, move.Delivered)
	m.leaderRequests.sendIfDue(m.calls, &m.destination, move, m.isBlockedByLeader())
	m.stepSourceHandover()
	if move.Decision != catalog.Undecided {
		m.stepDecided()
		return false
	}
	m.sources.ChangesAfter = m.destination.state.GetMove().GetChangesThrough()
	m.sources.Step(sourceGroup.ListAddresses())
	if m.isStoreReplaced() {
		m.endSession()
	}
	switch {
	case m.abortReason != "":
		m.proposeAtSource(&clusterpb.Command{Kind: &clusterpb.Command_AbortMove{AbortMove: &clusterpb.AbortMove{Spec: move.Spec, Reason: m.abortReason}}}, nil)
	case m.stepFrozen():
	case m.session == nil:
		m.beginIncoming()
	default:
		m.stepCopy()
	}
	m.meter.recordSample(m)
	return false
}

func (m *Mover) proposeAtSource(command *clusterpb.Command, handle proposalHandler) bool {
	return m.sourceProposer.proposeCommand(m.config.Address, command, handle)
}

// listExporters returns the source replicas that can export. The leader, which serves the
// foreground, is last while chunks remain, and first afterwards because it learns of commits first.
func (m *Mover) listExporters(hasChunksLeft bool) []clusterpb.PeerAddress {
	var addresses []clusterpb.PeerAddress
	for _, replica := range m.sources.Replicas {
		if replica.GetState() != nil && replica.NodeID != m.config.Address.GetNodeID() {
			addresses = append(addresses, replica.Address)
		}
	}
	if m.sources.Find(m.config.Address.GetNodeID()).GetState() == nil {
		return addresses
	}
	if hasChunksLeft {
		return append(addresses, m.config.Address)
	}
	return slices.Insert(addresses, 0, m.config.Address)
}

// beginIncoming makes the destination create its store and reserve space, or finds that it has.
func (m *Mover) beginIncoming() {
	source, spec := m.sources.GetNewestReport(), m.move.Spec
	if source == nil {
		m.waitReason = "no source replica has a usable copy"
		return
	}
	if !m.destination.hasPolledAll() || !m.destination.hasMajority(func(replica *transfer.WatchedReplica) bool { return replica.IsLive }) {
		m.waitReason = fmt.Sprintf("waiting for a majority of group %d", spec.Destination.Id)
		return
	}
	begin := &clusterpb.BeginIncoming{StartIndex: m.move.StartIndex, ReservedBytes: getRequiredBytes(source), ReversesMoveId: spec.ReversesMoveId}
	if m.isKeptCopyGone {
		begin.StartIndex, begin.ReversesMoveId = source.State.AppliedIndex, 0
	}
	// The kept copy of a reverse move already occupies the space.
	if begin.ReversesMoveId == 0 && m.destination.latest.Partition.GetHighestId() < spec.Id && m.abortIfTooLarge(begin.ReservedBytes) {
		return
	}
	m.proposeBeginIncoming(begin)
}

// abortIfTooLarge aborts the move, and returns true, if a live destination replica lacks requiredBytes. The
// space of a store that the move already has counts as available, unless that is a kept copy, which stays.
func (m *Mover) abortIfTooLarge(requiredBytes uint64) bool {
	for _, replica := range m.destination.watcher.Replicas {
		availableBytes := replica.Report.GetAvailableDiskBytes()
		if incoming := replica.Report.GetPartition().GetIncoming(); incoming.GetId() == m.move.Spec.Id && !incoming.UsesKeptStore {
			availableBytes += max(incoming.ReservedBytes, replica.Report.StoredBytes)
		}
		if replica.IsLive && availableBytes < requiredBytes {
			m.abortMove("the partition needs %d bytes and node %d has %d available", requiredBytes, replica.NodeID, availableBytes)
			return true
		}
	}
	return false
}

func getRequiredBytes(source *clusterpb.StoreReport) uint64 {
	return messagepb.GetRequiredDiskBytes(source.StoredBytes, source.State.Summary.EstimateLogicalBytes(), source.State.Summary.EstimateKeyCount())
}

// proposeBeginIncoming adds the move's identity to begin, and starts a session for the store that results.
func (m *Mover) proposeBeginIncoming(begin *clusterpb.BeginIncoming) {
	begin.MoveId, begin.Partition, begin.Source, begin.Epoch = m.move.Spec.Id, m.move.Spec.Partition, m.sourceGroup, m.move.Epoch
	begin.PreservesPreviousMove, begin.PreservesKeptCopy, begin.OriginStartId = true, true, m.move.Spec.OriginStartId
	begin.CreationId = m.move.Spec.CreationId
	// A source replica that has yet to apply a split must export nothing.
	begin.Range, begin.StartIndex = m.move.Range, max(begin.StartIndex, m.move.StartIndex)
	command := &clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}}
	propose := m.proposeAtDestination
	if begin.ReversesMoveId != 0 {
		// A rejection does not abort the move. If it has another cause, the ordinary command is rejected too.
		propose = m.destination.proposeCommand
	}
	propose(command, func(response *clusterpb.ProposeResponse, err error) {
		if err != nil {
			m.isKeptCopyGone = m.isKeptCopyGone || isRejection(err)
			return
		}
		m.startSession(response.StoreId, response.StoreLastIndex)
	})
}

// stepDecided delivers the decision to the destination and, after a commit, releases the source's
// copy once every destination replica has read the partition back and the time to keep it has passed.
func (m *Mover) stepDecided() {
	m.endSession()
	moveID := m.move.Spec.Id
	// The destination's resolver also activates, and its followers report that if its leader is unreachable.
	if m.move.Decision == catalog.Committed && m.destination.isActivated() {
		m.destination.recordDelivery(m.calls.Now, m.destination.latest.CatalogIndex)
	}
	switch {
	case !m.move.Delivered && m.destination.deliveredAt.IsZero():
		command, handle := newDecisionCommand(m.move), func(response *clusterpb.ProposeResponse, err error) {
			if err == nil {
				m.destination.recordDelivery(m.calls.Now, response.GetIndex())
			}
		}
		m.destination.proposeCommand(command, handle)
		m.decisionRelay.sendIfDue(m.calls, &m.destination, command, handle)
	case !m.move.Delivered:
		delivered := &clusterpb.MarkDelivered{MoveId: moveID, DestinationIndex: m.destination.decisionIndex}
		if m.move.Decision == catalog.Committed {
			delivered.CutoverMs = float64(m.destination.deliveredAt.Sub(time.UnixMilli(m.move.FrozenUnixMs)).Microseconds()) / 1000
		}
		m.proposeAtSource(&clusterpb.Command{Kind: &clusterpb.Command_MarkDelivered{MarkDelivered: delivered}}, nil)
	default:
		m.stepRetained()
	}
}

// stepRetained releases the copy of a completed move, or else records what its retention requires of each group.
func (m *Mover) stepRetained() {
	// The move's status shows each replica's activation without a delay.
	if m.calls.Now.Sub(m.destination.deliveredAt) > activationWatchTime || m.destination.isActivatedByEveryReplica() {
		m.destination.watcher.Interval = idleWatchInterval
	}
	spec, deadline, isReadBack := m.move.Spec, getKeepDeadline(m.move), m.destination.isReadBackByEveryReplica()
	record, derivedStoreCount := m.destination.latest.GetPartition(), uint64(m.destination.latest.GetDerivedStoreCount())
	isSuperseded := catalog.IsMoveSuperseded(record, spec.Id) &&
		(!m.config.CanRebuildGroups || catalog.AccountsForAllKeys(record, derivedStoreCount, m.move))
	if !m.destination.areDerivedStoresReadBack() {
		isReadBack, isSuperseded = false, false
	}
	switch {
	case isSuperseded || m.calls.Now.UnixMilli() >= deadline && isReadBack:
		release := &clusterpb.ReleaseSource{MoveId: spec.Id, Revision: spec.Revision}
		m.proposeAtSource(&clusterpb.Command{Kind: &clusterpb.Command_ReleaseSource{ReleaseSource: release}}, nil)
	case isReadBack && m.move.HasReverseCheckpoint && !m.move.IsReadBack:
		readBack := &clusterpb.MarkDelivered{MoveId: spec.Id, IsReadBack: true}
		m.proposeAtSource(&clusterpb.Command{Kind: &clusterpb.Command_MarkDelivered{MarkDelivered: readBack}}, nil)
	case m.destination.isActivated() && m.destination.latest.Partition.Incoming.RetainChangesUntilUnixMs < deadline:
		extension := newDecisionCommand(m.move)
		extension.GetActivate().ExtendsRetention = true
		m.destination.proposeCommand(extension, nil)
	case isReadBack && deadline-m.calls.Now.UnixMilli() > 2*keptWatchInterval.Milliseconds():
		m.calls.IdleStepInterval, m.destination.watcher.Interval = keptStepInterval, keptWatchInterval
	}
}

// getKeepDeadline returns the Unix time in milliseconds until which the source keeps its copy, or 0.
func getKeepDeadline(move *clusterpb.OutgoingMove) int64 {
	if keepMs := move.Spec.Options.GetKeepSourceMs(); keepMs > 0 {
		return move.FrozenUnixMs + int64(min(keepMs, 1<<60))
	}
	return 0
}

// newDecisionCommand returns the command that applies a decided move's outcome at its destination.
func newDecisionCommand(move *clusterpb.OutgoingMove) *clusterpb.Command {
	spec := move.Spec
	if move.Decision == catalog.Committed {
		return &clusterpb.Command{Kind: &clusterpb.Command_Activate{Activate: &clusterpb.Activate{
			MoveId: spec.Id, Partition: spec.Partition, RetainChangesUntilUnixMs: getKeepDeadline(move), Summary: move.Summary,
			Attempt: move.Attempt,
		}}}
	}
	return &clusterpb.Command{Kind: &clusterpb.Command_DiscardIncoming{DiscardIncoming: &clusterpb.DiscardIncoming{MoveId: spec.Id, Partition: spec.Partition}}}
}

func isRejection(err error) bool {
	return messagepb.GetRefusal(err).GetReason() == messagepb.Refusal_REASON_INVALID
}
