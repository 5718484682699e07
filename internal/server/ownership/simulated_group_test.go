package ownership

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// storeContent stands for the records of a store.
type storeContent struct {
	// lineage identifies a creation, and lastWrites has its latest writes. All are steps, which no restore repeats.
	lineage    int
	lastWrites keyWrites
	bounds     *messagepb.RangeBounds
	// isComplete is false for an incoming store that no cutover has prepared.
	isComplete  bool
	copiedIndex uint64
}

// groupDisks is what a backup of a data group holds.
type groupDisks struct {
	catalog            *catalog.Catalog
	index, incarnation uint64
	stores             map[uint64]storeContent
}

func (d groupDisks) clone() groupDisks {
	encoded, err := d.catalog.Encode()
	if err == nil {
		d.catalog, err = catalog.Decode(encoded) // This also checks the catalog's invariants.
	}
	if err != nil {
		panic(err)
	}
	d.stores = maps.Clone(d.stores)
	return d
}

// simulatedGroup is a data group as one real catalog. Its admission is assumed to work: old disks wait for an operator.
type simulatedGroup struct {
	groupDisks
	id      uint64
	backups []groupDisks
	isDown  bool
	// needsAcceptance means that the disks are old or unproven. acceptedCount is the restore count that its nodes have adopted.
	needsAcceptance bool
	acceptedCount   uint64
	// servedStores has the store of each name that the catalog lets the group serve.
	servedStores map[string]uint64
	servedBounds map[string]*messagepb.RangeBounds
	// ownedStoreIDs also has the stores of suspended names.
	ownedStoreIDs       []uint64
	quarantinedStoreIDs []uint64
}

func (g *simulatedGroup) hasLeader() bool    { return !g.isDown && !g.needsAcceptance }
func (g *simulatedGroup) isRecovering() bool { return g.catalog.GetRestoreCount() < g.acceptedCount }

func (g *simulatedGroup) isMoveInRecovery(id uint64) bool {
	return g.isRecovering() || g.catalog.IsMoveSuspended(id)
}

func (g *simulatedGroup) updateServedStores() {
	clear(g.servedStores)
	g.ownedStoreIDs, g.quarantinedStoreIDs = nil, nil
	for _, name := range g.catalog.ListPartitions(catalog.Incoming) {
		if record := g.catalog.GetPartition(name); record.Incoming.IsQuarantined {
			g.quarantinedStoreIDs = append(g.quarantinedStoreIDs, record.StoreId)
		}
	}
	for _, name := range g.catalog.ListPartitions(catalog.Serving, catalog.Frozen) {
		owned, _ := g.catalog.ResolveRead(name)
		if g.ownedStoreIDs = append(g.ownedStoreIDs, owned.StoreID); g.catalog.ConfirmRead(name, owned) == nil {
			g.servedStores[name], g.servedBounds[name] = owned.StoreID, owned.Bounds
		}
	}
}

// getServedStore returns 0 unless a client's read of name would succeed.
func (g *simulatedGroup) getServedStore(name string) uint64 {
	if !g.hasLeader() || g.isRecovering() {
		return 0
	}
	return g.servedStores[name]
}

func (g *simulatedGroup) getStatus() *messagepb.GroupStatus {
	status := &messagepb.GroupStatus{
		Id: g.id, Incarnation: g.incarnation, RestoreCount: g.catalog.GetRestoreCount(), Inventory: g.catalog.GetInventory(),
		ClusterVersion: g.catalog.GetClusterVersion(),
	}
	if g.isRecovering() {
		status.AcceptedRestoreCount = g.acceptedCount
	}
	g.catalog.AddInventoryDetails(status.Inventory)
	return status
}

// message is a proposal in the network.
type message struct {
	groupID         uint64
	command         *clusterpb.Command
	expectedHistory *clusterpb.LogHistory
	// content is what a creation or an Ingest puts in its store.
	content storeContent
	// evidenceStep is the step of the sender's earliest read for the command.
	evidenceStep, sentStep int
	// senderID is the group of a mover, or 0 for the control group.
	senderID uint64
}

var errUnanswered = errors.New("the request was not answered")

// isLost draws whether the network loses a request or an answer.
func (s *simulation) isLost() bool { return !s.isHealed && s.drawEvent(eventLostMessage, 0.03) }

