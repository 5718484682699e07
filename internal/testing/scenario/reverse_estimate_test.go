package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// See journal/bugs/commands.md#reverse-estimate-from-lagging-replica.
func TestReverseEstimateIgnoresALaggingReplica(t *testing.T) {
	c, records := startSmallIndexCluster(t)
	id := c.completeKeptMove(records.partition)
	c.waitUntilCurrent(destinationGroup)
	laggingID := listInitialMembers(destinationGroup)[0]
	c.setFaults(faultinject.Faults{BlockInbound: listPeers(laggingID), BlockOutbound: listPeers(laggingID)}, laggingID)
	const writtenBytes = changeIndexBytes / 2
	records.writeLongKeys(0, writtenBytes)
	c.requireReverseEstimate(id, false, writtenBytes, writtenBytes+writtenBytes/10)
}
