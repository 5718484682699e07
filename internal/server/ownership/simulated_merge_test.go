package ownership

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	eventMerge         event = "merge"
	eventRejectedMerge event = "rejected merge"
	eventLostMerge     event = "boundary adopted after a merge"
)

// newMergingSimulation is newSplittingSimulation with merges. A fifth of the seeds also rebuild the control group.
func newMergingSimulation(seed uint64, reconcile reconcileFunction) *simulation {
	s := newSplittingSimulation(seed, reconcile)
	if seed%5 == 0 {
		s = newRebuildingSimulation(3*seed, reconcile)
	}
	s.hasMerges, s.faultStepCount = true, 3*faultStepCount
	return s
}

// requestMerge begins the merge of upper into its lower neighbor, if package control would accept that. It returns the
// group to which upper must move first, or 0.
func (s *simulation) requestMerge(upper *clusterpb.DirectoryEntry) (groupID uint64) {
	c := &s.control
	lower := c.FindLowerNeighbor(upper)
	if lower == nil || s.isBusy(lower) || s.isBusy(upper) {
		return 0
	}
	if lower.Group != upper.Group {
		return lower.Group
	}
	if retained := c.FindRetainedMove(lower, upper); retained != nil {
		c.storeChanges(editMove(retained, func(edited *clusterpb.MoveRecord) {
			edited.Move.Options.KeepSourceMs, edited.Revision = 0, retained.Revision+1
		}))
		return 0
	}
	upper = proto.CloneOf(upper)
	upper.MergeId = c.allocateID(upper.Group)
	c.setEntry(upper.Name, upper)
	s.logStep("the operator merges {%v}", upper)
	return 0
}

// stepMerge proposes the unfinished merge of upper, or records its outcome from an earlier step.
func (s *simulation) stepMerge(upper *clusterpb.DirectoryEntry) {
	c := &s.control
	if outcome, isKnown := c.mergeOutcomes[upper.MergeId]; isKnown {
		changes, isRecorded := c.FinishMerge(outcome.merge, outcome.isApplied)
		for _, name := range slices.Sorted(maps.Keys(changes)) {
			c.setEntry(name, changes[name])
		}
		if s.logStep("the control group finishes merge %d: %v", upper.MergeId, changes); isRecorded {
			c.MergeCount++
		}
		s.events[map[bool]event{true: eventMerge, false: eventRejectedMerge}[isRecorded]]++
		return
	}
	if !c.AreConfirmed() {
		return
	}
	propose := func(command *clusterpb.Command) error {
		return s.sendCommand(message{groupID: upper.Group, command: command, expectedHistory: c.groups[upper.Group].History.Encode(), evidenceStep: s.step})
	}
	command := NewMergeCommand(c.FindLowerNeighbor(upper).GetName(), upper)
	err := propose(command)
	if isRejected(err) {
		if err = propose(NewDiscardCommand(upper.Name, upper.MergeId)); err == nil {
			err = propose(command)
		}
	}
	if err == nil || isRejected(err) {
		c.mergeOutcomes[upper.MergeId] = mergeOutcome{command.GetMergePartitions(), err == nil}
	}
}

type mergeOutcome struct {
	merge     *clusterpb.MergePartitions
	isApplied bool
}

// applyMerge gives store targetID the keys of the source of the merge that g has just applied.
func (s *simulation) applyMerge(g *simulatedGroup, targetID uint64) {
	target, source := g.stores[targetID], g.stores[g.catalog.FindMergeSource(g.index)]
	if target.lineage != source.lineage && !s.hasUnnoticedFault {
		s.reportViolation("mixed partitions: group %d has merged the lineages %d and %d", g.id, target.lineage, source.lineage)
	}
	for index, key := range splitKeys {
		if source.bounds.ContainsKey([]byte(key)) {
			target.lastWrites[index] = source.lastWrites[index]
		}
	}
	target.bounds = g.catalog.GetStore(targetID).Range.Bounds
	g.stores[targetID] = target
}

// releaseMergeSources stands for the divider of g.
func (s *simulation) releaseMergeSources(g *simulatedGroup) {
	s.divideDigests(g)
	for _, id := range g.catalog.ListMergeSources() {
		g.index++
		_, _ = g.catalog.Apply(g.index, &clusterpb.Command{Kind: &clusterpb.Command_ReleaseMergeSource{
			ReleaseMergeSource: &clusterpb.ReleaseMergeSource{StoreId: id},
		}})
		delete(g.stores, id)
	}
}

func TestRandomFaultsWithMerges(t *testing.T) {
	t.Parallel()
	runSeeds(t, newMergingSimulation, *seedCount/4, append([]event{eventMerge, eventLostMerge}, allEvents...))
}

func TestSimulationCatchesMutationsOfMerges(t *testing.T) {
	t.Parallel()
	adoptNoBoundary := func(records *Records, round *Round) (Actions, Findings) {
		actions, findings := Reconcile(records, round)
		if round.move == nil && len(actions.Entries) == 2 {
			return Actions{}, findings
		}
		return actions, findings
	}
	for expectedViolation, reconcile := range map[string]reconcileFunction{"has not completed its recovery": adoptNoBoundary} {
		const maxSeedCount = 5000
		seed := uint64(0)
		for seed < maxSeedCount && !strings.Contains(newMergingSimulation(seed, reconcile).runSteps(), expectedViolation) {
			seed++
		}
		if seed == maxSeedCount {
			t.Errorf("none of %d seeds shows the violation %q", maxSeedCount, expectedViolation)
		}
	}
}
