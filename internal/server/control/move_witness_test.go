package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// startWitnessedMove begins a move of p to group 2, once the logs of both groups are recorded.
func (c *testCluster) startWitnessedMove() *bulkmoverpb.Move {
	c.waitForAnsweredPoll(1)
	c.waitForAnsweredPoll(2)
	move := c.startMove("p", 2, nil)
	c.beginMove(move)
	return move
}

func (c *testCluster) fetchProgress(request *clusterpb.GetGroupProgressRequest) *clusterpb.GroupProgress {
	progress, err := RecorderServer{Service: c.waitForSession()}.GetGroupProgress(c.t.Context(), request)
	requireNoError(c.t, err)
	return progress
}

func TestUnprovenSourceIsCheckedAgainstItsDestination(t *testing.T) {
	t.Parallel()
	for name, hasLeader := range map[string]bool{"its leader": true, "its waiting logs": false} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			move := c.startWitnessedMove()
			c.groups[1].setLeader(0)
			c.groups[2].setLeader(0)
			c.groups[1].runLocked(func() { c.groups[1].index += 100 })
			freezeIndex := c.prepareMove(move)
			request := &clusterpb.GetGroupProgressRequest{Group: 1, IsLogUnproven: true}
			waitUntil(t, "a new leader waits for group 2", func() bool {
				c.log.changeLeader()
				return slices.Equal(c.fetchProgress(request).AwaitedGroups, []uint64{2})
			})
			if hasLeader {
				c.resumeGroup(2)
			}
			waitUntil(t, "the record has the freeze", func() bool {
				for _, node := range c.groups[2].nodes[:2] {
					report := &clusterpb.GetGroupProgressRequest{Group: 2, NodeId: node.Id, FenceReason: "unproven", LogEnd: &clusterpb.LogPosition{}}
					if c.groups[2].runLocked(func() { report.WitnessedIndexes = c.groups[2].catalog.GetWitnessedIndexes() }); !hasLeader {
						c.fetchProgress(report)
					}
				}
				progress := c.fetchProgress(request)
				return len(progress.AwaitedGroups) == 0 && progress.CommittedIndex >= freezeIndex
			})
		})
	}
}

func TestWitnessedIndexDoesNotOutlastARestore(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startWitnessedMove()
	current := c.waitForSession().session.Load()
	record, _ := current.getMoveSpec(move.Id)
	const index = 1000
	current.recordWitnessedIndex(record, 1, index)
	requireEqual(t, "the committed index", current.recorder.GetProgress(1).CommittedIndex, index)
	c.restoreGroup(1, func() {})
	current.recordWitnessedIndex(record, 1, index)
	requireEqual(t, "whether the restored group needs the index", current.recorder.GetProgress(1).CommittedIndex >= index, false)
}

func TestDestinationThatReturnsEndsARollbackUnderTheSameControlLeader(t *testing.T) {
	t.Parallel()
	for name, isAborted := range map[string]bool{"running move": false, "aborted move": true} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			move := c.startWitnessedMove()
			restoreSource := c.backUpCatalog(1)
			c.groups[1].setLeader(0)
			c.groups[2].setLeader(0)
			c.commitMove(move)
			restoreSource()
			c.resumeGroup(1)
			if isAborted {
				mustCall(c, (*Service).CancelMove, &bulkmoverpb.MoveRequest{Id: move.Id})
			}
			c.resumeGroup(2)
			c.waitForConflict(1, "stopped serving 1 of")
			c.requireQuarantined("p", 1, 2)
			c.waitForState(move.Id, stateCompleted)
			c.requireRoute("p", 2, 2)
			c.createPartition("later", 1)
		})
	}
}

func TestMoveRemainsAWitnessAfterARestoreOrAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, restoredID := range map[string]uint64{"upgrade": 0, "restored source": 1, "restored destination": 2} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			move := c.startWitnessedMove()
			current := c.waitForSession().session.Load()
			if restoredID != 0 {
				c.restoreGroup(restoredID, func() {})
			} else {
				requireNoError(t, current.editMoveRecord(move.Id,
					func(record *clusterpb.MoveRecord) { record.SourceHistory, record.DestinationHistory = nil, nil }))
			}
			const index = 1000
			for _, groupID := range []uint64{1, 2} {
				waitUntil(t, "the witnessed index is recorded", func() bool {
					record, _ := current.getMoveSpec(move.Id)
					current.recordWitnessedIndex(record, groupID, index)
					return current.recorder.GetProgress(groupID).CommittedIndex == index
				})
			}
		})
	}
}

