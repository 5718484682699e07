package ownership

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

const keptMoveID = 2

// answeringGroups has only groups that answer.
type answeringGroups struct{ GroupTable }

func (answeringGroups) GetGroup(id uint64) Group {
	return Group{Record: &clusterpb.GroupRecord{Id: id, LastId: new(uint64(9))}, IsAnswering: true}
}

// newSplitAfterMove returns the records after a move of "p" from group 1 to group 2, and a split there.
func newSplitAfterMove() (records *Records, lower, upper *clusterpb.DirectoryEntry) {
	lower = &clusterpb.DirectoryEntry{Name: "p", Group: 2, Epoch: 2, OperationId: 1, CompletedMoveId: keptMoveID}
	upper = NewSplitEntry(lower, []byte("m"))
	lower.State, lower.Epoch, lower.Bounds = clusterpb.DirectoryEntry_STATE_ACTIVE, upper.Epoch, &messagepb.RangeBounds{EndKey: []byte("m")}
	upper.State, upper.OperationId = clusterpb.DirectoryEntry_STATE_ACTIVE, 3
	move := &messagepb.Move{
		Id: keptMoveID, Partition: "p", SourceGroup: 1, DestinationGroup: 2,
		Progress: &messagepb.MoveProgress{State: stateCompleted, SourceRetained: true},
	}
	return &Records{
		LastID: 9, Groups: answeringGroups{}, Moves: map[uint64]*clusterpb.MoveRecord{keptMoveID: {Move: move}},
		Entries: map[string]*clusterpb.DirectoryEntry{"p": lower, upper.Name: upper}, Ranges: RangeIndex{"p": {upper}},
	}, lower, upper
}

// decideAboutKeptCopy answers each read from reports, and returns the first other actions.
func decideAboutKeptCopy(records *Records, reports map[ReadKind]*Report) Actions {
	for round := NewMoveRound(records, records.Moves[keptMoveID]); ; {
		actions, _ := Reconcile(records, round)
		if actions.Read == nil {
			return actions
		}
		round.RecordReport(*actions.Read, reports[actions.Read.Kind])
	}
}

func TestStaleReadAfterASplitIsNoLossOfTheKeptCopy(t *testing.T) {
	t.Parallel()
	records, _, _ := newSplitAfterMove()
	redirect := &clusterpb.PartitionRecord{Epoch: 2, HighestId: keptMoveID, Redirect: &clusterpb.GroupAddress{Id: 2}}
	reports := map[ReadKind]*Report{ReadOutgoingMove: {}, ReadSource: {Partition: redirect}}
	if actions := decideAboutKeptCopy(records, reports); actions.HasChanges() {
		t.Errorf("the actions are %+v, although the source has the move's redirect; expected none", actions)
	}
	reports[ReadSource] = &Report{}
	if actions := decideAboutKeptCopy(records, reports); len(actions.Moves) != 1 || actions.Moves[0].Move.Progress.SourceRetained {
		t.Errorf("the actions are %+v for a rebuilt source; expected the end of the retention", actions)
	}
}

func TestKeptCopyStaysWhileARebuiltDestinationIsAssignedAPartOfIt(t *testing.T) {
	t.Parallel()
	records, lower, upper := newSplitAfterMove()
	lower.Group, lower.Epoch, lower.CompletedMoveId = 3, lower.Epoch+1, 4
	reports := map[ReadKind]*Report{ReadOutgoingMove: {Outgoing: &clusterpb.OutgoingMove{}}, ReadDestinationReplica: {}, ReadOwner: {}}
	countReleases := func() (count int) {
		for _, proposal := range decideAboutKeptCopy(records, reports).Proposals {
			if proposal.Command.GetReleaseSource() != nil {
				count++
			}
		}
		return count
	}
	if count := countReleases(); count != 0 {
		t.Errorf("%d releases are proposed while the upper range is assigned to the destination; expected 0", count)
	}
	upper.Group, upper.CompletedMoveId = 3, 5
	if count := countReleases(); count != 1 {
		t.Errorf("%d releases are proposed after both ranges have left the destination; expected 1", count)
	}
}
