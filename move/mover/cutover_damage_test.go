package mover

import (
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// newPreparedMover returns a mover whose destination nodes 4 to 6 have applied the returned attempt. Node 4 leads.
func newPreparedMover(damagedNodeIDs []uint64) (*Mover, *attempt) {
	const moveID, leaderID = 9, 4
	m := New(transfer.NewCalls(time.Unix(1, 0)), Config{}, &clusterpb.OutgoingMove{Spec: &clusterpb.MoveSpec{Id: moveID}})
	summary := &clusterpb.Summary{}
	members := []*clusterpb.Member{{NodeId: 4, Voter: true}, {NodeId: 5, Voter: true}, {NodeId: 6, Voter: true}}
	for _, member := range members {
		m.destination.latest = &clusterpb.StoreReport{
			State: &clusterpb.StoreState{
				AppliedIndex: 1, Coverage: keyrange.NewFull(), Summary: summary, Move: &clusterpb.Checkpoint{ExporterSummary: summary},
			},
			HasDamagedTable: slices.Contains(damagedNodeIDs, member.NodeId), LeaderNodeId: leaderID, Members: members,
			Partition: &clusterpb.PartitionRecord{Incoming: &clusterpb.IncomingMove{Id: moveID}},
		}
		m.destination.watcher.Replicas = append(m.destination.watcher.Replicas,
			&transfer.WatchedReplica{NodeID: member.NodeId, IsLive: true, Report: m.destination.latest})
	}
	return m, &attempt{index: 1, prepareIndex: 1, summary: summary, ownSummary: summary}
}

func TestCutoverNeedsALeaderAndAMajorityWithoutKnownDamage(t *testing.T) {
	for _, test := range []struct {
		damagedNodeIDs    []uint64
		isCutoverExpected bool
	}{{nil, true}, {[]uint64{6}, true}, {[]uint64{4}, false}, {[]uint64{5, 6}, false}, {[]uint64{4, 5, 6}, false}} {
		m, prepared := newPreparedMover(test.damagedNodeIDs)
		m.findReplicaWaitReason()
		m.calls.Now = m.calls.Now.Add(minorityTimeout)
		if reason := m.findReplicaWaitReason(); (reason == "") != test.isCutoverExpected {
			t.Errorf("with damage on nodes %v, the freeze waits for %q", test.damagedNodeIDs, reason)
		}
		m.commitIfPrepared(prepared)
		if calls, _ := m.calls.Drain(); (len(calls) > 0) != test.isCutoverExpected {
			t.Errorf("with damage on nodes %v, the commit made the calls %v", test.damagedNodeIDs, calls)
		}
	}
}
