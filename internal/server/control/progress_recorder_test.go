package control

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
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

func TestProgressRecorderKeepsItsEvidence(t *testing.T) {
	for name, edit := range map[string]func(*bulkmoverpb.GroupStatus){
		"an unchecked leader": func(status *bulkmoverpb.GroupStatus) {
			status.Nodes[0].SyncedTerm, status.Incarnation = 0, 8
		},
		"an earlier restore": func(status *bulkmoverpb.GroupStatus) {
			status.RestoreCount, status.CommittedIndex = 0, 99
		},
		"a silent follower": func(status *bulkmoverpb.GroupStatus) {
			status.Nodes[1].SyncedTerm, status.Nodes[1].SyncedIndex = 0, 0
		},
		"an older membership": func(status *bulkmoverpb.GroupStatus) {
			status.CommittedIndex, status.Nodes = 9, status.Nodes[:1]
		},
		"a superseded group": func(status *bulkmoverpb.GroupStatus) { status.Incarnation = 7 },
	} {
		w, status := newProgressRecorder(map[uint64]*clusterpb.GroupProgress{}), newProgressStatus(1, 10)
		w.recordStatus(&bulkmoverpb.GroupStatus{Id: 1, LeaderNodeId: 4, Incarnation: 7, Nodes: status.Nodes})
		status.RestoreCount = 1
		w.recordStatus(status)
		expected := w.getProgress(1)
		requireEqual(t, "the recorded index", expected.AcknowledgedStates[5<<32].GetMatchIndex(), 10)
		edit(status)
		w.recordStatus(status)
		if actual := w.getProgress(1); actual != expected {
			t.Errorf("%s changed the record from %v to %v", name, expected, actual)
		}
	}
}

func TestProgressRecorderStoresOnlyChangedGroups(t *testing.T) {
	const groupCount, index, maxSaveBytes = 333, 1 << 40, 64 << 10
	loaded := newProgressRecorder(map[uint64]*clusterpb.GroupProgress{})
	for groupID := range uint64(groupCount) {
		loaded.recordStatus(newProgressStatus(groupID+1, index))
	}
	saveBytes := 0
	for _, progress := range loaded.listUnsavedProgress() {
		saveBytes += len(formatProgressKey(progress.Group)) + proto.Size(progress)
	}
	if t.Logf("the records of %d groups are %d bytes", groupCount, saveBytes); saveBytes > maxSaveBytes {
		t.Errorf("the limit is %d bytes", maxSaveBytes)
	}
	w := newProgressRecorder(loaded.progress)
	w.recordStatus(newProgressStatus(1, index))
	w.recordStatus(newProgressStatus(2, index+1))
	w.raiseCommittedIndex(3, index+1)
	requireEqual(t, "the number of unsaved records", len(w.listUnsavedProgress()), 2)
}

// The fake groups' polls carry no progress, so only the operations themselves raise the record.
func TestOwnershipChangeIsRecordedBeforeItsAcknowledgement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, Config{})
	w, source := c.waitForSession().session.Load().recorder, c.groups[1]
	w.recordStatus(newProgressStatus(1, 1))
	requireRecorded := func() {
		t.Helper()
		var index uint64
		source.runLocked(func() { index = source.index })
		requireEqual(t, "the recorded commit index", w.getProgress(1).CommittedIndex, index)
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
