package control

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// rebuildOldRecords rebuilds records that have one dropped partition, and lack more than one write can hold. It returns the
// number of steps that the rebuild has taken.
func rebuildOldRecords(t *testing.T, kind faultKind, faultStep int) (stepCount int) {
	const partitionCount = 2000
	c := startCluster(t, 2, Config{})
	for _, group := range c.groups[1:] {
		group.runLocked(func() { group.incarnation = group.id })
	}
	c.createPartition("dropped", 1)
	formatName := func(index uint64) string { return fmt.Sprint(strings.Repeat("p", 250), index) }
	for index := range uint64(partitionCount) {
		creation := &clusterpb.CreatePartition{Partition: formatName(index), Id: 10 + index}
		_, err := c.groups[1+index%2].applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: creation}})
		requireNoError(t, err)
	}
	_, err := c.groups[1].applyCommand(&clusterpb.Command{
		Kind: &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{Partition: "dropped", Id: 2}},
	})
	requireNoError(t, err)
	waitUntil(t, "the records are old", func() bool { return c.waitForSession().session.Load().findOldRecords() != "" })

	c.log.runLocked(func() { c.log.stepCount, c.log.faultStep, c.log.faultKind = 0, faultStep, kind })
	report := mustCall(c, (*Service).RebuildControlGroup, &bulkmoverpb.RebuildControlGroupRequest{})
	c.log.runLocked(func() { stepCount, c.log.faultStep = c.log.stepCount, 0 })
	requireEqual(t, "partition_count", report.PartitionCount, partitionCount)

	c.log.changeLeader()
	for index := range uint64(partitionCount) {
		c.requireRoute(formatName(index), 1+index%2, 1)
	}
	requireRefusal(c, (*Service).Lookup, &bulkmoverpb.LookupRequest{Partition: "dropped"}, reasonNotFound, "does not exist")
	created := mustCall(c, (*Service).CreatePartition, &bulkmoverpb.CreatePartitionRequest{Name: "later", Group: 2})
	requireEqual(t, "creation_id", created.CreationId, report.LastId+1)
	return stepCount
}

func TestRebuildSurvivesAFaultAtEachStep(t *testing.T) {
	t.Parallel()
	stepCount := rebuildOldRecords(t, noFault, 0)
	var runs errgroup.Group
	runs.SetLimit(8)
	for _, kind := range []faultKind{faultDelayed, faultLeaderChangeAfter} {
		for step := 1; step <= stepCount; step++ {
			runs.Go(func() error {
				t.Run(fmt.Sprintf("%s_at_%d", kind, step), func(t *testing.T) { rebuildOldRecords(t, kind, step) })
				return nil
			})
		}
	}
	requireNoError(t, runs.Wait())
}

// rebuildAfterForgottenMove returns the creation_id of a partition with ID 1, after a move of which its source has no record.
func rebuildAfterForgottenMove(t *testing.T) uint64 {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	for _, group := range c.groups[1:] {
		group.runLocked(func() { group.incarnation = group.id })
	}
	c.createPartition("p", 1)
	const moveID = 10
	c.applyCommand(1, &clusterpb.Command{Kind: &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{Partition: "p", Id: 2}}})
	for _, command := range []*clusterpb.Command{
		{Kind: &clusterpb.Command_BeginIncoming{
			BeginIncoming: &clusterpb.BeginIncoming{MoveId: moveID, Partition: "p", Epoch: 2},
		}},
		{Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{MoveId: moveID, Partition: "p", PrepareAttempt: 1}}},
		{Kind: &clusterpb.Command_Activate{Activate: &clusterpb.Activate{MoveId: moveID, Partition: "p", Summary: newFakeSummary()}}},
	} {
		c.applyCommand(2, command)
	}
	waitUntil(t, "the records are old", func() bool { return c.waitForSession().session.Load().findOldRecords() != "" })
	mustCall(c, (*Service).RebuildControlGroup, &bulkmoverpb.RebuildControlGroupRequest{})
	return mustCall(c, (*Service).GetPartition, &bulkmoverpb.PartitionRequest{Name: "p"}).CreationId
}

// See journal/control-rebuild.md.
func TestKnownIssueRebuildChangesTheCreationIDAfterAMoveAtClusterVersion4(t *testing.T) {
	var violation error
	if creationID := rebuildAfterForgottenMove(t); creationID != 1 {
		violation = fmt.Errorf("creation_id is %d; expected 1", creationID)
	}
	knownissue.ExpectFailure(t, violation)
}
