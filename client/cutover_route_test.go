package client

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The partition is returning to the group of the client's stale route, and the directory has nothing newer.
func TestCutoverRefusalRedirectsOnlyToANewerOwner(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		const reason = bulkmoverpb.Refusal_REASON_CUTOVER
		for epoch, expectedCount := range map[uint64]int64{1: 0, 2: 1} {
			cluster := startMockCluster(t)
			cluster.source.setHandler(switchAfter(3,
				refuseWith(reason, cluster.destination.getRoute(0, epoch)), respondWith(nil)))
			requireSuccess(t, putTestKey(t, newTestClient(t, cluster.control.getAddresses())))
			requireCallCount(t, cluster.destination, "Put", expectedCount)
		}
	})
}
