package catalog

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// Version 6 accepts this replay, which can revert a merge. The release of version 5 refuses it.
func TestReplayOfAFencedSplitIsRefusedAtClusterVersion5(t *testing.T) {
	c := newTestCatalog(t)
	c.requireAccepted(clusterpb.NewSetClusterVersion(clusterpb.ClusterVersion5), newCreate("p", 7), newDiscard("m", 5, ""))
	replay := newReplayedSplit("p", 5, "m")
	replay.GetSplitPartition().ParentOperationId = 7
	c.requireRefused(messagepb.Refusal_REASON_INVALID, replay)
	c.requireAccepted(clusterpb.NewSetClusterVersion(clusterpb.ClusterVersion6), replay)
}
