package logprogress

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestPollRepeatsTheLeadersAnswerOnlyInItsHistory(t *testing.T) {
	progress := &clusterpb.GroupProgress{Incarnation: 1}
	answer := NewAnswer(&bulkmoverpb.GroupStatus{Incarnation: 1, LeaderNodeId: 2, Nodes: []*bulkmoverpb.NodeStatus{
		{Id: 1, ReplicaId: 10, SyncedTerm: 3, SyncedIndex: 8}, {Id: 2, ReplicaId: 20, SyncedTerm: 3, SyncedIndex: 7},
	}})
	if polled := answer.AddTo(progress); polled.AnsweringReplicaId != 20 || polled.AnsweredState.GetMatchIndex() != 7 || progress.AnsweredState != nil {
		t.Errorf("the poll has {%v} and the record {%v}; expected index 7 of replica 20 in the poll only", polled, progress)
	}
	for _, later := range []*clusterpb.GroupProgress{{Incarnation: 2}, {Incarnation: 1, RestoreCount: 1}} {
		if polled := answer.AddTo(later); polled.AnsweredState != nil {
			t.Errorf("the poll of another history has {%v}", polled)
		}
	}
}