// sendMessage returns the outcome that the sender sees.
func (s *simulation) sendMessage(sent message) error {
	if sent.sentStep = s.step; s.isLost() {
		return errUnanswered
	}
	if !s.isHealed && s.random.Float64() < 0.06 {
		s.lateMessages = append(s.lateMessages, sent)
		return errUnanswered
	}
	if err := s.deliverMessage(sent); !s.isLost() {
		return err
	}
	return errUnanswered
}

func (s *simulation) deliverLateMessage() {
	if len(s.lateMessages) > 0 {
		index := s.random.IntN(len(s.lateMessages))
		late := s.lateMessages[index]
		s.lateMessages = slices.Delete(s.lateMessages, index, index+1)
		if s.deliverMessage(late) == nil {
			s.events[eventLateMessage]++
		}
	}
}

func (s *simulation) deliverMessage(sent message) error {
	g, command := s.groups[sent.groupID], sent.command
	if !g.hasLeader() || g.isRecovering() && catalog.IsMoveCommand(command) ||
		command.GetMergePartitions() != nil && g.isRecovering() && !g.catalog.HasMerged(command.GetMergePartitions()) ||
		command.GetUnfreeze() != nil && g.isMoveInRecovery(command.GetUnfreeze().MoveId) ||
		(History{g.incarnation, g.acceptedCount}).Supersedes(sent.expectedHistory) {
		return errUnanswered
	}
	if err := s.checkActivation(g, command.GetActivate()); err != nil {
		return err
	}
	if command.GetApplyDirectoryOwnership() != nil { // As a leader in package replica does.
		command = proto.CloneOf(command)
		for _, quarantine := range g.catalog.ProtectUnassignedCopies(command.GetApplyDirectoryOwnership()) {
			if err := s.deliverMessage(message{groupID: g.id, command: quarantine}); err != nil {
				return err
			}
		}
	}
	s.checkQuarantine(g, command.GetQuarantinePartition())
	for {
		ownedStoreIDs, quarantinedStoreIDs := g.ownedStoreIDs, g.quarantinedStoreIDs
		g.index++
		effect, err := g.catalog.Apply(g.index, command)
		s.logStep("group %d applies {%v}: %v", g.id, command, err)
		if err != nil {
			s.hasRejectedReplay = s.hasRejectedReplay || command.GetSplitPartition().GetIsReplay()
			return err
		}
		g.updateServedStores()
		s.noteUnnoticedFaults(sent)
		if effect.SecondStoreID != 0 {
			s.applySplit(g, effect.StoreID, effect.SecondStoreID, command.GetSplitPartition())
		} else if effect.IsStoreCommand && command.GetMergePartitions() != nil {
			s.applyMerge(g, effect.StoreID)
		} else if effect.IsStoreCommand {
			g.stores[effect.StoreID] = applyToStore(g.stores[effect.StoreID], sent)
		}
		if removed, isRemoved := g.stores[effect.RemovedStoreID]; isRemoved {
			delete(g.stores, effect.RemovedStoreID)
			s.checkDeletion(removed, sent, slices.Contains(ownedStoreIDs, effect.RemovedStoreID),
				slices.Contains(quarantinedStoreIDs, effect.RemovedStoreID))
		}
		if command.GetApplyDirectoryOwnership() == nil || effect.StoreID == 0 {
			return nil
		}
	}
}

// checkActivation is the check of a leader in package replica. activate may be nil.
func (s *simulation) checkActivation(g *simulatedGroup, activate *clusterpb.Activate) error {
	if activate == nil || g.incarnation == 1 && g.acceptedCount == 0 {
		return nil
	}
	address, err := g.catalog.GetActivationSource(activate)
	if source := s.groups[address.GetId()]; source != nil && (!source.hasLeader() || source.isMoveInRecovery(activate.MoveId) ||
		!catalog.IsCommittedAs(source.catalog.GetMove(activate.MoveId), activate)) {
		return errUnanswered
	}
	return err
}

func applyToStore(content storeContent, sent message) storeContent {
	switch kind := sent.command.Kind.(type) {
	case *clusterpb.Command_CreatePartition:
		return sent.content
	case *clusterpb.Command_BeginIncoming:
		content.copiedIndex = 0
	case *clusterpb.Command_Ingest:
		if sent.content.copiedIndex >= content.copiedIndex {
			sent.content.isComplete = content.isComplete || kind.Ingest.PrepareAttempt != 0
			return sent.content
		}
	}
	return content
}

