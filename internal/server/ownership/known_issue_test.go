package ownership

import (
	"fmt"
	"testing"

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
