package simulation

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// maxFullCheckKeys is the largest store whose every key is checked after each transfer.
const maxFullCheckKeys = 1000

// group is a Raft group, and the reference replica that applies each entry at the instant of its
// commit, has every file, and never fails.
type group struct {
	*simulation
	id      uint64
	address *clusterpb.GroupAddress
	nodes   []*node

	// committed and verdicts are the whole committed log, from indexes 1 and 2.
	committed []*entry
	verdicts  []verdict
	reference *catalog.Catalog
	// membershipIndex is the index of the latest membership change.
	membershipIndex uint64
	// references holds every store that the group ever had.
	references map[uint64]*referenceStore
}

type verdict struct {
	effect    catalog.Effect
	isRefused bool
}

// referenceStore also keeps its past: each state, and each key's values by log index.
type referenceStore struct {
	*store
	states    []*clusterpb.StoreState
	histories []keyHistory
}

func (s *simulation) newReferenceStore(model *partitionModel) *referenceStore {
	r := &referenceStore{store: s.newStore(model), histories: make([]keyHistory, model.keyCount)}
	r.onWrite = func(written record) {
		r.histories[written.key] = append(r.histories[written.key], revision{r.state.AppliedIndex, written.value})
	}
	return r
}

// observeCommit is called for each index that a leader commits, in order.
func (g *group) observeCommit(index uint64, committed *entry) {
	if index <= uint64(len(g.committed)) {
		if g.committed[index-1] != committed {
			g.failf("the Raft model committed two entries at index %d of group %d", index, g.id)
		}
		return
	}
	command := committed.command
	g.checkMergeRelease(command.GetReleaseMergeSource().GetStoreId())
	effect, err := g.reference.Apply(index, command)
	g.committed, g.verdicts = append(g.committed, committed), append(g.verdicts, verdict{effect, err != nil})
	if command == nil {
		return
	}
	if g.trace != nil {
		g.tracef("group %d commits %d: {%v} refusal: %v", g.id, index, command, err)
	}
	if err != nil {
		g.counts["command refused at apply"]++
		return
	}
	if split := command.GetSplitPartition(); split != nil && effect.IsStoreCommand {
		g.recordSplit(split, effect.StoreID)
	}
	if effect.IsStoreCommand && command.GetMergePartitions() != nil {
		g.recordMerge(index, effect.StoreID)
	} else if effect.IsStoreCommand {
		g.applyToReference(index, command, effect.StoreID)
	}
	if effect.SecondStoreID != 0 {
		g.applyToReference(index, command, effect.SecondStoreID)
		g.checkSummaries()
	}
	if command.GetWrite() == nil && command.GetIngest() == nil {
		g.checkDecision(command)
		g.checkOwners()
	}
	if g.onCommit != nil {
		g.onCommit(g, command)
	}
}

func (g *group) applyToReference(index uint64, command *clusterpb.Command, storeID uint64) {
	if g.references[storeID] == nil {
		g.references[storeID] = g.newReferenceStore(g.findModel(g.reference.GetStore(storeID).Partition))
	}
	reference := g.references[storeID]
	result := reference.applyCommand(storeID, index, command)
	reference.flush()
	reference.states = append(reference.states, reference.state)
	if write := command.GetWrite(); write != nil {
		if reference.model.owner != g {
			g.failf("group %d accepts a write to %s, which group %d owns",
				g.id, write.Partition, reference.model.owner.id)
		}
		for _, written := range decodeWrite(write) {
			if written.key < reference.model.startKey || written.key >= reference.model.endKey {
				g.failf("%s accepts a write to key %d, which is outside its range", write.Partition, written.key)
			}
		}
		g.recordCommittedWrite(reference.model, write, result.IsStale)
		if version := reference.state.Summary.Version; version != reference.model.version {
			g.failf("%s is at version %d after the write {%v}, expected %d",
				write.Partition, version, write, reference.model.version)
		}
	}
	if ingest := command.GetIngest(); ingest != nil {
		move := g.findMove(ingest.MoveId)
		reference.checkTransferInvariant(ingest.Transfer, move.source.references[move.sourceStoreID],
			reference.state.Move)
		if attempt := ingest.PrepareAttempt; attempt != 0 && move.prepareIndexes[attempt] == 0 {
			move.prepareIndexes[attempt] = index
		}
	}
}

