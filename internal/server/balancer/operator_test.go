package balancer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// newGrownSimulation has two full groups, and an empty one that the balancer has yet to see.
func newGrownSimulation(t *testing.T) *simulation {
	t.Parallel()
	s := newEvenSimulation(t, 0, 2, 10, 0)
	s.addGroup()
	return s
}

func (s *simulation) waitForMove() {
	s.t.Helper()
	moveCount := s.moveCount
	s.runUntil(2*DefaultWindow, "a move has started", func() bool { return s.moveCount > moveCount })
}

func TestDisabledBalancerOnlyProposes(t *testing.T) {
	s := newGrownSimulation(t)
	s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(false)})
	s.requireRest(time.Hour)
	proposals := s.getStatus().ProposedActions
	if len(proposals) != 6 || !strings.Contains(proposals[0].Reason, "150% of its target") {
		t.Fatalf("the proposals are %v; expected six moves with their reasons", proposals)
	}
	s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(true)})
	s.runUntil(10*time.Second, "a move has started without another window", func() bool { return s.moveCount > 0 })
}

func TestGroupWithANodeDownIsLeftAlone(t *testing.T) {
	s := newGrownSimulation(t)
	s.groups[0].nodes[1].Live = false
	s.runFor(time.Hour)
	if count := len(s.listRanges(0)); count != 10 || s.moveCount == 0 {
		t.Errorf("group 1 has %d partitions after %d moves; expected 10, and moves between the other groups", count, s.moveCount)
	}
	s.requireNote("has node 4 down")
	s.groups[0].nodes[1].Live, s.groups[0].nodes[1].Voter = true, false
	s.requireRest(time.Hour)
	s.requireNote("is copying its partitions to node 4")
}

func TestNewGroupIsFilledAtOnceButNotJustAfterAnOutage(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 1)
	s.fillGroup(s.groups[0], 12, groupBytes, 0, 0)
	s.runFor(2 * DefaultWindow)
	for _, hadOutage := range []bool{false, true} {
		added := s.addGroup()
		if hadOutage {
			s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(false)})
			s.runFor(2 * bulkmoverpb.LoadInterval)
		}
		added.isSilent = true
		s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(true)})
		s.requireRest(2 * bulkmoverpb.LoadInterval)
		added.isSilent = false
		moveCount := s.moveCount
		if s.runFor(15 * time.Second); s.moveCount == moveCount != hadOutage || s.getStatus().IsBalanced {
			t.Fatalf("with hadOutage %t, %d moves have started, and the status is %v", hadOutage, s.moveCount-moveCount, s.getStatus())
		}
		s.runUntil(time.Hour, "the cluster is balanced", s.isBalanced)
	}
}

func TestPinnedPartitionsStay(t *testing.T) {
	s := newGrownSimulation(t)
	s.permitSplits()
	s.waitForMove()
	request := &bulkmoverpb.UpdateBalancerRequest{}
	for _, each := range s.ranges {
		request.Pin = append(request.Pin, each.name)
	}
	s.updateSettings(request)
	if s.requireRest(time.Hour); len(s.listRanges(2)) > 0 {
		t.Errorf("group 3 has %d partitions; expected that the open moves are cancelled", len(s.listRanges(2)))
	}
	s.requireNote("is pinned")
	s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{Unpin: request.Pin})
	s.waitForMove()
}

func TestRangesWithAKeptCopyStay(t *testing.T) {
	s := newGrownSimulation(t)
	s.permitSplits()
	s.keptCopyRestrictions = map[string]string{}
	for _, each := range s.ranges {
		s.keptCopyRestrictions[each.name] = "stays while move 1 can be reversed"
	}
	s.requireRest(time.Hour)
	s.requireNote("can be reversed")
	s.keptCopyRestrictions = nil
	s.waitForMove()
}

func TestBalancerYieldsToAnOperatorsMoveAndDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	s := newEvenSimulation(t, 0, 2, 4, 0)
	moved := s.ranges[0]
	s.startMove(moved, s.groups[1], "").endsAt += time.Hour
	s.requireRest(time.Hour)
	s.requireNote("takes part in move 2 of an operator")
	if s.runFor(6 * time.Hour); moved.group != s.groups[1] || !s.isBalanced() {
		t.Errorf("the moved partition is in group %d, and is_balanced is %t; expected 2 and true", moved.group.id, s.isBalanced())
	}
}

