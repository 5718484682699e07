package client

import (
	"context"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// putUntilSuccess repeats a write whose deadline is well below refreshInterval.
func putUntilSuccess(t *testing.T, c *Client) {
	t.Helper()
	for testContext := newTestContext(t); ; time.Sleep(10 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(testContext, refreshInterval/4)
		err := c.Put(ctx, testPartition, testKey, nil)
		cancel()
		if err == nil {
			return
		}
		if testContext.Err() != nil {
			t.Fatalf("no write succeeded; the last error is %v", err)
		}
	}
}

func TestShortCallsLeaveAStaleRoute(t *testing.T) {
	const cachedEpoch = 2
	stopSource := func(_ *testing.T, cluster *mockCluster) { cluster.source.stopNodes() }
	triggers := map[string]struct {
		listedEpoch uint64
		apply       func(*testing.T, *mockCluster)
	}{
		"retired":               {cachedEpoch + 1, stopSource},
		"recreated and retired": {1, stopSource},
		"silent": {cachedEpoch + 1, func(_ *testing.T, cluster *mockCluster) {
			cluster.source.setHandler(blockUntilCancelled)
		}},
		"recreated and moved": {cachedEpoch, func(_ *testing.T, cluster *mockCluster) {
			cluster.source.setHandler(refuseWith(bulkmoverpb.Refusal_REASON_MOVED,
				cluster.destination.getRoute(0, cachedEpoch)))
		}},
	}
	for triggerName, trigger := range triggers {
		for optionName, options := range map[string][]Option{"retries": nil, "no retries": {WithoutRetries()}} {
			runSimulatedSubtest(t, triggerName+" with "+optionName, func(t *testing.T) {
				cluster := startMockCluster(t)
				cluster.control.setLeader(0, respondWith(cluster.source.getRoute(0, cachedEpoch)))
				c := cluster.newWarmClient(t, options...)
				cluster.control.setLeader(0, respondWith(cluster.destination.getRoute(0, trigger.listedEpoch)))
				trigger.apply(t, cluster)
				putUntilSuccess(t, c)
				if cluster.destination.countCalls("Put") == 0 {
					t.Error("the new owner received no write")
				}
			})
		}
	}
}

// The source is lost before the control group learns that its move has committed.
func TestLaggingDirectoryDoesNotReplaceANewerRoute(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		cluster.source.setHandler(refuseWith(bulkmoverpb.Refusal_REASON_MOVED, cluster.destination.getRoute(0, 2)))
		requireSuccess(t, putTestKey(t, c))
		cluster.source.stopNodes()
		entry := c.getPartitionEntry(testPartition)
		<-c.startLookup(entry, nil, 0).done
		if group := entry.route.Load().group.id; group != cluster.destination.id {
			t.Errorf("the cached route names group %d; expected %d", group, cluster.destination.id)
		}
	})
}
