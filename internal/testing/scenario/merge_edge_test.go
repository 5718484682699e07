package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// newOutdatedRangeTable returns a partition whose boundaries m/ and x/ are known to c.client. It then runs commands, in
// each of which %s is the partition's name.
func (c *testCluster) newOutdatedRangeTable(name string, commands ...string) *recordSet {
	records := c.newSplittableRecords(name)
	c.runCommand("partition split %s --at m/", name)
	c.runCommand("partition split %s --at x/", name)
	records.checkScan()
	for _, command := range commands {
		c.runCommand(command, name)
	}
	return records
}

func TestClientFollowsAMergeAndLaterChangesWithoutTheControlGroup(t *testing.T) {
	c := startCluster(t)
	const merge = "partition merge %s --at x/"
	partitions := []*recordSet{
		c.newOutdatedRangeTable("merged-twice", merge, "partition merge %s --at m/"),
		c.newOutdatedRangeTable("split-again", merge, "partition split %s --at n/"),
		c.newOutdatedRangeTable("moved", merge, fmt.Sprintf("move start %%s --range m/ --to %d", destinationGroup)),
	}
	c.applyToNodes(c.KillNode, listInitialMembers(controlGroup)...)
	for _, records := range partitions {
		c.requireNoError(c.client.Put(c.newContext(), records.partition, []byte("x/1"), []byte("second")))
		records.values["x/1"] = "second"
		records.checkScan()
	}
}

func TestCommandsPlanAgainAfterARunningMerge(t *testing.T) {
	c := startCluster(t)
	for name, command := range map[string]string{"moved": "move start moved --to 2", "drained": "group drain 1 --by size"} {
		records := c.newSplittableRecords(name)
		c.runCommand("partition split %s --at m/", name)
		c.runCommand("partition split %s --at x/", name)
		c.runCommand("partition verify %s", name)
		c.setFaults(faultinject.Faults{SyncDelay: 300 * time.Millisecond}, listInitialMembers(sourceGroup)...)
		merged := make(chan error, 1)
		go func() { merged <- c.tryCommand("partition merge %s --at x/ --retry-timeout %v", name, *stepTimeout) }()
		c.waitUntil(func() error {
			err := c.tryCommand("move start %s --range x/ --to 2 --dry-run --retry-timeout 100ms", name)
			return checkCondition(len(merged) > 0 || strings.Contains(fmt.Sprint(err), "has not finished the merge"), "the merge has not begun")
		})
		c.runCommand("%s --detach --retry-timeout %v", command, *stepTimeout)
		c.requireNoError(<-merged)
		c.setFaults(faultinject.Faults{}, listInitialMembers(sourceGroup)...)
		c.waitUntil(func() error {
			ranges := c.getPartition(name).Ranges
			return checkCondition(len(ranges) == 2 && ranges[0].Group == destinationGroup && ranges[1].Group == destinationGroup, "the ranges are %v", ranges)
		})
		records.checkScan()
		c.runCommand("group undrain %d", sourceGroup)
	}
}

func TestKnownIssueClientNeedsTheControlGroupForARangeThatWasSplitOffElsewhere(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("move start p --to %d", destinationGroup)
	c.runCommand("partition split p --at m/")
	c.runCommand("move start p --range a/ --to %d", sourceGroup)
	c.applyToNodes(c.KillNode, listInitialMembers(controlGroup)...)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, _, err := c.client.Get(ctx, "p", []byte("x/1"))
	knownissue.ExpectFailure(t, err)
}
