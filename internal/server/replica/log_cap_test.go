package replica

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestLogCapIsRaisedOnlyWhileAStoreLacksAMajority(t *testing.T) {
	const retentionBytes, normalCapBytes, availableBytes = 1 << 20, LogCapFactor << 20, 1 << 30
	r, _ := newTestReplica(t, newVoters(3))
	r.config.LogRetentionBytes = retentionBytes
	truncator, now := &truncator{replica: r}, time.Now()
	setPeer := func(nodeID, availableBytes uint64, laggingIDs ...uint64) {
		setPeerStatus(r, nodeID, &clusterpb.ReplicaStatus{
			LaggingStoreIds: laggingIDs, Node: &bulkmoverpb.NodeStatus{AvailableDiskBytes: availableBytes},
		})
	}
	// logBytes stands for the log's size, to which it is added.
	requireCap := func(state string, logBytes, expectedBytes uint64) {
		t.Helper()
		r.peerLogBytes.Store(logBytes)
		for range 2 {
			now = now.Add(abandonDelay)
			truncator.enforceLogCap(t.Context(), now)
		}
		if actual := r.getLogCapBytes(); actual != expectedBytes {
			t.Fatalf("%s: the cap is %d bytes; expected %d", state, actual, expectedBytes)
		}
	}
	setPeer(2, availableBytes)
	requireCap("one replica is down", 2*normalCapBytes, normalCapBytes)
	setPeer(2, availableBytes, 7)
	requireCap("another lags", 0, availableBytes)
	setPeer(2, 1<<40, 7)
	requireCap("the disks are large", 0, maxRaisedLogCapBytes)
	setPeer(2, 0, 7)
	requireCap("one disk is full", 2*normalCapBytes, 2*normalCapBytes)
	setPeer(2, availableBytes, 7)
	setPeer(3, availableBytes)
	requireCap("the replica has returned", 2*normalCapBytes, 2*normalCapBytes+availableBytes)
	requireCap("the log is truncated", 0, normalCapBytes)
}
