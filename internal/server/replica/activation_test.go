package replica

import (
	"context"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The source of this move has no node, so nothing confirms its commit.
func TestOnlyAGroupWithItsFirstHistoryTrustsAnActivation(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	s := newSteppedLoop(t, r)
	begin := &clusterpb.BeginIncoming{MoveId: testMoveID, Partition: testPartition, Epoch: 2, Source: &clusterpb.GroupAddress{Id: 7}}
	s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}}, 2, 2)
	prepare := &clusterpb.Ingest{MoveId: testMoveID, Partition: testPartition, PrepareAttempt: 9}
	s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_Ingest{Ingest: prepare}}, 2, 2)
	s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_ApplyDirectoryOwnership{
		ApplyDirectoryOwnership: &clusterpb.ApplyDirectoryOwnership{RestoreCount: 1},
	}}, 2, 2)
	r.leadership.Store(&Leadership{NodeID: 1, Term: 2, IsLeader: true})
	r.config.GetGroupProgress = func(context.Context, *clusterpb.GetGroupProgressRequest) (*clusterpb.GroupProgress, error) {
		return &clusterpb.GroupProgress{}, nil
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	activate := &clusterpb.Activate{MoveId: testMoveID, Partition: testPartition, Attempt: 9}
	for name, test := range map[string]struct {
		restoreCount uint64
		progress     *clusterpb.GroupProgress
		isRefused    bool
	}{
		"first history":          {0, &clusterpb.GroupProgress{Incarnation: r.getIncarnation()}, false},
		"restored":               {1, &clusterpb.GroupProgress{Incarnation: r.getIncarnation()}, true},
		"rebuilt":                {0, &clusterpb.GroupProgress{Incarnation: r.getIncarnation(), SupersededIncarnations: []uint64{3}}, true},
		"rebuilt since the call": {0, &clusterpb.GroupProgress{Incarnation: r.getIncarnation() + 1}, true},
		"no control record":      {0, nil, true},
	} {
		r.peers.restoreCount = test.restoreCount
		r.peers.findings.Control.Progress = test.progress
		_, err := r.Propose(canceled, &clusterpb.Command{Kind: &clusterpb.Command_Activate{Activate: activate}})
		if err == nil || strings.Contains(err.Error(), "has confirmed the commit") != test.isRefused {
			t.Errorf("%s: Propose has returned %v; expected a refusal: %t", name, err, test.isRefused)
		}
	}
}

func TestRestoredSourceEndsNoCutoverAttempt(t *testing.T) {
	r, _ := newTestReplica(t, newVoters(3))
	s := newSteppedLoop(t, r)
	s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{
		CreatePartition: &clusterpb.CreatePartition{Partition: "moving", Id: 100},
	}}, 2, 2)
	s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_PutMove{
		PutMove: &clusterpb.MoveSpec{Id: 101, Partition: "moving", Destination: &clusterpb.GroupAddress{Id: 7}},
	}}, 2, 2)
	r.leadership.Store(&Leadership{NodeID: 1, Term: 2, IsLeader: true})
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	requireRefusal := func(state string, isRefused bool) {
		t.Helper()
		_, err := r.Propose(canceled, &clusterpb.Command{Kind: &clusterpb.Command_Unfreeze{Unfreeze: &clusterpb.Unfreeze{MoveId: 101}}})
		if err == nil || strings.Contains(err.Error(), "was restored during the cutover") != isRefused {
			t.Errorf("%s: Propose has returned %v; expected a refusal: %t", state, err, isRefused)
		}
	}
	applyOwnership := func(suspendedNames ...string) {
		s.applyCommand(&clusterpb.Command{Kind: &clusterpb.Command_ApplyDirectoryOwnership{
			ApplyDirectoryOwnership: &clusterpb.ApplyDirectoryOwnership{RestoreCount: 1, SuspendedPartitions: suspendedNames},
		}}, 2, 2)
	}
	r.peers.restoreCount = 1
	requireRefusal("in the recovery", true)
	applyOwnership("moving")
	requireRefusal("suspended", true)
	applyOwnership()
	requireRefusal("recovered", false)
}