func TestWitnessIsConsultedWithoutANewPoll(t *testing.T) {
	c := startRestorableCluster(t)
	move := c.startWitnessedMove()
	current := c.waitForSession().session.Load()
	record, _ := current.getMoveSpec(move.Id)
	polled, err := current.getGroup(2)
	requireNoError(t, err)
	// No poller serves this copy of the group.
	witness := &group{id: polled.id, leader: polled.leader, latest: polled.getLatestPoll()}
	waitUntil(t, "the witness has answered", func() bool { return current.consultLeader(t.Context(), record, witness) == nil })
}

// waitForAwaitedGroups waits until a node of group 1 with an unproven log must wait for exactly expectedIDs.
func (c *testCluster) waitForAwaitedGroups(expectedIDs ...uint64) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("the awaited groups are %v", expectedIDs), func() bool {
		return slices.Equal(c.fetchProgress(&clusterpb.GetGroupProgressRequest{Group: 1, IsLogUnproven: true}).AwaitedGroups, expectedIDs)
	})
}

func TestRolledBackSourceWaitsWhileItsOnlyWitnessIsDown(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(*testCluster){
		"declared lost": func(c *testCluster) { c.declareLost(2) },
		"rebuilt":       func(c *testCluster) { c.rebuildAsNewIncarnation(2) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			move := c.startWitnessedMove()
			c.groups[1].setLeader(0)
			c.groups[2].setLeader(0)
			c.groups[1].runLocked(func() { c.groups[1].index += 100 })
			c.prepareMove(move)
			current := c.waitForSession().session.Load()
			waitUntil(t, "group 2 is unavailable", func() bool { return current.getOutages().includes(2) })
			current.mutex.Lock()
			current.outages = outages{2: time.Now().Add(-24 * time.Hour)}
			current.mutex.Unlock()
			requireEqual(t, "the awaited groups after an outage of 24 h", fmt.Sprint(current.fetchObservedIndexes(t.Context(), 1)), "[2]")
			endWait(c)
			c.waitForAwaitedGroups()
		})
	}
}

func TestWitnessWhoseRestoreWaitsForTheStartingGroupAnswers(t *testing.T) {
	c := startRestorableCluster(t)
	c.startWitnessedMove()
	restoreRecords, previous := c.backUpRecords(), c.waitForSession().session.Load()
	c.groups[1].setLeader(0)
	c.groups[2].setLeader(0)
	restoreRecords()
	<-previous.ctx.Done()
	c.waitForAwaitedGroups(2)
	c.startRestore(2, func() {})
	c.requireRestorePending(2)
	c.waitForAwaitedGroups()
}

// The witness's other voter runs, so it sends no log, and it cannot lead alone.
func TestOneWaitingLogAnswersForAWitnessWithTwoVoters(t *testing.T) {
	c := startRestorableCluster(t)
	c.startWitnessedMove()
	nodes := c.groups[2].nodes
	c.applyCommand(2, &clusterpb.Command{Kind: &clusterpb.Command_ChangeMember{
		ChangeMember: &clusterpb.ChangeMember{Action: clusterpb.ChangeMember_ACTION_REMOVE_MEMBER, NodeId: nodes[2].Id},
	}})
	waitUntil(t, "a poll has recorded the membership", func() bool { return len(c.pollGroup(2).status.GetNodes()) == 2 })
	c.groups[1].setLeader(0)
	c.groups[2].setLeader(0)
	c.waitForAwaitedGroups(2)
	waitUntil(t, "group 2 has answered", func() bool {
		c.fetchProgress(&clusterpb.GetGroupProgressRequest{Group: 2, NodeId: nodes[0].Id, FenceReason: "unproven", LogEnd: &clusterpb.LogPosition{}})
		return len(c.fetchProgress(&clusterpb.GetGroupProgressRequest{Group: 1, IsLogUnproven: true}).AwaitedGroups) == 0
	})
}
