package control

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestCreationNamesThePolledTermAndSucceedsAfterAnElection(t *testing.T) {
	c := startRestorableCluster(t)
	current, owner := c.waitForSession().session.Load(), c.groups[1]
	target, err := current.getGroup(1)
	requireNoError(t, err)
	owner.runLocked(func() { owner.catalog.RecordTerm(1, 1) })
	current.refreshGroup(t.Context(), target, time.Now())
	late := &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: &clusterpb.CreatePartition{Partition: "late", Id: 9}}}
	requireNoError(t, current.authorizeCommand(target, late))
	owner.runLocked(func() { owner.catalog.RecordTerm(2, 2) })
	if _, err := owner.applyCommand(late); err == nil {
		t.Errorf("group 1 has applied {%v} in term 2", late)
	}
	c.createPartition("q", 1)
}
