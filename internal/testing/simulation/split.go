package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// Each range has a partitionModel of its own, with every key of the partition and the history up to its split.

// startSplit models the control group: it repeats the commands that split model at key, which is even, until they have
// committed. No move of model may be open.
func (s *simulation) startSplit(model *partitionModel, key int) {
	prefix, owner, id := &bulkmoverpb.AtomicPrefix{}, model.owner, s.allocateID()
	commands := []*clusterpb.Command{
		{Kind: &clusterpb.Command_SetAtomicPrefix{SetAtomicPrefix: &clusterpb.SetAtomicPrefix{Partition: model.name, Id: id, AtomicPrefix: prefix}}},
		{Kind: &clusterpb.Command_SplitPartition{SplitPartition: &clusterpb.SplitPartition{
			Partition: model.name, Id: id, Key: encodeKey(key), UpperPartition: fmt.Sprintf("%s/%d", model.name, key),
			AtomicPrefix: prefix, UpperMillionths: s.random.Uint32N(storemachine.Millionths + 1),
		}}},
	}
	model.isChangingBounds = true
	var propose func()
	propose = func() {
		if model.isChangingBounds = owner.references[id] == nil; !model.isChangingBounds {
			return
		}
		s.schedule(controlPollInterval, propose)
		if leaders := owner.listLeaders(); len(leaders) > 0 {
			for _, command := range commands {
				s.startCall(nil, drawElement(s.random, leaders...), command, 0, func(proto.Message, error) {})
			}
		}
	}
	propose()
}

// recordSplit follows the first commit of split. It clones the model and the reference store of its partition.
func (g *group) recordSplit(split *clusterpb.SplitPartition, parentID uint64) {
	parent := g.references[parentID]
	lower, key := parent.model, int(binary.BigEndian.Uint32(split.Key))
	lower.epoch++
	upper := *lower
	upper.name, upper.startKey, upper.moves, upper.isChangingBounds = split.UpperPartition, key, nil, false
	upper.histories = cloneHistories(lower.histories)
	lower.endKey, lower.nextRange = key, &upper
	g.models = append(g.models, &upper)
	child := g.newReferenceStore(&upper)
	onWrite := child.onWrite
	child.store = parent.cloneFor(&upper)
	child.onWrite, child.states, child.histories = onWrite, slices.Clone(parent.states), cloneHistories(parent.histories)
	g.references[split.Id] = child
	if g.countEvent("split", upper.name); parent.state.Summary.IsProvisional() {
		g.counts["split of a provisional store"]++
	}
	if g.onSplit != nil {
		g.schedule(0, func() { g.onSplit(&upper) })
	}
}

func cloneHistories(histories []keyHistory) (cloned []keyHistory) {
	for _, history := range histories {
		cloned = append(cloned, slices.Clone(history))
	}
	return cloned
}

// findRange returns the range that has key now, given one that had it earlier.
func (p *partitionModel) findRange(key int) *partitionModel {
	for p.mergedInto != nil {
		p = p.mergedInto
	}
	for key >= p.endKey {
		p = p.nextRange
	}
	return p
}

// routeWrite returns write as an attempt for the range that has its first key now.
func (s *simulation) routeWrite(model *partitionModel, write *clusterpb.Write) (*partitionModel, *clusterpb.Write) {
	target := model.findRange(decodeWrite(write)[0].key)
	if target.name == write.Partition {
		return target, write
	}
	routed := proto.CloneOf(write)
	routed.Partition, s.firstAttempts[routed] = target.name, s.getFirstAttempt(write)
	return target, routed
}

// getFirstAttempt returns the message that identifies write in all of its attempts.
func (s *simulation) getFirstAttempt(write *clusterpb.Write) *clusterpb.Write {
	if first := s.firstAttempts[write]; first != nil {
		return first
	}
	return write
}

// cloneFor flushes the store, and returns a durable copy of it.
func (s *store) cloneFor(model *partitionModel) *store {
	s.flush()
	clone := s.newStore(model)
	clone.storeVersion = storeVersion{s.state, slices.Clone(s.changeIndex), slices.Clone(s.results)}
	clone.values, clone.isIngested = slices.Clone(s.values), slices.Clone(s.isIngested)
	clone.flush()
	return clone
}

// getOwnKeys returns the indexes of the keys within the store's bounds, as [start, end).
func (s *store) getOwnKeys() (start, end int) {
	return s.getKeyBounds(&clusterpb.KeyRange{Start: s.state.Bounds.GetStartKey(), End: s.state.Bounds.GetEndKey()})
}

// removeOutsideBounds is the durable step that narrows a store.
func (s *store) removeOutsideBounds() {
	start, end := s.getOwnKeys()
	for key, value := range s.values {
		if value != 0 && (key < start || key >= end) {
			s.setValue(record{key: key})
		}
	}
	s.flush()
}

// scanRecords returns the summary of the store's records.
func (s *store) scanRecords() *clusterpb.Summary {
	scanned := &clusterpb.Summary{}
	for key, value := range s.values {
		s.updateSummary(scanned, record{key, value}, digest.Record.AddTo)
	}
	return scanned
}

// checkSummaries requires that each exact summary is that of its records, and that the errors of each digest group cancel.
func (g *group) checkSummaries() {
	groupIDs, errorSums := g.reference.GetProvisionalStores(), map[uint64]*clusterpb.Summary{}
	for id := range g.reference.GetLastIndexes() {
		reference := g.references[id]
		difference := storemachine.NewDigestCorrection(reference.state, reference.scanRecords()).Difference
		if _, isProvisional := groupIDs[id]; isProvisional != reference.state.Summary.IsProvisional() ||
			!isProvisional && !difference.HasSameRecords(nil) {
			g.failf("store %d has the summary {%v}, which is off by {%v}", id, reference.state.Summary, difference)
		}
		difference.Add(errorSums[groupIDs[id]])
		errorSums[groupIDs[id]] = difference
	}
	for groupID, sum := range errorSums {
		if !sum.HasSameRecords(nil) {
			g.failf("the summaries of digest group %d are off by {%v} in total", groupID, sum)
		}
	}
}
