package scenario

import (
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// startRangeMoves runs "move start p" with flags, and returns the IDs that it prints.
func (c *testCluster) startRangeMoves(flags string) (ids []uint64) {
	c.t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(c.newContext(), binaryPath, strings.Fields("move start p --json "+flags+" --endpoints "+strings.Join(c.GetEndpoints(), ","))...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		c.t.Fatalf("move start %s: %v\n%s", flags, err, &stderr)
	}
	var moves []struct{ ID uint64 }
	c.requireNoError(json.Unmarshal(output, &moves))
	for _, move := range moves {
		ids = append(ids, move.ID)
	}
	return ids
}

func TestRepeatedMoveOfSplitPartitionReturnsItsMoves(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/")
	if ids := c.startRangeMoves("--to 2 --request-id first --dry-run"); !slices.Equal(ids, []uint64{0, 0}) {
		t.Fatalf("the dry run printed the moves %v; expected two without IDs", ids)
	}
	c.requireRangeGroups("p", sourceGroup, sourceGroup)
	expected := c.startRangeMoves("--to 2 --request-id first")
	requireRepetition := func(expectedGroups ...uint64) {
		t.Helper()
		for _, flags := range []string{"", "--dry-run"} {
			if ids := c.startRangeMoves("--to 2 --request-id first " + flags); len(ids) != 2 || !slices.Equal(ids, expected) {
				t.Fatalf("the repeated command with %q printed the moves %v; expected %v", flags, ids, expected)
			}
		}
		c.requireRangeGroups("p", expectedGroups...)
	}
	requireRepetition(destinationGroup, destinationGroup)
	c.requireCommandError("already started move", "move start p --to 1 --request-id first")
	c.runCommand("partition split p --at x/ --to %d", sourceGroup)
	requireRepetition(destinationGroup, destinationGroup, sourceGroup)

	c.runCommand("move start p --to %d", sourceGroup)
	for _, key := range []string{"x/", "m/"} {
		c.waitForExactDigests("p")
		c.runCommand("partition merge p --at %s", key)
	}
	requireRepetition(sourceGroup)
}

// The first command has started the move of the lowest range only.
func TestRepeatedMoveOfSplitPartitionStartsOnlyWhatIsMissing(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/")
	c.runCommand("partition split p --at x/ --to %d", destinationGroup)
	first, err := c.client.Admin().StartRangeMove(c.newContext(),
		&bulkmoverpb.StartMoveRequest{Partition: "p", DestinationGroup: destinationGroup, RequestId: "first/p"})
	c.requireNoError(err)
	c.waitForCompletion(first.Id)
	c.runCommand("move start p --range x/ --to %d", sourceGroup)
	if ids := c.startRangeMoves("--to 2 --request-id first"); len(ids) != 2 || ids[0] != first.Id {
		t.Fatalf("the repeated command printed the moves %v; expected %d and a new one", ids, first.Id)
	}
	c.requireRangeGroups("p", destinationGroup, destinationGroup, sourceGroup)
}
