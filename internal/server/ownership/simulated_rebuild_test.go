package ownership

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

const (
	eventControlLoss         event = "lost control group"
	eventRebuildOfOldRecords event = "rebuild of old records"
	eventReplacedControl     event = "return of a replaced control group"
	eventRebuiltRecords      event = "rebuilt records"
	eventAdoptedMove         event = "adopted undecided move"
	eventAdoptedCutover      event = "adopted frozen move"
	eventAdoptedCommit       event = "adopted commit without an activation"
	eventAdoptedKeptCopy     event = "adopted kept copy"
	eventMissingRange        event = "missing range"
)

// newRebuildingSimulation also loses the control group. A third of the seeds split, and a quarter replace no other disk.
func newRebuildingSimulation(seed uint64, reconcile reconcileFunction) *simulation {
	s := newSimulation(2*seed+1, reconcile)
	if seed%3 == 0 {
		s = newSplittingSimulation(seed, reconcile)
	}
	if seed%4 == 0 {
		s.faults = s.faults[:3]
	}
	s.faults = append(s.faults, eventControlLoss, eventControlLoss, eventRebuildOfOldRecords)
	s.rebuildsControl, s.faultStepCount = true, 2*faultStepCount
	return s
}

// loseControlDisks starts an empty control group, and its rebuild. The backups of the lost one can still be restored.
func (s *simulation) loseControlDisks() {
	c := &s.control
	c.controlDisks, c.startID = controlDisks{incarnation: uint64(s.step) << 16}, 1
	for _, id := range groupIDs {
		c.groups[id] = Group{Record: &clusterpb.GroupRecord{Id: id}}
	}
	s.beginRebuild()
}

func (s *simulation) beginRebuild() {
	c := &s.control
	for _, g := range s.groups[1:] {
		if g.hasLeader() {
			c.rebuildID = max(c.rebuildID, g.catalog.GetControlRebuildID())
		}
		c.groups[g.id].Record = ResetGroupRecord(c.groups[g.id].Record)
	}
	c.Records = newEmptyRecords(c.LastID)
	c.rebuildID, c.startID, c.IsOld, c.IsRebuilding = NewRebuildID(c.rebuildID, int64(s.step)), max(c.startID, 1), true, true
	c.changeLeader()
	s.logStep("the operator begins rebuild %x", c.rebuildID)
}

func newEmptyRecords(lastID uint64) Records {
	return Records{
		LastID: lastID, Entries: map[string]*clusterpb.DirectoryEntry{}, Moves: map[uint64]*clusterpb.MoveRecord{},
		OpenMoveIDs: map[string]uint64{}, Ranges: RangeIndex{},
	}
}

// rebuildIfNeeded follows the advice of the control group's errors.
func (s *simulation) rebuildIfNeeded() {
	switch c := &s.control; {
	case c.isReplaced && !c.IsRebuilding:
		s.loseControlDisks()
	case c.isReplaced, c.IsOld && !c.IsRebuilding:
		s.beginRebuild()
	}
}

func (s *simulation) fetchInventory(g *simulatedGroup) *Inventory {
	status := g.getStatus()
	if s.control.IsRebuilding {
		status.Inventory = g.catalog.ReportInventory(&clusterpb.GetGroupStatusRequest{ListsOwnedPartitions: true, IncludesCatalog: true})
	}
	return NewInventory(status, true)
}

func (s *simulation) storeRebuiltRecords(rebuilt *RebuiltRecords) {
	c := &s.control
	c.Records, c.origins = newEmptyRecords(rebuilt.Report.LastId), rebuilt.Origins
	c.Rebuild = &clusterpb.ControlRebuild{Id: c.rebuildID, Report: rebuilt.Report}
	c.storeChanges(Actions{
		Entries: slices.Collect(maps.Values(rebuilt.Entries)), Moves: slices.Collect(maps.Values(rebuilt.Moves)),
		Groups: slices.Collect(maps.Values(rebuilt.Groups)),
	})
	c.changeLeader()
	s.logStep("the control group has rebuilt %v %v {%v}", rebuilt.Entries, rebuilt.Moves, rebuilt.Report)
	s.events[eventRebuiltRecords]++
	if rebuilt.Report.KeptCopyCount > 0 {
		s.events[eventAdoptedKeptCopy]++
	}
	for _, id := range rebuilt.Report.OpenMoveIds {
		switch move := s.groups[c.Moves[id].Move.SourceGroup].catalog.GetMove(id); {
		case move.GetDecision() == catalog.Committed:
			s.events[eventAdoptedCommit]++
		case move.GetAttempt() != 0:
			s.events[eventAdoptedCutover]++
		default:
			s.events[eventAdoptedMove]++
		}
	}
	s.checkRebuiltRecords(rebuilt.Report)
}

