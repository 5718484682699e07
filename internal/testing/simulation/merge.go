package simulation

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// A merge is one durable step here. Package partition tests a power loss between its two ingests.

func (p *partitionModel) isIdle() bool {
	return !p.isChangingBounds && (len(p.moves) == 0 || p.moves[len(p.moves)-1].hasEnded)
}

// advanceMerge takes the next step towards a merge of the idle range lower with its upper neighbor, as the command does.
func (s *simulation) advanceMerge(lower *partitionModel) {
	upper := lower.nextRange
	if !upper.isIdle() {
		return
	}
	if upper.owner != lower.owner {
		s.startMove(upper, lower.owner, &bulkmoverpb.MoveOptions{}, 0)
		return
	}
	isRetained := false
	for _, model := range slices.Concat(s.models, s.mergedModels) {
		for _, move := range model.moves {
			if move.decision == catalog.Committed && !move.isFinished && move.startKey < upper.endKey && lower.startKey < move.endKey {
				isRetained = true
				move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.KeepSourceMs = 0 })
			}
		}
	}
	if !isRetained {
		s.startMerge(lower)
	}
}

// startMerge models the control group: it repeats the command until that has committed.
func (s *simulation) startMerge(lower *partitionModel) {
	upper, owner := lower.nextRange, lower.owner
	merge := &clusterpb.MergePartitions{Partition: lower.name, UpperPartition: upper.name, Id: s.allocateID()}
	lower.isChangingBounds, upper.isChangingBounds = true, true
	var propose func()
	propose = func() {
		if upper.mergedInto != nil {
			lower.isChangingBounds = false
			return
		}
		s.schedule(controlPollInterval, propose)
		if leaders := owner.listLeaders(); len(leaders) > 0 {
			command := &clusterpb.Command{Kind: &clusterpb.Command_MergePartitions{MergePartitions: merge}}
			s.startCall(nil, drawElement(s.random, leaders...), command, 0, func(proto.Message, error) {})
		}
	}
	propose()
}

// recordMerge follows the first commit of the merge at index. It joins the models, and then the reference stores.
func (g *group) recordMerge(index, targetID uint64) {
	target, source := g.references[targetID], g.references[g.reference.FindMergeSource(index)]
	lower, upper := target.model, source.model
	if lower.nextRange != upper || lower.owner != g || upper.owner != g {
		g.failf("group %d merges %s and %s, which are not its neighboring ranges", g.id, lower.name, upper.name)
	}
	lower.version, lower.epoch = max(lower.version, upper.version), max(lower.epoch, upper.epoch)+1
	for key := upper.startKey; key < upper.endKey; key++ {
		lower.histories[key] = append(lower.histories[key], revision{lower.version, upper.histories[key].getValueAt(upper.version)})
	}
	lower.endKey, lower.nextRange, upper.mergedInto = upper.endKey, upper.nextRange, lower
	lower.mergeCount++
	g.models = slices.DeleteFunc(slices.Clone(g.models), func(model *partitionModel) bool { return model == upper })
	g.mergedModels = append(g.mergedModels, upper)

	target.applyMerge(index, source.store)
	target.states = append(target.states, target.state)
	target.checkAgainstModel("at the merge", lower.version, 0, lower.keyCount)
	if owned, err := g.reference.ResolveWrite(lower.name); err != nil || owned.Epoch != lower.epoch || !proto.Equal(owned.Bounds, target.state.Bounds) {
		g.failf("after its merge, %s is %+v, %v; expected epoch %d and the bounds {%v}", lower.name, owned, err, lower.epoch, target.state.Bounds)
	}
	g.checkSummaries()
	g.countEvent("merge", upper.name)
}

func (s *store) applyMerge(index uint64, source *store) {
	s.requireAccepted(storemachine.ApplyMerge(s.editState(), index, source.state))
	s.state.ChangeIndexAddedBytes, s.state.ChangeIndexTrimmedBytes, s.changeIndex, s.results = 0, 0, nil, nil
	for key, end := source.getOwnKeys(); key < end; key++ {
		s.setValue(record{key, source.values[key]})
	}
	s.flush()
}

// stepMerge applies the merge at index, awaits its source, or leaves it to a repair. It schedules the next step.
func (c *storeCopy) stepMerge(index uint64) {
	n := c.node
	id := n.catalog.FindMergeSource(index)
	source := n.copies[id]
	c.isUsable, c.repair, c.isWaitingForFile = true, nil, false
	switch {
	case source == nil:
		n.countEvent("merge dropped for a repair", n)
		c.machine.DropCommands(index)
	case source.hasApplied(n.catalog.GetStore(id).LastIndex) && !source.machine.IsDisputed():
		c.store.applyMerge(index, source.store)
		c.checkAppliedState()
		c.checkRecords()
		n.recordSplitSync("stores merged")
	case source.isLagging():
		c.isAwaitingMergeSource = true
		n.counts["merge waits for the repair of its source"]++
	}
	n.runAfter(n.drawDuration(0, clonePollInterval+n.applyDelay), c.step)
}

// checkMergeRelease requires that a majority has applied the merge of store id, unless its target is gone too.
func (g *group) checkMergeRelease(id uint64) {
	source := g.reference.GetStore(id).GetMergeSource()
	if g.reference.GetStore(source.GetTargetStoreId()) == nil {
		return
	}
	holders := slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n.highestAppliedIndexes[source.TargetStoreId] < source.Index })
	if len(holders) <= groupSize/2 {
		g.failf("store %d is released while only %v have applied its merge", id, holders)
	}
	g.counts["source of a merge released"]++
}
