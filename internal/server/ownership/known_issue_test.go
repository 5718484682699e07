package ownership

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/ownership-reconciler.md.

func (s script) expectTwoOwners() {
	s.t.Helper()
	var violation error
	if ids := s.listServingGroups("p"); len(ids) > 1 {
		violation = fmt.Errorf(`groups %v serve partition "p"`, ids)
	}
	knownissue.ExpectFailure(s.t, violation)
}

// restoreAndCreate restores the control group's first backup, and then creates "p" in group 2.
func (s script) restoreAndCreate() {
	s.restoreControl(0)
	s.runControl()
	s.requestCreation("p", 2)
	s.stepIntent("p")
}

func TestKnownIssueCommandOfARestoredControlGroupGivesTwoOwners(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.control.backups = []controlDisks{s.control.clone()}
	s.requestCreation("p", 1)
	late := message{groupID: 1, command: newCreateCommand("p", s.control.LastID), expectedHistory: s.control.groups[1].History.Encode()}
	s.restoreAndCreate()
	_ = s.deliverMessage(late)
	s.expectTwoOwners()
}

func TestKnownIssueActivationOfARestoredSourceGivesTwoOwners(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.applyCommand(1, newCreateCommand("p", 1))
	backup := s.groups[1].clone()
	s.commitMove(2, 1, 2)
	late := &clusterpb.Activate{MoveId: 2, Partition: "p", Attempt: s.groups[1].catalog.GetMove(2).Attempt}
	s.restoreGroup(1, backup)
	_ = s.deliverMessage(message{groupID: 2, senderID: 1, command: &clusterpb.Command{Kind: &clusterpb.Command_Activate{Activate: late}}})
	s.expectTwoOwners()
}

func TestKnownIssueAbandonedControlBackupGivesTwoOwners(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.control.backups = []controlDisks{s.control.clone()}
	s.requestCreation("q", 2)
	s.requestCreation("p", 1)
	s.control.backups = append(s.control.backups, s.control.clone())
	s.restoreAndCreate()
	s.restoreControl(1)
	s.runControl()
	s.stepIntent("p")
	s.expectTwoOwners()
}

func TestKnownIssueCreationDeletesAQuarantinedCopyAtClusterVersion4(t *testing.T) {
	t.Parallel()
	s := script{newSimulation(0, Reconcile), t} // An even seed has version 4.
	s.applyCommand(1, newCreateCommand("p", 1))
	s.applyCommand(1, newQuarantine(Claim{GroupID: 1, Name: "p", OperationID: 1}, 1).Command)
	_ = s.deliverMessage(message{groupID: 1, command: newCreateCommand("p", 2)})
	var violation error
	if s.groups[1].catalog.GetStore(1) == nil {
		violation = errors.New("creation 2 has deleted the quarantined store 1")
	}
	knownissue.ExpectFailure(t, violation)
}

// The seed restores both groups of a move. It shows that only while the simulation's draws stay the same.
func TestKnownIssueLateActivationOfAnEarlierAttemptGivesTwoOwners(t *testing.T) {
	t.Parallel()
	var violation error
	if found := newSimulation(101382, Reconcile).runSteps(); strings.Contains(found, "two owners") {
		violation = errors.New(found)
	}
	knownissue.ExpectFailure(t, violation)
}
