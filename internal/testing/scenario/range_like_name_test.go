package scenario

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestEarlierPartitionWithARangeNameStaysAPartition(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	t.Parallel()
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	name := messagepb.FormatRangeName("p", []byte("m"))
	records := c.newRecordSet(name, sourceGroup)
	records.putRecord("key", "value")
	for _, group := range allGroups {
		c.switchBinary(c.TerminateNode, binaryPath, listInitialMembers(group)...)
	}
	c.runCommand("cluster finalize-upgrade")
	namesake := c.newRecordSet("p", destinationGroup)
	namesake.putRecord("key", "other value")
	requireListedNames := func(expected string) {
		t.Helper()
		listed, err := c.admin.ListPartitions(c.newContext(), &bulkmoverpb.ListPartitionsRequest{})
		c.requireNoError(err)
		var names []string
		for _, partition := range listed.Partitions {
			names = append(names, partition.Name)
		}
		if actual := strings.Join(names, " "); actual != expected {
			t.Fatalf("the partitions are %q; expected %q", actual, expected)
		}
	}
	requireListedNames("p " + name)

	c.runCommand("backup create --all %s", t.TempDir())
	records.moveAndReleaseSource()
	records.checkRecords(destinationGroup)
	c.runCommand("partition drop %s --yes", name)
	requireListedNames("p")
	namesake.checkRecords(destinationGroup)
}
