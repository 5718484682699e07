package ownership

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// See journal/late-activation.md.

// newActivation returns the Activate of committed move id, from group 1 to group 2.
func (s script) newActivation(id uint64) message {
	move := s.groups[1].catalog.GetMove(id)
	activate := &clusterpb.Activate{MoveId: id, Partition: "p", Attempt: move.Attempt, Summary: move.Summary}
	return message{groupID: 2, senderID: 1, command: &clusterpb.Command{Kind: &clusterpb.Command_Activate{Activate: activate}}}
}

func (s script) expectOnlyGroup1Serves(late message) {
	s.t.Helper()
	_ = s.deliverMessage(late)
	if ids := s.listServingGroups("p"); !slices.Equal(ids, []uint64{1}) {
		s.t.Errorf("groups %v serve after {%v}; expected [1]", ids, late.command)
	}
}

func TestActivationOfARestoredSourceIsRefusedUnderOldRecords(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.applyCommand(1, newCreateCommand("p", 1))
	sourceBackup := s.groups[1].clone()
	s.commitMove(2, 1, 2)
	late, destinationBackup := s.newActivation(2), s.groups[2].clone()
	s.restoreGroup(1, sourceBackup)
	s.expectOnlyGroup1Serves(late)
	s.restoreGroup(2, destinationBackup) // This loses the revocation.
	s.expectOnlyGroup1Serves(late)
}

// From cluster version 5 on, a recovery under old records aborts the move, so it is not prepared again.
func TestActivationIsRefusedAfterRestoredGroupsHavePreparedTheMoveAgain(t *testing.T) {
	t.Parallel()
	s := newScriptAtVersion4(t)
	s.applyCommand(1, newCreateCommand("p", 1))
	s.applyCommand(1, NewPutMoveCommand(&clusterpb.MoveSpec{Id: 2, Partition: "p", Destination: &clusterpb.GroupAddress{Id: 2}}))
	sourceBackup, destinationBackup := s.groups[1].clone(), s.groups[2].clone()
	s.commitMove(2, 1, 2)
	late := s.newActivation(2)
	s.restoreGroup(2, destinationBackup)
	s.restoreGroup(1, sourceBackup)
	for range 3 {
		s.stepMover(s.groups[1], 2)
	}
	if attempt := s.groups[2].catalog.GetPartition("p").GetIncoming().GetPreparedAttempt(); attempt < late.command.GetActivate().Attempt {
		t.Fatalf("the destination has prepared attempt %d; expected at least that of {%v}", attempt, late.command)
	}
	s.expectOnlyGroup1Serves(late)
}

// A later restore of the destination could bring back the activation of a move that had continued.
func TestRecoveryUnderOldRecordsAbortsAMoveThatItsDestinationLacks(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.applyCommand(1, newCreateCommand("p", 1))
	s.applyCommand(1, NewPutMoveCommand(&clusterpb.MoveSpec{Id: 2, Partition: "p", Destination: &clusterpb.GroupAddress{Id: 2}}))
	s.restoreGroup(1, s.groups[1].clone())
	if move := s.groups[1].catalog.GetMove(2); move.Decision != catalog.Aborted || s.groups[1].getServedStore("p") == 0 {
		t.Errorf("the source has {%v}, and groups %v serve; expected an abort and group 1", move, s.listServingGroups("p"))
	}
}

func TestRecoveryUnderOldRecordsRevokesASupersededCopy(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.applyCommand(1, newCreateCommand("p", 1))
	s.commitMove(2, 1, 2)
	backup, late := s.groups[2].clone(), s.newActivation(2)
	s.applyCommand(2, late.command)
	s.commitMove(3, 2, 3)
	s.stepMover(s.groups[2], 3)
	s.restoreGroup(2, backup)
	if err := s.deliverMessage(late); !isRejected(err) || !slices.Equal(s.listServingGroups("p"), []uint64{3}) {
		t.Errorf("the activation has returned %v, and groups %v serve; expected a refusal and group 3", err, s.listServingGroups("p"))
	}
}

func newScriptAtVersion4(t *testing.T) script {
	s := script{newSimulation(0, Reconcile), t} // An even seed has version 4.
	s.isHealed = true
	s.runControl()
	return s
}

func TestCreationKeepsAQuarantinedCopyAtClusterVersion4(t *testing.T) {
	t.Parallel()
	s := newScriptAtVersion4(t)
	s.applyCommand(1, newCreateCommand("p", 1))
	s.applyCommand(1, newQuarantine(Claim{GroupID: 1, Name: "p", OperationID: 1}).Command)
	if err := s.deliverMessage(message{groupID: 1, command: newCreateCommand("p", 2)}); !isRejected(err) || s.groups[1].catalog.GetStore(1) == nil {
		t.Errorf("creation 2 has returned %v, and store 1 is {%v}; expected a refusal and the store", err, s.groups[1].catalog.GetStore(1))
	}
}

