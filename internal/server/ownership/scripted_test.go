package ownership

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// script drives a simulation without random faults, for the sequences that few seeds reach.
type script struct {
	*simulation
	t *testing.T
}

func newScript(t *testing.T) script {
	s := newSimulation(1, Reconcile)
	s.isHealed = true
	s.runControl()
	return script{s, t}
}

// runControl lets the operator accept each restore, and the control group poll and compare the groups. No mover runs.
func (s *simulation) runControl() {
	for range 30 {
		s.step++
		s.stepComparison()
		for _, g := range s.groups[1:] {
			s.startGroup(g)
			s.stepPoll(g)
		}
	}
}

func (s script) applyCommand(groupID uint64, command *clusterpb.Command) {
	s.t.Helper()
	if err := s.deliverMessage(message{groupID: groupID, command: command}); err != nil {
		s.t.Fatalf("group %d has refused {%v}: %v", groupID, command, err)
	}
}

func newCreateCommand(name string, id uint64) *clusterpb.Command {
	return &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: &clusterpb.CreatePartition{Partition: name, Id: id}}}
}

// commitMove runs move id of "p" up to its commit. The control group has no record of it, so its records are old.
func (s script) commitMove(id, sourceID, destinationID uint64) {
	s.t.Helper()
	s.applyCommand(sourceID, NewPutMoveCommand(&clusterpb.MoveSpec{Id: id, Partition: "p", Destination: &clusterpb.GroupAddress{Id: destinationID}}))
	for range 10 {
		if s.stepMover(s.groups[sourceID], id); s.groups[sourceID].catalog.GetMove(id).Decision == catalog.Committed {
			return
		}
	}
	s.t.Fatalf("move %d has not committed", id)
}

func (s script) restoreGroup(id uint64, backup groupDisks) {
	s.replaceDisks(s.groups[id], backup)
	s.groups[id].needsAcceptance = true
	s.runControl()
}

func TestRecoveryUnderOldRecordsYieldsToAMoveBeforeItsActivation(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.applyCommand(1, newCreateCommand("p", 1))
	backup := s.groups[1].clone()
	s.commitMove(2, 1, 2)
	s.stepMover(s.groups[1], 2)
	s.commitMove(3, 2, 3)
	s.restoreGroup(1, backup)
	if ids := s.listServingGroups("p"); len(ids) > 0 || s.groups[1].isRecovering() {
		t.Errorf("groups %v serve before the activation, and isRecovering is %t; expected none and false", ids, s.groups[1].isRecovering())
	}
	s.stepMover(s.groups[2], 3)
	if ids := s.listServingGroups("p"); !slices.Equal(ids, []uint64{3}) {
		t.Errorf("groups %v serve after the activation; expected [3]", ids)
	}
}
