package control

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// backUpRecords returns a function that starts the control group on its present records.
func (c *testCluster) backUpRecords() (restoreRecords func()) {
	var backup map[string][]byte
	c.log.runLocked(func() { backup = maps.Clone(c.log.records) })
	return func() {
		c.log.runLocked(func() {
			c.log.records, c.log.term, c.log.unprovenStartID = maps.Clone(backup), c.log.term+1, c.log.unprovenStartID+1
		})
	}
}

func (c *testCluster) declareLost(groupID uint64) {
	mustCall(c, (*Service).AcceptRestore, &bulkmoverpb.AcceptRestoreRequest{LostGroups: []uint64{groupID}})
}

func (c *testCluster) waitForConflict(groupID uint64, expectedText string) {
	c.t.Helper()
	waitUntil(c.t, "the status has "+expectedText, func() bool {
		return strings.Contains(fmt.Sprint(mustCall(c, (*Service).GetStatus, nil).Groups[groupID].Conflicts), expectedText)
	})
}

// requireRestorePending requires that the control group reads a restored group, and does not let it serve.
func (c *testCluster) requireRestorePending(groupID uint64) {
	c.t.Helper()
	current := c.waitForSession().session.Load()
	target, err := current.getGroup(groupID)
	requireNoError(c.t, err)
	waitUntil(c.t, "the group has answered", func() bool { return current.refreshGroup(c.t.Context(), target, time.Now()).status != nil })
	if current.findOldRecords() != "" {
		_, err := current.reconcileGroups(inspectRecords(current, func(records *ownership.Records) []uint64 { return records.Groups.ListGroupIDs() })...)
		requireNoError(c.t, err)
	}
	var restoreCount uint64
	c.groups[groupID].runLocked(func() { restoreCount = c.groups[groupID].catalog.GetRestoreCount() })
	requireEqual(c.t, "the group's restore count", restoreCount, 0)
}

func (c *testCluster) requireQuarantined(name string, holderID, ownerID uint64) {
	c.t.Helper()
	record := c.groups[holderID].getPartition(name)
	requireEqual(c.t, "whether the superseded copy is served", c.groups[holderID].isServing(name), false)
	requireEqual(c.t, "whether the superseded copy exists", record.StoreId != 0, true)
	requireEqual(c.t, "the redirect", record.Redirect.GetId(), ownerID)
	requireEqual(c.t, "whether the owner serves", c.groups[ownerID].isServing(name), true)
}

func TestUnprovenRecordsDecideNothingUntilEveryGroupHasReported(t *testing.T) {
	c := startRestorableCluster(t)
	restoreRecords := c.backUpRecords()
	c.createPartition("later", 2)
	c.groups[2].setLeader(0)
	restoreRecords()
	creation := &bulkmoverpb.CreatePartitionRequest{Name: "later", Group: 1}
	for range 2 {
		c.waitForConflict(0, "--lost-groups 2'")
		_, creationError := c.getLeader().CreatePartition(t.Context(), creation)
		_, lookupError := c.getLeader().Lookup(t.Context(), &bulkmoverpb.LookupRequest{Partition: "later"})
		_, descriptionError := c.getLeader().GetPartition(t.Context(), &bulkmoverpb.PartitionRequest{Name: "later"})
		for _, err := range []error{creationError, lookupError, descriptionError} {
			requireEqual(t, fmt.Sprint("the reason of ", err), getReason(err), bulkmoverpb.Refusal_REASON_UNAVAILABLE)
		}
		c.log.changeLeader()
	}
	c.resumeGroup(2)
	requireRefusal(c, (*Service).CreatePartition, creation, reasonInvalid, "disks are old")
}

func TestUnprovenRecordsRepeatNoCreation(t *testing.T) {
	c := startRestorableCluster(t)
	c.groups[1].setLeader(0)
	waitUntil(t, "the creation is recorded", func() bool {
		_, _ = c.getLeader().CreatePartition(newShortContext(t), &bulkmoverpb.CreatePartitionRequest{Name: "later", Group: 1})
		return c.waitForSession().session.Load().getEntry("later") != nil
	})
	restoreRecords := c.backUpRecords()
	c.resumeGroup(1)
	waitUntil(t, "the creation has ended", func() bool {
		return c.waitForSession().session.Load().getEntry("later").State == clusterpb.DirectoryEntry_STATE_ACTIVE
	})
	c.completeMove(c.startMove("later", 2, nil))
	c.groups[2].setLeader(0)
	c.rebuildGroup(1)
	restoreRecords()
	c.stopGroup(2) // This outlasts the delay of a creation after a change of the leader.
	requireEqual(t, "whether the rebuilt group has created the partition again", c.groups[1].isServing("later"), false)
}

func TestReportsAndLostGroupsOutlastTheControlLeader(t *testing.T) {
	c := startRestorableCluster(t)
	c.backUpRecords()()
	c.createPartition("after-reports", 1)
	requireRefusal(c, (*Service).AcceptRestore, &bulkmoverpb.AcceptRestoreRequest{LostGroups: []uint64{9}}, reasonNotFound, "group 9")
	c.groups[2].setLeader(0)
	c.log.changeLeader()
	c.createPartition("during-outage", 1)

	c.backUpRecords()()
	c.declareLost(2)
	c.log.changeLeader()
	c.createPartition("after-declaration", 1)
}

