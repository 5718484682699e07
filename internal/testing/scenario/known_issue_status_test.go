package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bug-false-move-and-group-status.md.
func TestKnownIssueGroupCutOffFromControlIsReportedAsDown(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("served", sourceGroup)
	records.putRecord("key", "before")
	for _, nodeID := range listInitialMembers(sourceGroup) {
		c.isolateNode(nodeID, listInitialMembers(controlGroup))
	}
	isDown := func(node *bulkmoverpb.NodeStatus) bool { return node.FormatHealth() == "down" }
	var violation error
	for deadline := time.Now().Add(*stepTimeout); violation == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		status, err := c.admin.GetStatus(c.newContext(), &bulkmoverpb.GetStatusRequest{})
		c.requireNoError(err)
		records.putRecord("key", "after")
		group := status.Groups[sourceGroup]
		violation = checkCondition(len(slices.DeleteFunc(slices.Clone(group.Nodes), isDown)) > 0,
			"the group accepts writes, and its status has every node down: %v", group)
	}
	knownissue.ExpectFailure(t, violation)
}
