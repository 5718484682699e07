package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

func TestKnownIssueEarlierPartitionWithARangeNameIsNotListed(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	t.Parallel()
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	name := messagepb.FormatRangeName("p", []byte("m"))
	c.createPartition(name, sourceGroup)
	for _, nodeID := range listInitialMembers(controlGroup) {
		c.switchBinary(c.TerminateNode, binaryPath, nodeID)
	}
	listed, err := c.admin.ListPartitions(c.newContext(), &bulkmoverpb.ListPartitionsRequest{})
	c.requireNoError(err)
	knownissue.ExpectFailure(t, checkCondition(len(listed.Partitions) == 1, "the partitions are %v; expected %q", listed.Partitions, name))
}
