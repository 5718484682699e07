package mover

import (
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// The destination would answer no client until the end of its rescan.
func TestCutoverWaitsForTheRescanOfTheDestinationsLeader(t *testing.T) {
	const moveID, nodeID = 5, 4
	for _, pendingRescanCount := range []uint64{0, 1} {
		m := New(transfer.NewCalls(time.Unix(1, 0)), Config{}, &clusterpb.OutgoingMove{Spec: &clusterpb.MoveSpec{Id: moveID}})
		report := &clusterpb.StoreReport{
			State:        &clusterpb.StoreState{AppliedIndex: 1, Move: &clusterpb.Checkpoint{}, PendingRescanCount: pendingRescanCount},
			LeaderNodeId: nodeID, Members: []*clusterpb.Member{{NodeId: nodeID, Voter: true}},
			Partition: &clusterpb.PartitionRecord{Incoming: &clusterpb.IncomingMove{Id: moveID}},
		}
		m.sources.Replicas = []*transfer.WatchedReplica{{IsLive: true, Report: &clusterpb.StoreReport{State: &clusterpb.StoreState{}}}}
		m.destination.latest = report
		m.destination.watcher.Replicas = []*transfer.WatchedReplica{{NodeID: nodeID, IsLive: true, Report: report}}
		if reason := m.findCutoverWaitReason(); strings.Contains(reason, "verifying") != (pendingRescanCount > 0) {
			t.Errorf("with %d pending rescans, the cutover waits for %q", pendingRescanCount, reason)
		}
	}
}