// stepMover performs the next step of an unfinished move out of source, by the rules of package mover.
func (s *simulation) stepMover(source *simulatedGroup, id uint64) {
	move := source.catalog.GetMove(id)
	if move == nil || !source.hasLeader() {
		return
	}
	s.divideDigests(source)
	destination := s.groups[move.Spec.Destination.Id]
	sendTo := func(target *simulatedGroup, command *clusterpb.Command) error {
		content := source.stores[move.StoreId]
		content.copiedIndex = source.catalog.GetStore(move.StoreId).GetLastIndex()
		return s.sendMessage(message{groupID: target.id, command: command, content: content, evidenceStep: s.step, senderID: source.id})
	}
	held := destination.catalog.GetPartition(move.Spec.Partition)
	switch {
	case !destination.hasLeader():
	case move.Decision == catalog.Undecided:
		if command := s.stepUndecidedMove(source, destination, move, held, sendTo); command != nil {
			_ = sendTo(source, command)
		}
	case !move.Delivered:
		command := NewDiscardCommand(move.Spec.Partition, id)
		if move.Decision == catalog.Committed {
			command.Kind = &clusterpb.Command_Activate{Activate: &clusterpb.Activate{
				MoveId: id, Partition: move.Spec.Partition, Attempt: move.Attempt, Summary: move.Summary,
			}}
		}
		revocation := source.catalog.NewLateAbort(command)
		if err := sendTo(destination, cmp.Or(revocation, command)); err == nil || revocation != nil && isRejected(err) {
			_ = sendTo(source, &clusterpb.Command{Kind: &clusterpb.Command_MarkDelivered{MarkDelivered: &clusterpb.MarkDelivered{MoveId: id}}})
		}
	case held.GetHighestId() > id && held.Incoming.GetId() != id && !catalog.IsOwnedSinceBefore(held, id),
		held.GetIncoming().GetId() == id && held.State != catalog.Incoming && move.Spec.Options.GetKeepSourceMs() == 0:
		_ = sendTo(source, NewReleaseCommand(id))
	}
}

// stepUndecidedMove returns the command for the source, if any. held is the destination's record of the partition.
func (s *simulation) stepUndecidedMove(
	source, destination *simulatedGroup, move *clusterpb.OutgoingMove, held *clusterpb.PartitionRecord,
	sendTo func(*simulatedGroup, *clusterpb.Command) error,
) *clusterpb.Command {
	id, name := move.Spec.Id, move.Spec.Partition
	abort := &clusterpb.Command{Kind: &clusterpb.Command_AbortMove{AbortMove: &clusterpb.AbortMove{Spec: move.Spec, Reason: "mover"}}}
	var err error
	switch isIncoming := held.GetState() == catalog.Incoming && held.Incoming.Id == id; {
	case !isIncoming:
		begin := &clusterpb.BeginIncoming{
			MoveId: id, Partition: name, Epoch: move.Epoch, Source: &clusterpb.GroupAddress{Id: source.id},
			PreservesPreviousMove: true, PreservesKeptCopy: true, Range: source.catalog.GetStore(move.StoreId).GetRange(),
			OriginStartId: move.Spec.OriginStartId, CreationId: move.Spec.CreationId,
		}
		if kept := destination.catalog.GetMove(move.Spec.ReversesMoveId); kept.GetDelivered() && !kept.Finished {
			begin.ReversesMoveId = move.Spec.ReversesMoveId
			s.events[eventReverseMove]++
		}
		err = sendTo(destination, &clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}})
	case move.Attempt != 0 && !s.isHealed && s.random.Float64() < 0.1:
		return &clusterpb.Command{Kind: &clusterpb.Command_Unfreeze{Unfreeze: &clusterpb.Unfreeze{MoveId: id, Attempt: move.Attempt}}}
	case move.Attempt == 0 || held.Incoming.PreparedAttempt < move.Attempt || held.Incoming.IsRevoked:
		ingest := &clusterpb.Ingest{MoveId: id, Partition: name, PrepareAttempt: move.Attempt}
		if err = sendTo(destination, &clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: ingest}}); err == nil && move.Attempt == 0 {
			return &clusterpb.Command{Kind: &clusterpb.Command_Freeze{Freeze: &clusterpb.Freeze{MoveId: id}}}
		}
	case destination.stores[held.StoreId].lastWrites != source.stores[move.StoreId].lastWrites:
		return abort // The digests differ.
	default:
		return &clusterpb.Command{Kind: &clusterpb.Command_CommitMove{CommitMove: &clusterpb.CommitMove{
			MoveId: id, Attempt: move.Attempt, Summary: &clusterpb.Summary{}, PreservesIncoming: true,
		}}}
	}
	if isRejected(err) {
		return abort
	}
	return nil
}
