package mover

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestCutoverWaitsForTheLeadersCacheUntilTheTimeout(t *testing.T) {
	start, warmNodeID := time.Unix(1000, 0), uint64(8)
	m := New(transfer.NewCalls(start), Config{}, &clusterpb.OutgoingMove{Spec: &clusterpb.MoveSpec{}})
	m.IsWarm = func(nodeID uint64) bool { return nodeID == warmNodeID }
	m.destination.watcher.Replicas = []*transfer.WatchedReplica{
		{NodeID: 7, IsLive: true, Report: &clusterpb.StoreReport{LeaderNodeId: 7}},
		{NodeID: 8, IsLive: true, Report: &clusterpb.StoreReport{LeaderNodeId: 7}},
	}
	m.cutover.majorityCurrentAt = start
	expectReason := func(elapsed time.Duration, expected string) {
		t.Helper()
		if m.calls.Now = start.Add(elapsed); m.findWarmingWaitReason() != expected {
			t.Errorf("after %v the reason is %q; expected %q", elapsed, m.findWarmingWaitReason(), expected)
		}
	}
	expectReason(warmingTimeout-1, "node 7: warming its cache")
	expectReason(warmingTimeout, "")
	warmNodeID = 7
	expectReason(0, "")
}