// restoreTwice restores group 1 with a partition that the directory lacks, and accepts a second restore of the same disks.
// It returns the first recovery's last command for which isLate holds.
func (s script) restoreTwice(isLate func(*clusterpb.Command) bool) (late message) {
	s.reconcile = editActions(func(_ *Records, actions *Actions) {
		for _, proposal := range actions.Proposals {
			if isLate(proposal.Command) {
				late = message{groupID: proposal.GroupID, command: proposal.Command, expectedHistory: proposal.ExpectedHistory}
			}
		}
	})
	s.requestCreation("p", 1)
	s.stepIntent("p")
	backup := s.groups[1].clone()
	delete(s.control.Entries, "p")
	s.restoreGroup(1, backup.clone())
	s.replaceDisks(s.groups[1], backup)
	s.groups[1].needsAcceptance = true
	s.step++
	s.startGroup(s.groups[1])
	return late
}

func TestDirectoryOwnershipOfAnEarlierRestoreDeletesNoCopyAtClusterVersion4(t *testing.T) {
	t.Parallel()
	s := newScriptAtVersion4(t)
	late := s.restoreTwice(func(command *clusterpb.Command) bool { return command.GetApplyDirectoryOwnership() != nil })
	if err := s.deliverMessage(late); err == nil || s.groups[1].catalog.GetStore(1) == nil {
		t.Errorf("{%v} has returned %v, and store 1 is {%v}; expected a refusal and the store", late.command, err, s.groups[1].catalog.GetStore(1))
	}
}

func TestActivationIsRefusedIfOnlyTheDestinationKnowsThatAQueuedMoveHasStarted(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.requestCreation("p", 1)
	s.stepIntent("p")
	move := &messagepb.Move{
		Id: s.control.allocateID(1, 2), Partition: "p", SourceGroup: 1, DestinationGroup: 2,
		Options: &messagepb.MoveOptions{}, Progress: &messagepb.MoveProgress{State: stateQueued},
	}
	s.control.storeChanges(Actions{Moves: []*clusterpb.MoveRecord{{Move: move, Revision: 1}}})
	s.control.backups = []controlDisks{s.control.clone()}
	sourceBackup := s.groups[1].clone()
	s.commitMove(move.Id, 1, 2)
	late := s.newActivation(move.Id)
	s.restoreControl(0)
	s.restoreGroup(1, sourceBackup)
	_ = s.deliverMessage(late)
	if ids := s.listServingGroups("p"); !slices.Equal(ids, []uint64{2}) {
		t.Errorf("groups %v serve after the activation; expected [2], because the source's partition is suspended", ids)
	}
}

// The source returns and completes the move before it hears of the abort, and then loses its disks.
func TestRevokedMoveThatARebuiltDestinationHasActivatedIsCompleted(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.requestCreation("p", 1)
	s.stepIntent("p")
	move := &messagepb.Move{
		Id: s.control.allocateID(1, 2), Partition: "p", SourceGroup: 1, DestinationGroup: 2,
		Options: &messagepb.MoveOptions{}, Progress: &messagepb.MoveProgress{State: stateQueued},
	}
	s.control.storeChanges(Actions{Moves: []*clusterpb.MoveRecord{{Move: move, Revision: 1}}})
	runTracker := func() {
		for range 30 {
			s.step++
			s.stepTracker(move.Id)
		}
	}
	runTracker()
	s.groups[1].isDown = true
	s.stepPoll(s.groups[1])
	s.stepPoll(s.groups[1]) // The second failure is an outage.
	s.cancelMove(move.Id)
	runTracker()
	if record := s.control.Moves[move.Id]; !record.IsAbortPending {
		t.Fatalf("the move's record is {%v}; expected a pending abort", record)
	}
	s.injectFault(eventRebuild, s.groups[2])
	s.groups[1].isDown = false
	for range 10 {
		s.stepMover(s.groups[1], move.Id)
	}
	s.injectFault(eventRebuild, s.groups[1])
	s.runControl()
	runTracker()
	if ids, entry := s.listServingGroups("p"), s.control.Entries["p"]; !slices.Equal(ids, []uint64{2}) || entry.GetGroup() != 2 {
		t.Errorf("groups %v serve, and the directory has {%v}; expected group 2 in both", ids, entry)
	}
}

func TestQuarantineOfAnEarlierRestoreIsRefused(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	late := s.restoreTwice(func(command *clusterpb.Command) bool { return command.GetQuarantinePartition() != nil })
	if late.command == nil || s.deliverMessage(late) == nil {
		t.Errorf("the first recovery has proposed {%v}; expected a quarantine that the second one refuses", late.command)
	}
}
