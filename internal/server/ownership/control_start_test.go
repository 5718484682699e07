package ownership

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func (s script) requireServingGroups(expectedIDs ...uint64) {
	s.t.Helper()
	if ids := s.listServingGroups("p"); !slices.Equal(ids, expectedIDs) {
		s.t.Fatalf(`groups %v serve partition "p"; expected %v`, ids, expectedIDs)
	}
}

// backUpControl returns the index of the backup.
func (s script) backUpControl() int {
	s.control.backups = append(s.control.backups, s.control.clone())
	return len(s.control.backups) - 1
}

func (s script) restoreAndPoll(backupIndex int) {
	s.restoreControl(backupIndex)
	s.runControl()
}

func (s script) createPartition(groupID uint64) {
	s.requestCreation("p", groupID)
	s.stepIntent("p")
}

func TestGroupRefusesACommandFromBeforeTheControlGroupsRestore(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	backupIndex := s.backUpControl()
	s.requestCreation("p", 1)
	late := message{groupID: 1, command: newCreateCommand("p", s.control.LastID), expectedHistory: s.control.groups[1].History.Encode()}
	if err := s.control.getStart().AuthorizeCommand(s.control.groups[1].Record, late.command); err != nil {
		t.Fatal(err)
	}
	s.restoreAndPoll(backupIndex)
	s.createPartition(2)
	_ = s.deliverMessage(late)
	s.requireServingGroups(2)
}

func TestAbandonedControlBackupCountsAsOld(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	firstIndex := s.backUpControl()
	s.requestCreation("q", 2)
	s.requestCreation("p", 1)
	abandonedIndex := s.backUpControl()
	s.restoreAndPoll(firstIndex)
	s.createPartition(2)
	s.restoreAndPoll(abandonedIndex)
	s.stepIntent("p")
	if s.requireServingGroups(2); !s.control.IsOld {
		t.Error("IsOld is false for the abandoned records")
	}
}

func TestCurrentControlBackupIsAcceptedAfterAnOldOne(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	oldIndex := s.backUpControl()
	s.createPartition(1)
	currentIndex := s.backUpControl()
	if s.restoreAndPoll(oldIndex); !s.control.IsOld {
		t.Fatal("IsOld is false for the records from before the creation")
	}
	if s.restoreAndPoll(currentIndex); !s.control.AreConfirmed() {
		t.Error("the current records are not confirmed")
	}
}

func TestDelayedAdoptionDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	backupIndex := s.backUpControl()
	s.restoreControl(backupIndex)
	late := message{groupID: 1, command: s.control.getStart().NewAdoption(s.groups[1].getStatus())}
	s.step++
	s.restoreAndPoll(backupIndex)
	if err := s.deliverMessage(late); err == nil {
		t.Errorf("group 1 has applied {%v} of an earlier start", late.command)
	}
}

func TestControlElectionWritesNoLogEntry(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.restoreAndPoll(s.backUpControl())
	expectedIndex := s.groups[1].index
	s.control.changeLeader()
	if s.runControl(); s.groups[1].index != expectedIndex {
		t.Errorf("group 1 is at index %d; expected %d", s.groups[1].index, expectedIndex)
	}
}

func TestOriginsForgetTheOldestStarts(t *testing.T) {
	t.Parallel()
	const startCount = 2 * maxOriginCount
	start := ControlStart{ClusterVersion: clusterpb.ClusterVersion5}
	for id := uint64(1); id <= startCount; id++ {
		start.UnprovenStartID = id
		start.Origins = start.ExtendOrigins(id)
	}
	if len(start.Origins) != maxOriginCount {
		t.Errorf("Origins has %d elements; expected %d", len(start.Origins), maxOriginCount)
	}
	for _, row := range []struct{ operationID, startID, expectedID uint64 }{{1, 1, 0}, {startCount, startCount, 0}, {startCount, 1, startCount}} {
		reported := &messagepb.OperationOrigin{OperationId: row.operationID, StartId: row.startID}
		if id := start.Origins.FindForeignOperation(reported); id != row.expectedID {
			t.Errorf("FindForeignOperation({%v}) = %d; expected %d", reported, id, row.expectedID)
		}
	}
}

// A kind of command with an origin_start_id that AuthorizeCommand omits would hide the reuse of its ID.
func TestAuthorizeCommandSetsEveryOrigin(t *testing.T) {
	t.Parallel()
	start := ControlStart{ClusterVersion: clusterpb.ClusterVersion5, Origins: Origins{{StartId: 7}}}
	kinds := (&clusterpb.Command{}).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for index := range kinds.Len() {
		kind, command := kinds.Get(index), &clusterpb.Command{}
		if field := kind.Message().Fields().ByName("origin_start_id"); field != nil {
			body := command.ProtoReflect().Mutable(kind).Message()
			if err := start.AuthorizeCommand(&clusterpb.GroupRecord{}, command); err != nil || body.Get(field).Uint() != 7 {
				t.Errorf("the authorized command is {%v} (error: %v); expected origin_start_id 7", command, err)
			}
		}
	}
}
