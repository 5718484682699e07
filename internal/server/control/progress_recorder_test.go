package control

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// newProgressStatus returns the answer of a group whose three nodes have synced index.
func newProgressStatus(groupID, index uint64) *bulkmoverpb.GroupStatus {
	status := &bulkmoverpb.GroupStatus{
		Id:             groupID,
		LeaderNodeId:   3*groupID + 1,
		Incarnation:    groupID << 32,
		CommittedIndex: index,
	}
	for nodeID := 3*groupID + 1; nodeID <= 3*groupID+3; nodeID++ {
		node := &bulkmoverpb.NodeStatus{Id: nodeID, ReplicaId: nodeID << 32, SyncedTerm: 2, SyncedIndex: index}
		status.Nodes = append(status.Nodes, node)
	}
	return status
}

// The fake groups' polls carry no progress, so only the operations themselves raise the record.
func TestOwnershipChangeIsRecordedBeforeItsAcknowledgement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	w, source := c.waitForSession().session.Load().recorder, c.groups[1]
	w.RecordStatus(newProgressStatus(1, 1))
	requireRecorded := func() {
		t.Helper()
		var index uint64
		source.runLocked(func() { index = source.index })
		requireEqual(t, "the recorded commit index", w.GetProgress(1).CommittedIndex, index)
	}
	c.createPartition("moved", 1)
	c.createPartition("dropped", 1)
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "dropped"})
	requireRecorded()
	c.completeMove(c.startMove("moved", 2, nil))
	requireRecorded()
}

func TestRestoreNeedsFencedGroupWithoutLeader(t *testing.T) {
	t.Parallel()
	c, request := startCluster(t, 1, Config{}), &bulkmoverpb.AcceptRestoreRequest{Group: 1}
	requireRefusal(c, (*Service).AcceptRestore, &bulkmoverpb.AcceptRestoreRequest{}, reasonInvalid, "control group")
	requireRefusal(c, (*Service).AcceptRestore, request, reasonInvalid, "has a leader")
	c.groups[1].setLeader(0)
	requireRefusal(c, (*Service).AcceptRestore, request, reasonInvalid, "no running node")
}
