package ownership

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// planRebuild returns the plan of a rebuild in which only the groups with answeringIDs answer.
func (s script) planRebuild(answeringIDs ...uint64) *rebuildPlan {
	s.loseControlDisks()
	survey, records := Survey{}, newEmptyRecords(0)
	for _, id := range answeringIDs {
		survey[id] = s.fetchInventory(s.groups[id])
	}
	records.Groups = &s.control
	return newRebuildPlan(&records, survey, 1)
}

func TestMoveAfterARebuildWithAGapCarriesOnlyAKnownCreationID(t *testing.T) {
	t.Parallel()
	upperName := messagepb.FormatRangeName("p", []byte("m"))
	for _, testCase := range []struct {
		clusterVersion     uint32
		answeringIDs       []uint64
		expectedCreationID uint64
	}{
		{clusterpb.ClusterVersion5, []uint64{2, 3}, 0},
		{clusterpb.ClusterVersion5, []uint64{1, 2, 3}, 1},
		{clusterpb.ClusterVersion6, []uint64{2, 3}, 1},
	} {
		s := script{newSimulation(1, Reconcile), t}
		s.isHealed, s.clusterVersion, s.control.clusterVersion = true, testCase.clusterVersion, testCase.clusterVersion
		for _, g := range s.groups[1:] {
			g.groupDisks = s.newEmptyDisks()
		}
		s.runControl()
		s.applyCommand(1, newCreateCommand("p", 1))
		s.splitAndMove(1, upperName)
		plan := s.planRebuild(testCase.answeringIDs...)
		records := Records{Entries: plan.Entries, Groups: plan.records.Groups}
		move := &messagepb.Move{Id: plan.Report.LastId + 1, Partition: upperName, Bounds: plan.Entries[upperName].Bounds, DestinationGroup: 3}
		if spec := records.NewMoveSpec(&clusterpb.MoveRecord{Move: move}); spec.CreationId != testCase.expectedCreationID {
			t.Errorf("creation_id is %d with %+v", spec.CreationId, testCase)
		}
	}
}

func TestRebuildAdoptsTheKeptCopyOfAnUpperRangeAfterARestoreToBeforeTheSplit(t *testing.T) {
	t.Parallel()
	const moveID = 6
	s, upperName := newScript(t), messagepb.FormatRangeName("p", []byte("m"))
	s.applyCommand(1, newCreateCommand("p", 1))
	backup := s.groups[1].clone()
	s.splitAndMove(1, upperName)
	s.applyCommand(2, NewPutMoveCommand(&clusterpb.MoveSpec{
		Id: moveID, Partition: upperName, Destination: &clusterpb.GroupAddress{Id: 1}, CreationId: 1,
		Options: &messagepb.MoveOptions{KeepSourceMs: 86_400_000},
	}))
	for step := 0; !s.groups[2].catalog.GetMove(moveID).Delivered; step++ {
		if step == 10 {
			t.Fatalf("move %d is not delivered after %d steps", moveID, step)
		}
		s.stepMover(s.groups[2], moveID)
	}
	s.restoreGroup(1, backup)
	plan := s.planRebuild(1, 2, 3)
	if isRetained := IsSourceRetained(plan.Moves[moveID]); !isRetained || plan.Report.KeptCopyCount != 1 {
		t.Errorf("source_retained is %t, and kept_copy_count is %d; expected true and 1", isRetained, plan.Report.KeptCopyCount)
	}
}
