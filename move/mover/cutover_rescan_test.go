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

// Only the source has the damaged block, so the rescan that the cutover waits for cannot end.
func TestMoveAbortsIfDamageBlocksTheRescanOfEveryDestinationReplica(t *testing.T) {
	const moveID, nodeID = 5, 4
	for _, isDamaged := range []bool{false, true} {
		calls := transfer.NewCalls(time.Unix(1, 0))
		m := New(calls, Config{}, &clusterpb.OutgoingMove{Spec: &clusterpb.MoveSpec{Id: moveID, Destination: &clusterpb.GroupAddress{}}})
		report := &clusterpb.StoreReport{
			State: &clusterpb.StoreState{PendingRescanCount: 1}, HasDamagedTable: isDamaged,
			Members: []*clusterpb.Member{{NodeId: nodeID, Voter: true}},
		}
		m.destination.latest = report
		m.destination.watcher.Replicas = []*transfer.WatchedReplica{{NodeID: nodeID, IsLive: true, Report: report}}
		m.detectLostFile()
		calls.Now = calls.Now.Add(2 * lostFileTimeout)
		m.detectLostFile()
		if (m.abortReason != "") != isDamaged {
			t.Errorf("with HasDamagedTable %t, the reason to abort is %q", isDamaged, m.abortReason)
		}
	}
}

// Each replica has another damaged block, and fetches its replacement slowly.
func TestMoveWaitsForTheRestoresOfItsDestinationUntilTheyFail(t *testing.T) {
	const moveID, nodeID = 5, 4
	calls := transfer.NewCalls(time.Unix(1, 0))
	m := New(calls, Config{}, &clusterpb.OutgoingMove{Spec: &clusterpb.MoveSpec{Id: moveID, Destination: &clusterpb.GroupAddress{}}})
	report := &clusterpb.StoreReport{
		State: &clusterpb.StoreState{}, HasDamagedTable: true, WaitingForFile: true,
		Members: []*clusterpb.Member{{NodeId: nodeID, Voter: true}},
	}
	m.destination.latest = report
	m.destination.watcher.Replicas = []*transfer.WatchedReplica{{NodeID: nodeID, IsLive: true, Report: report}}
	for _, isRestoring := range []bool{true, false} {
		report.IsRestoring = isRestoring
		m.detectLostFile()
		calls.Now = calls.Now.Add(2 * lostFileTimeout)
		m.detectLostFile()
		if (m.abortReason == "") != isRestoring {
			t.Fatalf("with IsRestoring %t, the reason to abort is %q", isRestoring, m.abortReason)
		}
	}
}