func TestStatusSaysWhenAnOperatorsMoveDelaysASplit(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 2)
	s.startMove(s.addPartition(s.groups[0], simulatedPartition{bytes: gigabyte, getRate: newConstantRate(0), listSpans: listEvenSpans}), s.groups[1], "")
	s.requireRest(2 * DefaultWindow)
	s.requireNote("after move 2 of an operator, and is not split until then")
	s.runUntil(operatorFactor*DefaultWindow, "the partition is split", func() bool { return s.splitCount > 0 })
}

func TestCancelledMoveIsNotRestartedAtOnce(t *testing.T) {
	s := newGrownSimulation(t)
	s.waitForMove()
	cancelled := s.openMoves[0]
	cancelled.endsAt, cancelled.Progress.AbortReason = s.elapsed, OperatorCancelReason
	if s.runFor(time.Hour); len(cancelled.moved.visitedGroupIDs) != 1 || !s.isBalanced() {
		t.Errorf("the partition has visited groups %v, and is_balanced is %t; expected one, and true", cancelled.moved.visitedGroupIDs, s.isBalanced())
	}
}

func TestRefusedMoveIsReportedAndPassedOver(t *testing.T) {
	s := newGrownSimulation(t)
	s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(false), MaxMoveCount: new(uint32(1))})
	s.runFor(time.Minute)
	s.refusedName = s.getStatus().ProposedActions[0].Partition
	s.updateSettings(&bulkmoverpb.UpdateBalancerRequest{IsEnabled: new(true)})
	s.runUntil(time.Hour, "the cluster is balanced", s.isBalanced)
	if !slices.ContainsFunc(s.getStatus().RecentActions, func(action *bulkmoverpb.BalancerAction) bool { return action.Failure == "it does not fit" }) {
		t.Errorf("the actions are %v; expected the refusal", s.getStatus().RecentActions)
	}
}

func TestDrainingGroupLosesItsIncomingMovesAndThenItsPartitions(t *testing.T) {
	s := newGrownSimulation(t)
	s.runUntil(time.Hour, "group 3 has a partition, and receives another", func() bool { return len(s.listRanges(2)) > 0 && len(s.openMoves) > 0 })
	s.groups[2].isDraining = true
	if s.requireRest(drainDelay); len(s.openMoves) > 0 {
		t.Fatalf("%d moves are still open", len(s.openMoves))
	}
	s.runUntil(DefaultWindow, "group 3 is empty", func() bool { return len(s.listRanges(2)) == 0 })
	s.runUntil(time.Minute, "the cluster is balanced", s.isBalanced)
	if reason := s.getStatus().RecentActions[0].Reason; reason != "group 3 is draining" {
		t.Errorf("the reason of the last action is %q; expected the drain", reason)
	}
}

func TestLeaderLeavesABusyHostBeforeDataMoves(t *testing.T) {
	t.Parallel()
	s := newEvenSimulation(t, 0, 3, 10, 0)
	s.groups[1].nodes[0].Address = s.groups[0].nodes[0].Address
	multiplyRates(s.listRanges(0), newConstantRate(2))
	s.runUntil(2*DefaultWindow, "the balancer has acted", func() bool { return s.moveCount+len(s.history) > 0 })
	s.runFor(time.Hour)
	isEarlier := func(move *bulkmoverpb.Move) bool {
		return move.SourceGroup == 1 && move.CreatedUnixMs <= s.history[0].UnixMs
	}
	if len(s.history) != 1 || s.groups[0].nodes[0].Id == 3 || slices.ContainsFunc(s.endedMoves, isEarlier) {
		t.Errorf("the actions are %v and the moves %v; expected one transfer, before any move out of group 1", s.history, s.endedMoves)
	}
}

func TestUpdateSettingsNamesEachInvalidValue(t *testing.T) {
	tooManyNames := make([]string, maxPinCount+1)
	for index := range tooManyNames {
		tooManyNames[index] = strings.Repeat("p", index)
	}
	for expected, request := range map[string]*bulkmoverpb.UpdateBalancerRequest{
		"the window is 999 ms":         {WindowMs: new(uint64(999))},
		"the limit on open moves is 0": {MaxMoveCount: new(uint32(0))},
		"to minute 1440":               {Hours: &bulkmoverpb.DailyPeriod{EndMinute: minutesPerDay}},
		"1001 partitions":              {Pin: tooManyNames},
	} {
		if _, err := UpdateSettings(NewDefaultSettings(), request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the update has returned %v; expected %q", err, expected)
		}
	}
}