// checkRebuiltRecords requires that the ranges of a partition cover its keys, and that a partition is complete unless a
// fault has destroyed a copy of it or its drop has begun.
func (s *simulation) checkRebuiltRecords(report *messagepb.ControlRebuildReport) {
	c := &s.control
	for _, name := range s.keyNames {
		partition := messagepb.GetPartitionName(name)
		entry, lineage := c.FindRange(partition, getSplitKey(name)), s.givenUpAt[partition]
		isIntact := s.latestWrites[lineage] != keyWrites{} && s.lostAt[lineage] == 0 && !s.hasUnnoticedFault && s.events[eventControlRestore] == 0
		if entry == nil && (isIntact || len(c.ListEntries(partition)) > 0) {
			s.reportViolation("lost entry: the rebuilt directory lacks key %q", name)
		}
		for _, finding := range report.Findings {
			if finding.Kind == messagepb.ControlRebuildReport_Finding_KIND_MISSING_RANGE && finding.Name == entry.GetName() {
				if s.events[eventMissingRange]++; isIntact {
					s.reportViolation("lost entry: the rebuild reports {%v}", finding)
				}
			}
		}
	}
}

func TestRandomFaultsWithRebuilds(t *testing.T) {
	t.Parallel()
	runSeeds(t, newRebuildingSimulation, *seedCount/3, slices.Concat(allEvents, []event{
		eventSplit, eventControlLoss, eventRebuildOfOldRecords, eventReplacedControl, eventRebuiltRecords,
		eventAdoptedMove, eventAdoptedCutover, eventAdoptedCommit, eventAdoptedKeptCopy, eventMissingRange,
	}))
}

// In the first seed replaced control disks create a partition in a group that was rebuilt empty. In the second, delayed
// commands fill such a group after the surveys. They show that only while the simulation's draws stay the same.
func TestSeedsWithRebuildsThatHaveFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{158721, 176910} {
		if violation := newRebuildingSimulation(seed, Reconcile).runSteps(); violation != "" {
			t.Errorf("seed %d at %s", seed, violation)
		}
	}
}

func TestSimulationCatchesMutationsOfRebuilds(t *testing.T) {
	t.Parallel()
	editRebuilt := func(edit func(*RebuiltRecords)) reconcileFunction {
		return editActions(func(_ *Records, actions *Actions) {
			if actions.Rebuilt != nil {
				edit(actions.Rebuilt)
			}
		})
	}
	editSurveys := func(edit func(*Records, *Round)) reconcileFunction {
		return func(records *Records, round *Round) (Actions, Findings) {
			if records.IsRebuilding {
				edit(records, round)
			}
			return Reconcile(records, round)
		}
	}
	for name, mutation := range map[string]struct {
		expectedViolation string
		reconcile         reconcileFunction
	}{
		"no move is adopted": {"no convergence", editRebuilt(func(rebuilt *RebuiltRecords) {
			rebuilt.Moves, rebuilt.Report.OpenMoveIds = nil, nil
		})},
		"one survey suffices": {"lost entry", editSurveys(func(_ *Records, round *Round) {
			if len(round.surveys) == 1 {
				round.surveys = append(round.surveys, round.surveys[0])
			}
		})},
		"a copy without a source is not quarantined": {"deleted copy", editSurveys(func(_ *Records, round *Round) {
			for _, survey := range round.surveys {
				for _, inventory := range survey {
					for name, id := range inventory.IncomingMoveIDs {
						_, _ = inventory.Catalog.Apply(1, NewDiscardCommand(name, id)) // Only the survey's copy of the catalog.
					}
				}
			}
		})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const maxSeedCount = 20_000
			for seed := range uint64(maxSeedCount) {
				if violation := newRebuildingSimulation(seed, mutation.reconcile).runSteps(); strings.Contains(violation, mutation.expectedViolation) {
					t.Logf("seed %d at %s", seed, violation)
					return
				}
			}
			t.Errorf("none of %d seeds has the violation %q", maxSeedCount, mutation.expectedViolation)
		})
	}
}
