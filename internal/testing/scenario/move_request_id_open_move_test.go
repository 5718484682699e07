package scenario

import (
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The upper range is in the destination, and has an open move out of it.
func TestRepeatedMoveOfSplitPartitionKeepsLaterCutoverOfEarlierMove(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	earlier, err := c.client.Admin().StartRangeMove(c.newContext(), &bulkmoverpb.StartMoveRequest{
		Partition: "p", RangeKey: []byte("m/"), DestinationGroup: sourceGroup, Options: &bulkmoverpb.MoveOptions{HoldCutover: true},
	})
	c.requireNoError(err)
	c.requireCommandError("is moving to group 1", "move start p --to 2 --request-id first")
	c.requireRangeGroups("p", sourceGroup, destinationGroup)

	// A first command gets this far if the other move starts after its check.
	first, err := c.client.Admin().StartRangeMove(c.newContext(),
		&bulkmoverpb.StartMoveRequest{Partition: "p", DestinationGroup: destinationGroup, RequestId: "first/p"})
	c.requireNoError(err)
	c.waitForCompletion(first.Id)
	c.waitForState(earlier.Id, stateReady)
	c.finishMove(earlier.Id)
	if ids := c.startRangeMoves("--to 2 --request-id first"); !slices.Equal(ids, []uint64{first.Id}) {
		t.Fatalf("the repeated command printed the moves %v; expected only %d", ids, first.Id)
	}
	c.requireRangeGroups("p", destinationGroup, sourceGroup)
}
