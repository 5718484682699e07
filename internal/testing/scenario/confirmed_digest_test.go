package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestDigestThatAMajorityConfirmedDecidesADisputeDuringAnOutage(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRandomRecords(0, smallKeyCount, 1)
	divergentID := c.getFollower(sourceGroup)
	correctID, absentID := listPeers(divergentID)[0], listPeers(divergentID)[1]
	c.stopAsDivergent(divergentID, sourceGroup, records, "missed")
	version := c.getPartition(records.partition).Version
	c.waitUntil(func() error {
		samples, err := clustergrpc.NewPeerClient(c.getConnection(correctID)).
			GetDigestSamples(c.newContext(), &clusterpb.GetDigestSamplesRequest{})
		isConfirmed := false
		for _, sample := range samples.GetByStoreId() {
			isConfirmed = sample.IsConfirmed && sample.Summary.Version == version
		}
		return checkCondition(isConfirmed, "node %d has the samples {%v}, error %v", correctID, samples, err)
	})
	c.applyToNodes(c.KillNode, absentID)
	c.applyToNodes(c.StartNode, divergentID)
	c.waitForLogMessage(divergentID, "a majority has another digest")
	records.putRecord("later", "value")
	records.checkRecords(sourceGroup)
	c.applyToNodes(c.StartNode, absentID)
	c.checkReplicas(records.partition, sourceGroup)
}