func TestLogsOfAWaitingMajorityCountAsAReport(t *testing.T) {
	c := startRestorableCluster(t)
	c.groups[1].setLeader(0)
	c.backUpRecords()()
	current := c.waitForSession().session.Load()
	target, err := current.getGroup(1)
	requireNoError(t, err)
	reportLogs := func(highestIDs ...uint64) (isReported bool) {
		for index, id := range highestIDs {
			_, err := RecorderServer{Service: c.getLeader()}.GetGroupProgress(t.Context(), &clusterpb.GetGroupProgressRequest{
				Group: 1, NodeId: c.groups[1].nodes[index].Id, FenceReason: "unproven", HighestOperationId: &id,
			})
			requireNoError(t, err)
		}
		return current.getGroupRecord(target).ReportedStartId != 0
	}
	requireEqual(t, "the result of one log", reportLogs(1), false)
	requireEqual(t, "the result of a log with an unknown operation", reportLogs(1, 2), false)
	waitUntil(t, "two logs count", func() bool { return reportLogs(1, 1) })
}

func TestRestoredGroupNeverServesAPartitionThatAnotherGroupOwns(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"simultaneous backups", "staggered backups", "restored owner", "queued move"} {
		t.Run(variant, func(t *testing.T) {
			c := startRestorableCluster(t)
			var move *bulkmoverpb.Move
			if variant == "queued move" {
				move = c.startMove("p", 2, &bulkmoverpb.MoveOptions{Paused: true})
			}
			restoreRecords := c.backUpRecords()
			if variant == "staggered backups" {
				c.createPartition("later", 1)
			}
			restoreSource := c.backUpCatalog(1)
			if move == nil {
				move = c.startMove("p", 2, nil)
			}
			mustCall(c, (*Service).UpdateMove, &bulkmoverpb.UpdateMoveRequest{Id: move.Id, Paused: new(false)})
			c.completeMove(move)
			c.groups[1].setLeader(0)
			c.groups[2].setLeader(0)
			restoreRecords()
			c.startRestore(1, restoreSource)
			c.requireRestorePending(1)

			if variant == "restored owner" {
				c.restoreGroup(2, func() {})
			}
			c.resumeGroup(2)
			c.waitForForcedRecovery(1)
			c.requireQuarantined("p", 1, 2)
			c.waitForConflict(1, "stopped serving 1 of")
		})
	}
}

func TestLostGroupThatReturnsStopsServingARecreatedPartition(t *testing.T) {
	c := startRestorableCluster(t)
	restoreRecords := c.backUpRecords()
	c.createPartition("unique", 2)
	c.createPartition("later", 2)
	c.groups[2].setLeader(0)
	restoreRecords()
	c.declareLost(2)
	c.createPartition("later", 1)
	c.resumeGroup(2)
	c.waitForConflict(2, "stopped serving 1 of")
	c.requireQuarantined("later", 2, 1)
	requireEqual(t, "the partitions of group 2", fmt.Sprint(c.groups[2].listOwnedPartitions()), "[unique]")
}

func TestOldRecordsDoNotReviveAPartitionThatTheyHaveDropped(t *testing.T) {
	c := startRestorableCluster(t)
	restoreCatalog := c.backUpCatalog(1)
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	restoreRecords := c.backUpRecords()
	c.createPartition("later", 2)
	restoreRecords()
	c.restoreGroup(1, restoreCatalog)
	requireEqual(t, "whether the dropped partition is served", c.groups[1].isServing("p"), false)
}

func TestRollbackIntoAnActivatedMoveLeavesOneOwner(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.beginMove(move)
	restoreRecords, restoreSource := c.backUpRecords(), c.backUpCatalog(1)
	c.completeMove(move)
	restoreSource()
	restoreRecords()
	c.waitForConflict(1, "stopped serving 1 of")
	c.requireQuarantined("p", 1, 2)
}

func TestRestoredLaterOwnerWinsUnlessItHasConfirmedTheRecords(t *testing.T) {
	t.Parallel()
	for _, ownerID := range []uint64{1, 2} {
		t.Run(fmt.Sprint("owner ", ownerID), func(t *testing.T) {
			c := startRestorableCluster(t)
			restoreRecords, restoreSource, restoreEmpty := c.backUpRecords(), c.backUpCatalog(1), c.backUpCatalog(2)
			c.completeMove(c.startMove("p", 2, nil))
			restoreOwner := c.backUpCatalog(2)
			c.groups[2].setLeader(0)
			restoreSource()
			restoreRecords()
			if ownerID == 1 {
				// The cluster goes on without the move, which abandons the copy in group 2.
				restoreEmpty()
				c.resumeGroup(2)
				c.createPartition("confirmed", 1)
			}
			c.restoreGroup(2, restoreOwner)
			c.requireQuarantined("p", 3-ownerID, ownerID)
		})
	}
}

func TestNewLeaderFindsASourceThatWasRolledBackUnnoticed(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startMove("p", 2, nil)
	c.beginMove(move)
	restoreSource := c.backUpCatalog(1)
	c.groups[1].setLeader(0)
	c.groups[2].setLeader(0)
	c.commitMove(move)
	restoreSource()
	c.log.changeLeader()
	c.waitForSession()
	c.resumeGroup(1)
	c.resumeGroup(2)
	c.waitForConflict(1, "stopped serving 1 of")
	c.requireQuarantined("p", 1, 2)
}