// checkTransferInvariant requires that each covered key has its value at the checkpoint or a later one, unless a
// batch can have omitted it: it was written again after the checkpoint, and before the newest snapshot received.
// Such a key must keep the value that it had before the transfer.
func (s *store) checkTransferInvariant(
	applied *clusterpb.Transfer, exporter *referenceStore, checkpoint *clusterpb.Checkpoint,
) {
	if s.isCorrupted {
		return
	}
	ranges := keyrange.NewFull()
	if len(s.values) > maxFullCheckKeys {
		ranges = nil
		for _, chunk := range applied.Chunks {
			ranges = append(ranges, chunk.Range)
		}
	}
	for _, checked := range ranges {
		for key, end := s.getKeyBounds(checked); key < end; key++ {
			history := exporter.histories[key]
			isValid := s.values[key] == 0
			if s.isIngested[key] {
				isValid = history.hasValueSince(checkpoint.ChangesThrough, s.values[key]) ||
					history.countThrough(checkpoint.MaxExportIndex) > history.countThrough(checkpoint.ChangesThrough) &&
						history.hasValueSince(0, s.values[key]) &&
						(s.valuesBeforeTransfer == nil || s.valuesBeforeTransfer[key] == s.values[key])
			}
			if !isValid {
				s.failf("transfer invariant: key %d of %s is %d (ingested: %t) at checkpoint {%v}; its history is %v",
					key, s.model.name, s.values[key], s.isIngested[key], checkpoint, exporter.histories[key])
			}
		}
	}
}

// checkVerdict requires that the catalog of n, whatever snapshots it restored, decides as the reference.
func (g *group) checkVerdict(n *node, effect catalog.Effect, err error) {
	if actual, expected := (verdict{effect, err != nil}), g.verdicts[n.appliedIndex-2]; actual != expected {
		g.failf("%v decides %+v at index %d, expected %+v", n, actual, n.appliedIndex, expected)
	}
}

// checkDecision follows an accepted lifecycle command.
func (g *group) checkDecision(command *clusterpb.Command) {
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_ChangeMember:
		g.membershipIndex = uint64(len(g.committed))
	case *clusterpb.Command_PutMove:
		g.findMove(kind.PutMove.Id).sourceStoreID = g.reference.GetMove(kind.PutMove.Id).StoreId
	case *clusterpb.Command_BeginIncoming:
		move := g.findMove(kind.BeginIncoming.MoveId)
		storeID := g.reference.GetPartition(move.model.name).StoreId
		if move.destinationStoreID != 0 && move.destinationStoreID != storeID {
			if g.countEvent("copy restarted", move.spec.Id); move.decision == catalog.Committed {
				g.failf("the copy of move %d restarts after its commit", move.spec.Id)
			}
		}
		move.destinationStoreID = storeID
	case *clusterpb.Command_Freeze:
		g.findMove(kind.Freeze.MoveId).frozenAt = g.now
	case *clusterpb.Command_Unfreeze:
		g.counts["cutover attempt given up"]++
	case *clusterpb.Command_CommitMove:
		g.checkCommit(g.findMove(kind.CommitMove.MoveId), kind.CommitMove)
	case *clusterpb.Command_AbortMove:
		move := g.findMove(kind.AbortMove.Spec.Id)
		if move.decision == catalog.Committed {
			g.failf("move %d aborts after its commit", move.spec.Id)
		}
		if move.decision == catalog.Undecided {
			move.decision, move.abortReason = catalog.Aborted, kind.AbortMove.Reason
			g.countEvent("move aborted: "+g.classifyAbort(move), move.spec.Id)
		}
	case *clusterpb.Command_ReleaseSource:
		g.checkRelease(g.findMove(kind.ReleaseSource.MoveId))
	}
}

// checkCommit requires that the destination holds exactly the source's records, durably on a majority.
func (g *group) checkCommit(move *moveRecord, commit *clusterpb.CommitMove) {
	record, prepareIndex :=
		move.destination.reference.GetPartition(move.model.name), move.prepareIndexes[commit.Attempt]
	if move.decision != catalog.Undecided || record.GetState() != catalog.Incoming ||
		record.Incoming.Id != commit.MoveId || prepareIndex == 0 {
		g.failf("move %d commits attempt %d after decision %v, with the destination at {%v}",
			commit.MoveId, commit.Attempt, move.decision, record)
	}
	source, destination := g.references[move.sourceStoreID], move.destination.references[record.StoreId]
	destination.checkAgainstModel("at the commit", move.model.version, 0, move.model.keyCount)
	if !source.state.Summary.HasSameContent(destination.state.Summary) ||
		!source.state.Summary.HasSameContent(commit.Summary) ||
		!destination.state.Summary.HasSameContent(commit.DestinationSummary) {
		g.failf("move %d commits {%v} with {%v} at the source and {%v} at the destination",
			commit.MoveId, commit, source.state.Summary, destination.state.Summary)
	}
	// A replica that was wiped after it reported is the loss that the majority is there to survive.
	holders := slices.DeleteFunc(slices.Clone(move.destination.nodes), func(n *node) bool {
		return n.highestAppliedIndexes[record.StoreId] < prepareIndex ||
			!n.canRecover(record.StoreId, prepareIndex) && n.wipedAt < move.frozenAt
	})
	if len(holders) <= groupSize/2 {
		g.failf("move %d commits while only %v hold its index %d durably\n%s",
			commit.MoveId, holders, prepareIndex, g.describeCluster())
	}
	move.decision = catalog.Committed
	g.countEvent("move committed", commit.MoveId)
	if move.spec.ReversesMoveId != 0 {
		g.counts["reverse move committed"]++
	}
}

