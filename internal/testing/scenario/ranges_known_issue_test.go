package scenario

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

func TestKnownIssueWriteWithThePositionOfAnotherRangeCannotBeRepeated(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/")
	c.requireNoError(c.client.Put(c.newContext(), "p", []byte("a/1"), nil))
	service := c.newPlainKVClient(c.getLeader(sourceGroup))
	position, err := service.GetWritePosition(c.newContext(), &bulkmoverpb.GetWritePositionRequest{Partition: "p"})
	c.requireNoError(err)
	// The first attempt was lost.
	_, err = service.Put(c.newContext(), &bulkmoverpb.PutRequest{
		Partition: "p", Key: []byte("x/1"),
		WriteId: &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: make([]byte, bulkmoverpb.NonceBytes)},
	})
	if err != nil && !strings.Contains(err.Error(), "the outcome is unknown") {
		t.Errorf("the error is %v; expected no promise, because the ID becomes valid once the range reaches its position", err)
	}
	knownissue.ExpectFailure(t, err)
}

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
