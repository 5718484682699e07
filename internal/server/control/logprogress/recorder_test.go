package logprogress

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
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
		w, status := NewRecorder(map[uint64]*clusterpb.GroupProgress{}), newProgressStatus(1, 10)
		w.RecordStatus(&bulkmoverpb.GroupStatus{Id: 1, LeaderNodeId: 4, Incarnation: 7, Nodes: status.Nodes})
		status.RestoreCount = 1
		w.RecordStatus(status)
		expected := w.GetProgress(1)
		if index := expected.AcknowledgedStates[5<<32].GetMatchIndex(); index != 10 {
			t.Fatalf("the recorded index is %d; expected 10", index)
		}
		edit(status)
		w.RecordStatus(status)
		if actual := w.GetProgress(1); actual != expected {
			t.Errorf("%s changed the record from %v to %v", name, expected, actual)
		}
	}
}

func TestProgressRecorderStoresOnlyChangedGroups(t *testing.T) {
	const groupCount, index, maxSaveBytes = 333, 1 << 40, 64 << 10
	loaded := NewRecorder(map[uint64]*clusterpb.GroupProgress{})
	for groupID := range uint64(groupCount) {
		loaded.RecordStatus(newProgressStatus(groupID+1, index))
	}
	saveBytes := 0
	for _, progress := range loaded.ListUnsavedProgress() {
		saveBytes += len(controlrecord.FormatProgressKey(progress.Group)) + proto.Size(progress)
	}
	if t.Logf("the records of %d groups are %d bytes", groupCount, saveBytes); saveBytes > maxSaveBytes {
		t.Errorf("the limit is %d bytes", maxSaveBytes)
	}
	w := NewRecorder(loaded.progress)
	w.RecordStatus(newProgressStatus(1, index))
	w.RecordStatus(newProgressStatus(2, index+1))
	w.RaiseCommittedIndex(3, index+1)
	if count := len(w.ListUnsavedProgress()); count != 2 {
		t.Errorf("%d records are unsaved; expected 2", count)
	}
}