// canRecover reports whether the node's disk alone restores the store through index.
func (n *node) canRecover(storeID, index uint64) bool {
	local := n.stores[storeID]
	if local == nil {
		return false
	}
	for _, state := range n.group.references[storeID].states {
		if needed := state.AppliedIndex; needed > local.flushed.state.AppliedIndex && needed <= index {
			if needed <= n.snapshot.index || needed > n.getLastIndex() {
				return false
			}
		}
	}
	return true
}

// checkRelease requires that every destination replica has held the partition, unless it has moved on.
func (g *group) checkRelease(move *moveRecord) {
	if move.destination.reference.GetPartition(move.model.name).Incoming.GetId() != move.spec.Id {
		return
	}
	released := g.reference.GetMove(move.spec.Id)
	lacking := slices.DeleteFunc(slices.Clone(move.destination.nodes), func(n *node) bool {
		return n.highestAppliedIndexes[move.destinationStoreID] >= move.prepareIndexes[released.Attempt]
	})
	if len(lacking) > 0 {
		g.failf("the source of move %d releases its copy before %v hold the partition", move.spec.Id, lacking)
	}
}

// checkOwners requires at most one owner of each partition, and that a new one holds the latest records.
func (s *simulation) checkOwners() {
	for _, model := range s.models {
		ownerCount := 0
		for _, g := range s.groups {
			record := g.reference.GetPartition(model.name)
			if state := record.GetState(); state != catalog.Serving && state != catalog.Frozen {
				continue
			}
			if ownerCount++; ownerCount > 1 {
				s.failf("%s has two owners\n%s", model.name, s.describeCluster())
			}
			if g == model.owner && record.Epoch == model.epoch {
				continue
			}
			if record.Epoch != model.epoch+1 {
				s.failf("group %d serves %s at epoch %d, expected %d", g.id, model.name, record.Epoch, model.epoch+1)
			}
			if start, end := g.references[record.StoreId].getOwnKeys(); start != model.startKey || end != model.endKey {
				s.failf("%s is activated with keys [%d, %d), expected [%d, %d)", model.name, start, end, model.startKey, model.endKey)
			}
			g.references[record.StoreId].checkAgainstModel("at the activation", model.version, 0, model.keyCount)
			model.owner, model.epoch = g, record.Epoch
		}
	}
}

// checkAppliedState requires that the copy is in the reference's state at its applied index.
func (c *storeCopy) checkAppliedState() {
	n, state, states := c.node, c.store.state, c.node.group.references[c.id].states
	n.highestAppliedIndexes[c.id] = max(n.highestAppliedIndexes[c.id], state.AppliedIndex)
	if c.store.isCorrupted {
		return
	}
	position, isFound := slices.BinarySearchFunc(states, state.AppliedIndex,
		func(past *clusterpb.StoreState, index uint64) int {
			return cmp.Compare(past.AppliedIndex, index)
		})
	if !isFound {
		n.failf("store %d on %v is at index %d, which is none of its commands", c.id, n, state.AppliedIndex)
	}
	expected := states[position]
	if !state.Summary.HasSameContent(expected.Summary) || state.Summary.Version != expected.Summary.Version ||
		!hasSameCoverage(state, expected) || !proto.Equal(state.Bounds, expected.Bounds) ||
		state.Summary.ProvisionalIndex != expected.Summary.ProvisionalIndex ||
		state.Move.GetChangesThrough() != expected.Move.GetChangesThrough() ||
		state.Move.GetMaxExportIndex() != expected.Move.GetMaxExportIndex() {
		n.failf("store %d on %v is in state {%v}, expected {%v}", c.id, n, state, expected)
	}
}

// checkRecords compares each key of the copy with the reference at its applied index.
func (c *storeCopy) checkRecords() {
	index := c.store.state.AppliedIndex
	for key, history := range c.node.group.references[c.id].histories {
		if expected := history.getValueAt(index); c.store.values[key] != expected {
			c.node.failf("key %d of store %d on %v is %d at index %d, expected %d",
				key, c.id, c.node, c.store.values[key], index, expected)
		}
	}
}
